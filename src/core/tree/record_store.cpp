#include "core/tree/record_store.hpp"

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

void RecordStore::fetch_records(std::function<void()> on_fetched) {
  on_fetched_ = std::move(on_fetched);
  announcer_.announce_frame(IndexSet::from_indexes({get_host_node(mesh_.get_view().get_term())}),
                            make_frame(wire::RecordRequestT{}));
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
