#include "daemon/broadcast/file_broadcaster.hpp"

#include <fmt/format.h>

#include <deque>
#include <map>

#include "core/node.hpp"
#include "daemon/broadcast/file_copies.hpp"
#include "rank_abi/store_reader.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {
namespace {

constexpr size_t kMaxPendingRequestCount = 16;

// The NUL keeps it apart from every key of banyan_put.
std::string get_part_key(uint32_t file_index, uint32_t part_index) {
  return fmt::format("file{}{}.{}", '\0', file_index, part_index);
}

// Consecutive parts of one file, which one node contributes as values of its lowest rank.
struct Share {
  uint32_t file_index = 0;
  IndexRange parts;
  Rank owner = 0;
};

// The transfer is fastest if all nodes contribute equally. The result is in the order of the parts.
std::vector<Share> assign_shares(const Job& job) {
  const auto& files = job.spec.broadcast_files;
  const std::vector<NodeIndex> nodes = job.map.get_all_nodes().to_vector();
  uint64_t total_part_count = 0;
  for (const auto& file : files) total_part_count += file->part_checksums.size();
  std::vector<Share> shares;
  uint64_t assigned_part_count = 0;
  NodeIndex last_node = 0;
  for (uint32_t file_index = 0; file_index < files.size(); ++file_index) {
    for (uint32_t index = 0; index < files[file_index]->part_checksums.size(); ++index) {
      const NodeIndex node = nodes[assigned_part_count++ * nodes.size() / total_part_count];
      if (std::exchange(last_node, node) != node || index == 0) {
        shares.push_back({file_index, {index, index}, *job.map.get_ranks(node).find_next(0)});
      }
      ++shares.back().parts.end;
    }
  }
  return shares;
}

}  // namespace

class FileBroadcaster::Broadcast : public std::enable_shared_from_this<Broadcast> {
 public:
  Broadcast(Node& node, const Job& job, SpawnPool& pool, Completion completion)
      : node_(node),
        job_(job),
        pool_(pool),
        completion_(std::move(completion)),
        first_rank_(*job.local_ranks.find_next(0)),
        shares_(assign_shares(job)) {}

  void start_transfer() {
    if (node_.store.find_job_store(job_.id) == nullptr) {
      report_error("cannot create the key-value store (check ulimit -f and ulimit -v)");
    } else {
      read_next_share();
    }
  }

  void handle_part(const Bytes& part) {
    if (pending_request_count_ == 0) return;
    put_part(missing_parts_.front(), part);
    missing_parts_.pop_front();
    --pending_request_count_;
    request_parts();
  }

 private:
  struct PartId {
    uint32_t file_index = 0;
    uint32_t part_index = 0;
  };

  // Returns a function that calls handler(Broadcast&, ...) unless the job has been removed.
  template <typename Handler>
  auto bind_weakly(Handler handler) {
    return [weak_self = weak_from_this(), handler](const auto&... arguments) {
      if (const auto self = weak_self.lock()) std::invoke(handler, *self, arguments...);
    };
  }

  void report_error(std::string_view reason) {
    if (!completion_) return;
    std::exchange(completion_, nullptr)(
        nullptr, LaunchError{kLaunchFailureStatus, fmt::format("--broadcast: {}", reason)});
  }

  const wire::BroadcastFileT& get_file(uint32_t file_index) const {
    return *job_.spec.broadcast_files[file_index];
  }

  void read_next_share() {
    next_share_ = std::ranges::find(next_share_, shares_.cend(), first_rank_, &Share::owner);
    if (next_share_ == shares_.cend()) {
      request_parts();
      return;
    }
    const Share share = *next_share_++;
    pool_.submit_tasks(
        job_.id, {[file = get_file(share.file_index), share,
                   on_read = bind_weakly(&Broadcast::handle_share)](os::DescriptorSlots&) {
          return [=, parts = read_identical_parts(file, share.parts)] { on_read(share, parts); };
        }});
  }

  void handle_share(const Share& share, const std::vector<Bytes>& parts) {
    // The launcher of such a job may have exited.
    if (parts.empty() && node_.mesh.get_node_table().is_resident()) {
      report_error(fmt::format("the nodes of a resident tree must have the launcher's '{}'",
                               get_file(share.file_index).source_path));
      return;
    }
    for (uint32_t index = share.parts.first; index < share.parts.end; ++index) {
      if (parts.empty()) {
        missing_parts_.push_back({share.file_index, index});
      } else {
        put_part({share.file_index, index}, parts[index - share.parts.first]);
      }
    }
    read_next_share();
  }

  // If the store is full, the fence fails.
  void put_part(PartId id, const Bytes& part) {
    node_.store.put_value(job_.id, first_rank_, get_part_key(id.file_index, id.part_index),
                          part.get_span());
  }

  void request_parts() {
    while (pending_request_count_ < std::min(missing_parts_.size(), kMaxPendingRequestCount)) {
      const PartId id = missing_parts_[pending_request_count_++];
      node_.mesh.send_frame(
          kRootNode, Channel::kMessage,
          make_frame(wire::FilePartRequestT{.job_id = job_.id,
                                            .node = node_.mesh.get_self(),
                                            .source_path = get_file(id.file_index).source_path,
                                            .part_index = id.part_index}));
    }
    if (missing_parts_.empty()) enter_fence();
  }

