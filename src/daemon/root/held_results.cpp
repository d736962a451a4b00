#include "daemon/root/held_results.hpp"

namespace banyan {

void HeldResults::route_frame(JobId run_id, const Frame& frame) {
  if (frame.type == kFrameType<wire::RankOutput>) {
    output_frame_counts_[run_id] = ++sent_frame_count_;
  } else if (auto result = unpack_header<wire::JobFinishedT>(frame)) {
    const auto count = output_frame_counts_.extract(run_id);
    if (result->exit_status == 0 && count && count.mapped() > written_frame_count_) {
      entries_.emplace(run_id, Entry{std::move(*result), count.mapped()});
      return;
    }
  }
  forward_frame_(run_id, frame);
}

void HeldResults::confirm_output(uint64_t frame_count) {
  written_frame_count_ = frame_count;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    if (current->second.output_frame_count > frame_count) continue;
    const auto entry = entries_.extract(current);
    forward_frame_(entry.key(), make_frame(entry.mapped().result));
  }
}

void HeldResults::abort_run(JobId run_id, const wire::AbortJobT& request) {
  const auto entry = entries_.extract(run_id);
  if (!entry) return;
  wire::JobFinishedT& result = entry.mapped().result;
  result.exit_status = request.exit_status;
  result.reason = request.reason;
  forward_frame_(run_id, make_frame(result));
}

}  // namespace banyan
