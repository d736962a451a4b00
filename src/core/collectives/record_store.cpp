#include "core/collectives/record_store.hpp"

namespace banyan {

RecordStore::RecordStore(Mesh& mesh, Announcer& announcer) : mesh_(mesh), announcer_(announcer) {
  if (!mesh.get_node_table().is_resident()) return;
  announcer.get_dispatcher().add_handler<wire::RecordUpdateT>(
      [this](const wire::RecordUpdateT& update, const Frame& frame) {
        apply_update(update, frame.payload);
      });
  announcer.get_dispatcher().add_handler<wire::RecordRequest>(
      [this](const wire::RecordRequest&) { send_records(); });
  mesh.get_dispatcher().add_handler<wire::RecordUpdateT>(
      [this](const Sender&, const wire::RecordUpdateT& update, const Frame& frame) {
        if (on_fetched_) apply_update(update, frame.payload);
      });
  mesh.get_dispatcher().add_handler<wire::RecordsEnd>(
      [this](const Sender&, const wire::RecordsEnd&) {
        if (on_fetched_) std::exchange(on_fetched_, {})();
      });
}

void RecordStore::set_record(const std::string& key, const Frame& frame) {
  announce_update(key, encode_frame(frame));
}

void RecordStore::erase_record(const std::string& key) {
  if (records_.contains(key)) announce_update(key, {});
}

const Frame* RecordStore::find_record(const std::string& key) const {
  const auto entry = records_.find(key);
  return entry == records_.end() ? nullptr : &entry->second.frame;
}

void RecordStore::announce_update(const std::string& key, const Bytes& payload) {
  const wire::RecordUpdateT update{.key = key};
  apply_update(update, payload);
  if (!mesh_.get_node_table().is_resident()) return;
  announcer_.announce_frame(mesh_.get_all_nodes(), make_frame(update, payload));
}

void RecordStore::apply_update(const wire::RecordUpdateT& update, const Bytes& payload) {
  const auto frame = decode_frame(payload);
  if (!frame) {
    records_.erase(update.key);
    return;
  }
  const TimePoint creation_time = mesh_.get_scheduler().get_time() - Duration(update.age_us);
  records_.try_emplace(update.key, Record{.creation_time = creation_time}).first->second.frame =
      copy_frame(*frame);
}

void RecordStore::fetch_records(const IndexSet& nodes, std::function<void()> on_fetched) {
  on_fetched_ = std::move(on_fetched);
  request_records(nodes, 1);
}

// No record changes during the fetch, so the answers of several nodes are equal.
void RecordStore::request_records(const IndexSet& nodes, uint32_t request_count) {
  constexpr std::chrono::milliseconds kRequestInterval{100};
  static constexpr uint32_t kMaxRequestCount = 8;
  if (!on_fetched_ || nodes.empty()) return;
  const std::vector<NodeIndex> candidates = nodes.to_vector();
  IndexSet recipients;
  for (uint32_t index = 0; index < request_count; ++index) {
    recipients.insert(candidates[index * candidates.size() / request_count]);
  }
  announcer_.announce_frame(recipients, make_frame(wire::RecordRequestT{}), Durability::kTransient);
  request_timer_.start(kRequestInterval, [this, rest = nodes - recipients, request_count] {
    request_records(rest, std::min(2 * request_count, kMaxRequestCount));
  });
}

void RecordStore::send_records() {
  for (const auto& [key, record] : records_) {
    const Duration age = mesh_.get_scheduler().get_time() - record.creation_time;
    const wire::RecordUpdateT update{.key = key, .age_us = static_cast<uint64_t>(age.count())};
    mesh_.send_frame(kRootNode, Channel::kControl, make_frame(update, encode_frame(record.frame)));
  }
  mesh_.send_frame(kRootNode, Channel::kControl, make_frame(wire::RecordsEndT{}));
}

}  // namespace banyan