  void enter_fence() {
    node_.fence.set_preparing(job_.id, true);
    for (const Rank rank : job_.local_ranks.to_vector()) {
      FenceCompletion completion = [](Status, const IndexSet&) {};
      if (rank == first_rank_) completion = bind_weakly(&Broadcast::handle_outcome);
      node_.fence.enter_fence(job_.id, rank, job_.map.get_all_ranks(), std::move(completion));
    }
  }

  void handle_outcome(Status status, const IndexSet& /*lost_ranks*/) {
    node_.fence.set_preparing(job_.id, false);
    if (status != Status::kOk) {
      report_error(status == Status::kLimitExceeded ? "the files exceed --store-limit"
                                                    : "a node was lost");
      return;
    }
    uint64_t byte_count = 0;
    for (const auto& file : job_.spec.broadcast_files) {
      byte_count += file->part_checksums.size() * os::kFilePartSize;
    }
    directory_paths_ = list_copy_directories(byte_count);
    write_files(fmt::format(
        "none of /dev/shm, /tmp and /var/tmp has {} free bytes and allows execution", byte_count));
  }

  std::vector<FileContent> find_contents() const {
    const JobStore& store = *node_.store.find_job_store(job_.id);
    const uint8_t* segment = store.get_segment().get_memory().data();
    const StoreReader reader(segment, UINT32_MAX);
    std::vector<FileContent> contents;
    for (const Share& share : shares_) {
      if (share.parts.first == 0) contents.push_back({get_file(share.file_index)});
      for (uint32_t index = share.parts.first; index < share.parts.end; ++index) {
        const auto part = reader.find_value(share.owner, get_part_key(share.file_index, index));
        contents.back().parts.push_back(
            part.data == nullptr ? Bytes() : store.get_bytes(part.data - segment, part.size));
      }
    }
    return contents;
  }

  // Uses the next of directory_paths_, or reports last_reason if none is left. Another job or
  // process may take a directory's free space first.
  void write_files(const std::string& last_reason) {
    if (directory_paths_.empty()) {
      report_error(last_reason);
      return;
    }
    const std::string path = directory_paths_.front();
    directory_paths_.pop_front();
    try {
      submit_write_task(std::make_shared<Directory>(path));
    } catch (const std::system_error& error) {
      write_files(error.what());
    }
  }

  void submit_write_task(std::shared_ptr<Directory> directory) {
    create_copy_directory(directory->path);
    std::vector<wire::BroadcastFileT> path_linked_files;
    std::map<std::string, std::string> rpath_programs;  // working directories, by executable
    for (const auto& program : job_.spec.programs) {
      if ((IndexSet::from_wire(program->ranks) & job_.local_ranks).empty()) continue;
      for (const auto& file : program->path_linked_files) path_linked_files.push_back(*file);
      if (!program->has_rpath_libraries) continue;
      rpath_programs[fmt::format("{}/{}", directory->path, program->broadcast_path)] =
          program->working_directory.empty() ? job_.spec.working_directory
                                             : program->working_directory;
    }
    auto task = [directory = std::move(directory), contents = find_contents(), path_linked_files,
                 rpath_programs, on_written = bind_weakly(&Broadcast::handle_files_written)](
                    os::DescriptorSlots&) mutable {
      std::exception_ptr error;
      try {
        std::ranges::for_each(path_linked_files, check_path_linked_file);
        write_file_copies(directory->path, contents);
        for (const auto& [executable, working_directory] : rpath_programs) {
          check_loaded_libraries(executable, working_directory);
        }
      } catch (const std::runtime_error&) {
        error = std::current_exception();
      }
      // The directory and the segment must be released on the event loop's thread.
      return [on_written, error, directory = std::move(directory), contents = std::move(contents)] {
        on_written(directory, error);
      };
    };
    std::vector<SpawnPool::Task> tasks;
    tasks.emplace_back(std::move(task));
    pool_.submit_tasks(job_.id, std::move(tasks));
  }

  void handle_files_written(const std::shared_ptr<Directory>& directory,
                            const std::exception_ptr& write_error) {
    if (!write_error) {
      std::exchange(completion_, nullptr)(directory, std::nullopt);
      return;
    }
    directory->owner.remove_files();
    try {
      std::rethrow_exception(write_error);
    } catch (const std::system_error& error) {
      write_files(error.what());
    } catch (const std::runtime_error& error) {
      report_error(error.what());
    }
  }

  Node& node_;
  const Job& job_;
  SpawnPool& pool_;
  Completion completion_;
  Rank first_rank_;
  std::vector<Share> shares_;
  std::vector<Share>::const_iterator next_share_ = shares_.cbegin();
  std::deque<PartId> missing_parts_;
  std::deque<std::string> directory_paths_;  // not yet tried
  size_t pending_request_count_ = 0;         // at the front of missing_parts_
};

FileBroadcaster::FileBroadcaster(Node& node) : node_(node) {
  node.job_table.add_observer(*this);
  node.mesh.get_dispatcher().add_handler<wire::FilePart>(
      [this](const Sender&, const wire::FilePart& part, const Frame& frame) {
        const auto entry = broadcasts_.find(part.job_id());
        if (entry != broadcasts_.end()) entry->second->handle_part(frame.payload);
      });
}

void FileBroadcaster::copy_files(const Job& job, SpawnPool& pool, Completion completion) {
  if (const auto& error = job.spec.broadcast_error) {
    completion(nullptr, LaunchError{error->exit_status, error->reason});
    return;
  }
  const auto broadcast = std::make_shared<Broadcast>(node_, job, pool, std::move(completion));
  broadcasts_[job.id] = broadcast;
  broadcast->start_transfer();
}

}  // namespace banyan
