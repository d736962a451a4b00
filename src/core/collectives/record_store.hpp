// The root's state that outlives it: a small map of which every node of a resident tree has a copy.
//
// An update is a durable announcement to all nodes. If any node has handled a later announcement,
// the update therefore survives the root. A new root reads any node's copy. In a
// tree that is not resident, only the root has the records.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/collectives/announcer.hpp"

namespace banyan {

class RecordStore {
 public:
  struct Record {
    Frame frame;
    // When the key was added, on this process's clock.
    TimePoint creation_time;
  };

  RecordStore(Mesh& mesh, Announcer& announcer);

  // Both root only.
  void set_record(const std::string& key, const Frame& frame);
  void erase_record(const std::string& key);
  const Frame* find_record(const std::string& key) const;
  // The time since `key`, which must exist, was added.
  Duration get_age(const std::string& key) const {
    return mesh_.get_scheduler().get_time() - records_.at(key).creation_time;
  }
  const std::map<std::string, Record>& get_records() const { return records_; }

  // On a new root, once the Announcer has adopted the log. Reads one page at a time from one of
  // `nodes`, and changes to the first other one that answers if no record arrives.
  void fetch_records(const IndexSet& nodes, std::function<void()> on_fetched);

 private:
  struct Fetch {
    IndexSet nodes;
    std::function<void()> on_fetched;
    // Both of the current page.
    std::string first_key;
    IndexSet requested_nodes;
  };

  void announce_update(const std::string& key, const Bytes& payload);
  void apply_update(const wire::RecordUpdateT& update, const Bytes& payload);
  void request_page(const IndexSet& recipients, uint32_t page_bytes);
  void start_request_timer();
  void end_page(NodeIndex sender, const std::string& next_key);
  void send_page(const wire::RecordRequestT& request);

  Mesh& mesh_;
  Announcer& announcer_;
  std::map<std::string, Record> records_;
  std::optional<Fetch> fetch_;
  Timer request_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
