#include "core/admission/client_links.hpp"

namespace banyan {

void ClientLinks::send_frame(LinkId link, const Frame& frame) {
  if (clients_.contains(link)) transport_.send_frame(link, frame);
}

// A client must not learn of a submission, start or result that the next root would not know of,
// or that the event log would lack after the tree's death.
void ClientLinks::run_after_commit(std::function<void()> task) {
  root_.control_tree.announcer.run_after_commit(
      [this, task = std::move(task)] { queue_.get_decision_log().run_after_write(task); });
}

// For an answer that would be wrong if another root had replaced this one.
void ClientLinks::run_after_quorum(std::function<void()> task) {
  root_.control_tree.announcer.run_after_quorum(
      [this, task = std::move(task)] { queue_.get_decision_log().run_after_write(task); });
}

void ClientLinks::send_after_commit(LinkId link, const Frame& frame) {
  run_after_commit([this, link, frame] { send_frame(link, frame); });
}

void ClientLinks::send_after_quorum(LinkId link, const Frame& frame) {
  run_after_quorum([this, link, frame] { send_frame(link, frame); });
}

void ClientLinks::send_event_log(LinkId link, std::string_view content) {
  for (size_t offset = 0; offset <= content.size(); offset += kAnswerPartBytes) {
    const std::string_view part = content.substr(offset, kAnswerPartBytes);
    send_frame(link, make_frame(wire::LogContentT{.is_last = part.size() < kAnswerPartBytes},
                                Bytes::copy_from(as_byte_span(part))));
  }
}

}  // namespace banyan
