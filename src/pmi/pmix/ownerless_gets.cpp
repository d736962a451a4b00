#include "pmi/pmix/ownerless_gets.hpp"

#include "pmi/pmix/pmix_limits.hpp"
#include "rank_abi/store_reader.hpp"

namespace banyan::pmi {
namespace {

// A search fetches so many ranks at once, and returns to the event loop after them.
constexpr Rank kBatchRankCount = 256;

}  // namespace

void OwnerlessGets::start_get(const wire::pmi::GetRankDataT& request, Completion completion) {
  const GetHandle get = gets_.emplace_back(std::make_shared<Get>(context_.get_scheduler()));
  get->request = request;
  get->completion = std::move(completion);
  get->is_last_search = request.is_immediate;
  if (search_commits(get)) return;
  if (!request.is_immediate) {
    const std::chrono::seconds timeout(request.timeout_s);
    get->timeout_timer.start(request.timeout_s == 0 ? kDefaultKeyTimeout : timeout,
                             [this, handle = std::weak_ptr(get)] {
                               handle.lock()->has_expired = true;
                               // A paused banyan-pmix may have yet to read a commit.
                               if (!flush_commits_(kAnyOwner)) end_expired_gets();
                             });
  }
  start_search(get);
}

void OwnerlessGets::handle_commit() {
  for (const GetHandle& get : std::list(gets_)) search_commits(get);
}

void OwnerlessGets::handle_completed_fence() {
  for (const GetHandle& get : std::list(gets_)) start_search(get);
}

void OwnerlessGets::end_expired_gets() {
  for (const GetHandle& get : std::list(gets_)) {
    if (get->has_expired && !std::exchange(get->is_last_search, true)) start_search(get);
  }
}

bool OwnerlessGets::search_commits(const GetHandle& get) {
  for (const auto& [owner, data] : commits_) {
    if (!data.has_local_key(get->request.key)) continue;
    complete_get(get, {.has_succeeded = true, .owner = owner},
                 data.encode_local_entry(get->request.key));
    return true;
  }
  return false;
}

void OwnerlessGets::start_search(const GetHandle& get) {
  ++get->search_count;
  get->search_timer.cancel();
  search_fenced_data(get, 0);
}

void OwnerlessGets::search_fenced_data(const GetHandle& get, Rank first_rank,
                                       const RecordCopies& copies) {
  const auto make_continuation = [&](Rank next_rank) {
    return [this, handle = std::weak_ptr(get), count = get->search_count,
            next_rank](const RecordCopies& next_copies = {}) {
      const GetHandle get = handle.lock();
      if (get && get->search_count == count) search_fenced_data(get, next_rank, next_copies);
    };
  };
  const StoreReader store(context_.get_segment().get_memory().data(), kAnyOwner);
  const Rank rank_count = context_.get_job().map.get_rank_count();
  get->has_bypassed_store |= !copies.empty();
  const Rank end_rank =
      std::min(first_rank + (get->has_bypassed_store ? 1 : kBatchRankCount), rank_count);
  for (Rank owner = first_rank; owner < end_rank; ++owner) {
    if (commits_.contains(owner)) continue;
    if (store.is_stale(owner) && copies.empty()) {
      context_.fetch_ranks(get->request.reader, IndexSet({owner, end_rank}),
                           IndexSet({owner, owner + 1}), make_continuation(owner));
      return;
    }
    const EntryList data = read_rank_data([&](std::string_view key) {
      const StoredValue value = copies.find_value(store, owner, key);
      return ByteSpan(value.data, value.size);
    });
    if (const EntryView* entry = data.find_entry(get->request.key)) {
      complete_get(get, {.has_succeeded = true, .owner = owner},
                   encode_entries({entry, 1}, data.get_version()));
      return;
    }
  }
  if (end_rank < rank_count) {
    get->search_timer.start(Duration::zero(), make_continuation(end_rank));
  } else if (get->is_last_search) {
    const bool has_timed_out = !get->request.is_immediate && get->request.timeout_s != 0;
    complete_get(get, {.has_succeeded = !has_timed_out, .has_timed_out = has_timed_out}, {});
  }
}

void OwnerlessGets::complete_get(const GetHandle& get, wire::pmi::RequestCompletedT response,
                                 Bytes payload) {
  ++get->search_count;
  get->completion(std::move(response), std::move(payload));
  gets_.remove(get);
}

}  // namespace banyan::pmi
