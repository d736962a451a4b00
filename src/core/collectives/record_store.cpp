#include "core/collectives/record_store.hpp"

namespace banyan {
namespace {

constexpr uint32_t kPageBytes = 1U << 20;
// After this long without a record, up to kMaxRequestCount further nodes are asked for one.
constexpr std::chrono::milliseconds kRequestTimeout{100};
constexpr size_t kMaxRequestCount = 8;

}  // namespace

RecordStore::RecordStore(Mesh& mesh, Announcer& announcer) : mesh_(mesh), announcer_(announcer) {
  if (!mesh.get_node_table().is_resident()) return;
  announcer.get_dispatcher().add_handler<wire::RecordUpdateT>(
      [this](const wire::RecordUpdateT& update, const Frame& frame) {
        apply_update(update, frame.payload);
      });
  announcer.get_dispatcher().add_handler<wire::RecordRequestT>(
      [this](const wire::RecordRequestT& request) { send_page(request); });
  mesh.get_dispatcher().add_handler<wire::RecordUpdateT>(
      [this](const Sender&, const wire::RecordUpdateT& update, const Frame& frame) {
        if (!fetch_) return;
        apply_update(update, frame.payload);
        start_request_timer();
      });
  mesh.get_dispatcher().add_handler<wire::RecordsEndT>(
      [this](const Sender& sender, const wire::RecordsEndT& end) {
        if (fetch_) end_page(sender.node, end.next_key);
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
  fetch_ = Fetch{.nodes = nodes, .on_fetched = std::move(on_fetched)};
  if (const auto node = nodes.find_next(0)) {
    request_page(IndexSet::from_indexes({*node}), kPageBytes);
  }
}

void RecordStore::request_page(const IndexSet& recipients, uint32_t page_bytes) {
  fetch_->requested_nodes |= recipients;
  announcer_.announce_frame(
      recipients,
      make_frame(wire::RecordRequestT{.first_key = fetch_->first_key, .page_bytes = page_bytes}),
      Durability::kTransient);
  start_request_timer();
}

void RecordStore::start_request_timer() {
  request_timer_.start(kRequestTimeout, [this] {
    const auto candidates = (fetch_->nodes - fetch_->requested_nodes).to_vector();
    if (candidates.empty()) return;
    const size_t request_count =
        std::min<size_t>(fetch_->requested_nodes.size() + 1, kMaxRequestCount);
    IndexSet recipients;
    for (size_t index = 0; index < request_count; ++index) {
      recipients.insert(candidates[index * candidates.size() / request_count]);
    }
    request_page(recipients, /*page_bytes=*/1);
  });
}

// No record changes during the fetch, so the pages of all nodes are equal.
void RecordStore::end_page(NodeIndex sender, const std::string& next_key) {
  if (next_key.empty()) {
    request_timer_.cancel();
    std::exchange(fetch_, std::nullopt)->on_fetched();
  } else if (next_key > fetch_->first_key) {
    fetch_->first_key = next_key;
    fetch_->requested_nodes = {};
    request_page(IndexSet::from_indexes({sender}), kPageBytes);
  }
}

void RecordStore::send_page(const wire::RecordRequestT& request) {
  auto entry = records_.lower_bound(request.first_key);
  for (size_t byte_count = 0; entry != records_.end() && byte_count < request.page_bytes; ++entry) {
    const auto& [key, record] = *entry;
    const Duration age = mesh_.get_scheduler().get_time() - record.creation_time;
    const wire::RecordUpdateT update{.key = key, .age_us = static_cast<uint64_t>(age.count())};
    const Frame frame = make_frame(update, encode_frame(record.frame));
    byte_count += get_encoded_size(frame);
    mesh_.send_frame(kRootNode, Channel::kControl, frame);
  }
  const wire::RecordsEndT end{.next_key = entry == records_.end() ? "" : entry->first};
  mesh_.send_frame(kRootNode, Channel::kControl, make_frame(end));
}

}  // namespace banyan
