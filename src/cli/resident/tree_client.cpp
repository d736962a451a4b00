#include "cli/resident/tree_client.hpp"

namespace banyan::cli {
namespace {

// The root sends a heartbeat every second. Silence is counted in polls, not by the clock, so a
// pause of the client adds one.
constexpr std::chrono::seconds kPollInterval{1};
constexpr int kMaxSilentPollCount = 6;

}  // namespace

TreeClient::TreeClient(const std::string& tree_path)
    : connection_(context_, tree_path), description_(connection_.connect_to_root()) {}

void TreeClient::exchange_frames(const std::vector<Frame>& requests,
                                 const AnswerHandler& handle_answer) {
  while (true) {
    for (const Frame& request : requests) connection_.send_frame(request);
    if (wait_for_answer(handle_answer)) return;
    connection_.close_link();
    description_ = connection_.connect_to_root();
  }
}

bool TreeClient::wait_for_answer(const AnswerHandler& handle_answer) {
  bool is_answered = false;
  bool is_closed = false;
  int silent_poll_count = 0;
  const auto on_frame = [&](const Frame& frame) {
    silent_poll_count = 0;
    connection_.release_frames(0);
    is_answered = is_answered || handle_answer(frame);
  };
  connection_.set_callbacks({.on_frame = on_frame, .on_closed = [&] { is_closed = true; }});
  while (!is_answered && !is_closed && silent_poll_count < kMaxSilentPollCount) {
    if (context_.run_one_for(kPollInterval) == 0) ++silent_poll_count;
  }
  connection_.set_callbacks({});
  context_.restart();
  return is_answered;
}

}  // namespace banyan::cli
