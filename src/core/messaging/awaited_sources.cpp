#include "core/messaging/awaited_sources.hpp"

namespace banyan::messaging {
namespace {

constexpr Duration kOverdraftTimeout = std::chrono::milliseconds(50);

}  // namespace

void AwaitedSources::set_source_awaited(Rank source, bool is_awaited) {
  const bool has_changed =
      is_awaited ? named_sources_.insert(source).second : named_sources_.erase(source) > 0;
  if (has_changed && !chosen_sources_.contains(source)) send_await(source, is_awaited);
}

void AwaitedSources::set_any_source_awaited(bool is_awaited) {
  if (std::exchange(is_any_source_awaited_, is_awaited) == is_awaited) return;
  if (is_awaited) {
    choose_next_source();
  } else {
    set_chosen_sources({});
  }
}

void AwaitedSources::add_offer(Rank source) {
  offering_sources_.insert(source);
  if (is_any_source_awaited_ && !stall_timer_.is_pending()) choose_next_source();
}

void AwaitedSources::handle_fragment(const MessageRecord& record) {
  const Rank source = record.source();
  if (offering_sources_.contains(source)) offering_sources_.erase(source);
  if (is_last_fragment(record)) {
    set_source_awaited(source, false);
    set_any_source_awaited(false);
  } else if (chosen_sources_.contains(source)) {
    set_chosen_sources(IndexSet::from_indexes({source}));
  }
}

void AwaitedSources::end_sources(const IndexSet& sources) {
  if (!(offering_sources_ & sources).empty()) offering_sources_ = offering_sources_ - sources;
}

void AwaitedSources::choose_next_source() {
  const IndexSet candidates = offering_sources_ - chosen_sources_;
  if (candidates.empty()) return;
  const Rank source =
      candidates.find_next(next_chosen_source_).value_or(candidates.get_ranges().front().first);
  next_chosen_source_ = source + 1;
  set_chosen_sources(chosen_sources_ | IndexSet::from_indexes({source}));
}

void AwaitedSources::set_chosen_sources(const IndexSet& sources) {
  for (const Rank source :
       ((sources - chosen_sources_) | (chosen_sources_ - sources)).to_vector()) {
    if (!named_sources_.contains(source)) send_await(source, sources.contains(source));
  }
  chosen_sources_ = sources;
  if (sources.empty()) {
    stall_timer_.cancel();
  } else {
    stall_timer_.start(kOverdraftTimeout, [this] { choose_next_source(); });
  }
}

void AwaitedSources::send_await(Rank source, bool is_awaited) const {
  context_.send_control(context_.job.map.get_node(source), RecordKind::Await, source, rank_,
                        is_awaited ? 1 : 0);
}

}  // namespace banyan::messaging
