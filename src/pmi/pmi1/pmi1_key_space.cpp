#include "pmi/pmi1/pmi1_key_space.hpp"

#include <bit>

#include "pmi/job_layout.hpp"
#include "pmi/pmi1/text_packing.hpp"
#include "wire/frame.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::KeyValueBatch;

constexpr size_t kMaxBatchKeyCount = 1024;

// The NUL keeps it apart from every key of banyan_put.
std::string get_batch_key(uint64_t batch_index) {
  return std::string("pmi1") + '\0' + std::to_string(batch_index);
}

uint16_t get_slot_tag(uint64_t hash) { return (hash >> 48) | 1; }

// Returns nullptr if `record` is malformed.
const KeyValueBatch* parse_batch(StoredValue record) {
  const auto* batch = get_header<KeyValueBatch>(
      {kFrameType<KeyValueBatch>, Bytes(nullptr, {record.data, record.size})});
  const bool is_valid = batch != nullptr && batch->keys()->size() <= kMaxBatchKeyCount &&
                        batch->keys()->size() == batch->values()->size();
  return is_valid ? batch : nullptr;
}

}  // namespace

Pmi1KeySpace::Pmi1KeySpace(JobContext& context) : context_(context) {
  for (const Rank leader : get_node_leaders(context.get_job().map)) sources_.push_back({leader});
}

void Pmi1KeySpace::put_value(std::string_view key, std::string_view value) {
  open_batch_.keys.emplace_back(key);
  open_values_.emplace_back(value);
  if (open_batch_.keys.size() == kMaxBatchKeyCount) store_open_batch();
}

void Pmi1KeySpace::store_open_batch() {
  if (open_batch_.keys.empty()) return;
  TextPacker packer(open_values_);
  for (const std::string& value : std::exchange(open_values_, {})) {
    open_batch_.values.emplace_back(packer.append_text(value), value.size());
  }
  open_batch_.alphabet = packer.get_alphabet();
  open_batch_.packed_text = packer.take_bytes();
  context_.put_value(*context_.get_job().local_ranks.find_next(0),
                     get_batch_key(stored_batch_count_++),
                     make_frame(std::exchange(open_batch_, {})).header.get_span());
}

void Pmi1KeySpace::enter_barrier(Rank rank, JobContext::Continuation on_completed) {
  const Job& job = context_.get_job();
  const uint32_t local_rank_count = job.local_ranks.size();
  const uint64_t barrier_number = barrier_entry_count_ / local_rank_count + 1;
  // A fence carries what the node has put when its last participant enters.
  if (++barrier_entry_count_ % local_rank_count == 0) store_open_batch();
  context_.enter_fence(
      rank, job.map.get_all_ranks(),
      [this, barrier_number, on_completed = std::move(on_completed)](bool has_succeeded) {
        completed_barrier_count_ = barrier_number;
        on_completed(has_succeeded);
      });
}

void Pmi1KeySpace::index_new_batches() {
  const StoreReader reader(context_.get_segment().get_memory().data(), UINT32_MAX);
  size_t first_batch_index = batches_.size();
  for (Source& source : sources_) {
    for (;; ++source.indexed_batch_count) {
      const auto record =
          reader.find_value(source.leader, get_batch_key(source.indexed_batch_count));
      if (record.data == nullptr) break;
      if (const auto* batch = parse_batch(record)) {
        batches_.push_back(batch);
        put_count_ += batch->keys()->size();
      }
    }
  }
  if (2 * put_count_ >= slots_.size()) {
    slots_.assign(std::bit_ceil(2 * put_count_ + 1), {});
    first_batch_index = 0;
  }
  for (size_t index = first_batch_index; index < batches_.size(); ++index) index_batch(index);
}

void Pmi1KeySpace::index_batch(uint32_t batch_index) {
  uint16_t key_index = 0;
  for (const auto* key : *batches_[batch_index]->keys()) {
    const uint64_t hash = store_layout::hash_key(key->string_view());
    find_slot(key->string_view(), hash) = {batch_index, key_index++, get_slot_tag(hash)};
  }
}

Pmi1KeySpace::Slot& Pmi1KeySpace::find_slot(std::string_view key, uint64_t hash) {
  for (uint64_t index = hash;; ++index) {
    Slot& slot = slots_[index & (slots_.size() - 1)];
    if (slot.tag == 0) return slot;
    if (slot.tag != get_slot_tag(hash)) continue;
    if (batches_[slot.batch_index]->keys()->Get(slot.key_index)->string_view() == key) return slot;
  }
}

std::optional<std::string_view> Pmi1KeySpace::find_value(std::string_view key) {
  if (std::exchange(indexed_barrier_count_, completed_barrier_count_) != completed_barrier_count_) {
    index_new_batches();
  }
  const Slot& slot = find_slot(key, store_layout::hash_key(key));
  if (slot.tag == 0) return std::nullopt;
  const auto* batch = batches_[slot.batch_index];
  const auto& value = *batch->values()->Get(slot.key_index);
  const ByteSpan bytes(batch->packed_text()->data(), batch->packed_text()->size());
  const bool is_valid = unpack_text(batch->alphabet()->string_view(), bytes, value.byte_offset(),
                                    value.length(), found_value_);
  return is_valid ? std::optional<std::string_view>(found_value_) : std::nullopt;
}

}  // namespace banyan::pmi
