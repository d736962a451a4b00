// The reserved keys that describe a job, its nodes, its programs and its ranks. Each value is
// computed on demand, so a job of any size has all of them.
#pragma once

#include "core/topology/job_map.hpp"
#include "pmi/pmix/common/info.hpp"
#include "pmi/pmix/rank_data.hpp"

namespace banyan::pmi {

class JobKeys {
 public:
  enum class Level : uint8_t { kJob, kNode, kProgram, kRank };
  // What a get refers to. A rank implies its node and its program.
  struct Subject {
    Rank rank = 0;
    NodeIndex node = 0;
    uint32_t program_index = 0;
    bool has_rank = true;  // otherwise it has no keys of Level::kRank
  };

  // The directives of a get that name a node or a program.
  struct Qualifiers {
    std::optional<uint64_t> node_id;
    std::optional<std::string> host_name;
    std::optional<uint64_t> program_index;
  };

  // `job.map` must be valid.
  explicit JobKeys(wire::pmi::JobDescriptionT job);

  const wire::pmi::JobDescriptionT& get_job() const { return job_; }
  const JobMap& get_map() const { return map_; }
  // By local rank, such as "SK0:L30:L21:L11:CR1:HT1:NM0".
  void set_localities(std::vector<std::string> localities) { localities_ = std::move(localities); }
  bool needs_localities(std::string_view key) const;
  static bool has_key(std::string_view key);

  Subject make_subject(Rank rank) const;
  // The subject of a get by `reader`, where `rank` may be a wildcard. Returns nullopt if the job
  // lacks what it or `qualifiers` name.
  std::optional<Subject> select_subject(Rank reader, Rank rank, const Qualifiers& qualifiers) const;
  static Qualifiers read_qualifiers(InfoSpan directives);
  std::optional<Entry> find_entry(const Subject& subject, std::string_view key) const;
  std::vector<Entry> list_entries(const Subject& subject, Level level) const;

  // As in PMIX_NODE_LIST. Further nodes of one host have the suffix _nodeID.
  const std::vector<std::string>& get_node_names() const;
  std::optional<NodeIndex> find_node(std::string_view name) const;
  std::vector<pmix_proc_t> list_processes(NodeIndex node) const;

 private:
  struct Key;
  static std::span<const Key> get_keys();

  // Whether it is the reader's job, and `subject` is on the reader's node.
  bool is_local(const Subject& subject) const {
    return subject.node == job_.node && !job_.session_directory.empty();
  }
  std::string get_node_name(uint32_t node_id) const;
  std::string get_host_name(NodeIndex node) const;
  uint32_t get_local_rank(const Subject& subject) const;
  // Empty if the rank is on another node, or is not bound.
  std::string_view get_locality(const Subject& subject) const;
  uint32_t get_package_rank(const Subject& subject) const;

  wire::pmi::JobDescriptionT job_;
  JobMap map_;
  std::vector<IndexSet> program_ranks_;
  std::vector<std::string> localities_;
  mutable std::vector<std::string> node_names_;  // by node id; empty until it is needed
  mutable size_t searched_size_ = 0;  // the bytes of host_names that get_node_name has read
};

}  // namespace banyan::pmi
