#include "pmi/pmi1/pmi1_key_space.hpp"

#include "pmi/job_layout.hpp"
#include "wire/frame.hpp"

namespace banyan::pmi {
namespace {

using wire::pmi::KeyBatch;

constexpr size_t kMaxBatchKeyCount = 1024;
constexpr size_t kTextOffset = sizeof(uint32_t);  // in a value's record

struct MergedStore {
  StoreReader store;
  const RecordCopies& copies;

  StoredValue find_value(Rank owner, std::string_view key) const {
    return copies.find_value(store, owner, key);
  }
};

// The NUL keeps it apart from every key of banyan_put.
std::string get_batch_key(uint64_t batch_index) {
  return std::string("pmi1") + '\0' + std::to_string(batch_index);
}

// Returns nullptr if `record` is malformed.
const KeyBatch* parse_batch(StoredValue record) {
  const auto* batch =
      get_header<KeyBatch>({kFrameType<KeyBatch>, Bytes(nullptr, {record.data, record.size})});
  return batch != nullptr && batch->keys()->size() == batch->owners()->size() ? batch : nullptr;
}

}  // namespace

Pmi1KeySpace::Pmi1KeySpace(JobContext& context, size_t value_capacity)
    : context_(context),
      rank_count_(context.get_job().map.get_rank_count()),
      record_(kTextOffset + text_packing::get_packed_size(value_capacity)),
      found_value_(value_capacity) {
  for (const Rank leader : get_node_leaders(context.get_job().map)) sources_.push_back({leader});
}

StoreReader Pmi1KeySpace::get_store() const {
  return {context_.get_segment().get_memory().data(), /*own_rank=*/UINT32_MAX};
}

void Pmi1KeySpace::put_value(Rank rank, std::string_view key, std::string_view value) {
  std::memcpy(record_.data(), &completed_barrier_count_, kTextOffset);
  const size_t size = kTextOffset + text_packing::pack_text(value, &record_[kTextOffset]);
  context_.put_value(rank, pmi1::RecordKey(key).get_text(), {record_.data(), size});

  if (std::ranges::count(pmi1::OwnerCandidates(key, rank_count_).get_ranks(), rank) > 0) return;
  open_batch_.preceding_barrier_count = completed_barrier_count_;
  open_batch_.keys.emplace_back(key);
  open_batch_.owners.push_back(rank);
  if (open_batch_.keys.size() == kMaxBatchKeyCount) store_open_batch();
}

void Pmi1KeySpace::store_open_batch() {
  if (open_batch_.keys.empty()) return;
  context_.disable_streaming();
  context_.put_value(*context_.get_job().local_ranks.find_next(0),
                     get_batch_key(stored_batch_count_++),
                     make_frame(std::exchange(open_batch_, {})).header.get_span());
}

void Pmi1KeySpace::enter_barrier(Rank rank, JobContext::Continuation on_completed) {
  const Job& job = context_.get_job();
  const uint32_t local_rank_count = job.local_ranks.size();
  const uint32_t barrier_number = barrier_entry_count_ / local_rank_count + 1;
  // A fence carries what the node has put when its last participant enters.
  if (++barrier_entry_count_ % local_rank_count == 0) store_open_batch();
  context_.enter_fence(
      rank, job.map.get_all_ranks(),
      [this, barrier_number, on_completed = std::move(on_completed)](bool has_succeeded) {
        completed_barrier_count_ = barrier_number;
        on_completed(has_succeeded);
      },
      {});
}

// A leader may be stale, but only because of fences before its first batch.
void Pmi1KeySpace::index_new_batches() {
  if (std::exchange(indexed_barrier_count_, completed_barrier_count_) == completed_barrier_count_) {
    return;
  }
  for (Source& source : sources_) {
    for (;; ++source.indexed_batch_count) {
      const auto record =
          get_store().find_value(source.leader, get_batch_key(source.indexed_batch_count));
      if (record.data == nullptr) break;
      if (const auto* batch = parse_batch(record)) index_batch(*batch);
    }
  }
}

void Pmi1KeySpace::index_batch(const KeyBatch& batch) {
  for (uint32_t index = 0; index < batch.keys()->size(); ++index) {
    const std::string_view key = batch.keys()->Get(index)->string_view();
    if (key.size() >= pmi1::kKeyCapacity) continue;
    pmi1::PutOrder& order = listed_keys_[key];
    order = std::max(order, {batch.preceding_barrier_count(), batch.owners()->Get(index)});
    has_misleading_keys_ |= !pmi1::OwnerCandidates(key, rank_count_).get_ranks().empty();
  }
}

bool Pmi1KeySpace::has_misleading_keys() {
  index_new_batches();
  return has_misleading_keys_;
}

pmi1::OwnerCandidates Pmi1KeySpace::find_owner_candidates(std::string_view key) {
  index_new_batches();
  pmi1::OwnerCandidates owners(key, rank_count_);
  const auto entry = listed_keys_.find(key);
  if (entry != listed_keys_.end()) owners.add_rank(entry->second.second);
  return owners;
}

IndexSet Pmi1KeySpace::find_stale_owners(std::string_view key) {
  IndexSet stale_owners;
  if (!get_store().may_have_stale_ranks()) return stale_owners;
  const pmi1::OwnerCandidates owners = find_owner_candidates(key);
  for (const Rank owner : owners.get_ranks()) {
    if (get_store().is_stale(owner)) stale_owners.insert(owner);
  }
  return stale_owners;
}

std::optional<std::string_view> Pmi1KeySpace::find_value(std::string_view key,
                                                         const RecordCopies& copies) {
  const MergedStore store{get_store(), copies};
  const auto length = text_packing::unpack_text(
      pmi1::find_packed_text(store, find_owner_candidates(key), pmi1::RecordKey(key)),
      found_value_);
  if (!length) return std::nullopt;
  return std::string_view(found_value_.data(), *length);
}

}  // namespace banyan::pmi
