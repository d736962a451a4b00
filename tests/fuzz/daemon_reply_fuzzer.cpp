// Frames from a daemon to libbanyan's session, interleaved with nonblocking calls.
#include <sys/socket.h>
#include <mutex>
#include "client/session.hpp"
#include "fuzz/fuzz_input.hpp"
#include "os/io/io.hpp"

namespace banyan::test {
namespace {

namespace rank = wire::rank;

void write_frame(const os::FileDescriptor& socket, const Frame& frame, FuzzInput& input) {
  const Bytes bytes = encode_frame(input.ConsumeBool() ? input.corrupt_frame(frame) : frame);
  send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

std::vector<rank::SendProgress> draw_send_progress(FuzzInput& input) {
  return input.draw_vector([&] {
    return rank::SendProgress{input.draw_number(), input.draw_number(), input.draw_number(),
                              input.ConsumeBool()};
  });
}

Frame draw_events(FuzzInput& input) {
  rank::EventsT events;
  if (input.ConsumeBool()) {
    events.dead_set = std::make_unique<rank::DeadSetT>(
        rank::DeadSetT{.epoch = input.draw_number(), .ranks = input.draw_ranges()});
  }
  events.send_progress = draw_send_progress(input);
  events.fragments = input.draw_vector([&] {
    return rank::Fragment{input.draw_number(), 0, input.draw_number(), input.draw_number(),
                          input.draw_number()};
  });
  return make_frame(events, input.draw_payload());
}

Frame draw_replies(FuzzInput& input) {
  rank::RepliesT replies;
  replies.preceding_event_frame_count = input.draw_number();
  replies.completions = input.draw_vector([&] {
    return std::make_unique<rank::CompletionT>(
        rank::CompletionT{.request_id = input.draw_number(),
                          .status = input.ConsumeIntegral<uint8_t>(),
                          .lost_ranks = input.draw_ranges()});
  });
  replies.send_progress = draw_send_progress(input);
  replies.ended_sources = input.draw_vector([&] { return input.draw_number(); });
  return make_frame(replies);
}

void poll_session(client::Session& session, banyan_request_t request, Rank source) {
  const client::Deadline deadline(0);
  banyan_message_t message{};
  while (session.receive_message(source, deadline, message) == Status::kOk) {
    Bytes::copy_from({static_cast<const uint8_t*>(message.data), message.size});
    std::free(message.data);
  }
  IndexSet ranks;
  uint64_t epoch = 0;
  session.read_dead_ranks(ranks, epoch);
  session.wait_for_request(request, deadline);
  session.flush_messages(deadline, ranks);
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  auto [session_socket, rank_session_socket] = os::create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  auto [event_socket, rank_event_socket] = os::create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  client::Monitor monitor;
  const std::scoped_lock lock(monitor);
  client::Session session(monitor, std::move(rank_session_socket), std::move(rank_event_socket));
  const Frame welcome = make_frame(rank::WelcomeT{.own_rank = 1,
                                                  .map = {{0, 2, 3}},
                                                  .total_window_cost = 1 << 20,
                                                  .destination_window_cost = 1 << 20,
                                                  .fragment_size = 1 << 16,
                                                  .max_protocol_version = UINT32_MAX});
  if (input.ConsumeBool()) {
    write_frame(session_socket, welcome, input);
    shutdown(session_socket.get(), SHUT_WR);
    if (session.initialize() == Status::kOk) session.get_job_info();
    return;
  }
  FuzzInput empty_input(nullptr, 0);
  write_frame(session_socket, welcome, empty_input);
  banyan_request_t request = 0;
  check_invariant(session.initialize() == Status::kOk &&
                      session.send_message(2, 0, {}, &request, true) == Status::kOk,
                  "the session failed without corruption");
  while (input.remaining_bytes() > 0) {
    write_frame(event_socket, draw_events(input), input);
    write_frame(session_socket, draw_replies(input), input);
    if (input.ConsumeBool()) {
      poll_session(session, request, input.ConsumeBool() ? BANYAN_ANY_RANK : 2);
    }
  }
  // The end of both streams keeps the fence from blocking.
  shutdown(session_socket.get(), SHUT_WR);
  shutdown(event_socket.get(), SHUT_WR);
  IndexSet lost_ranks;
  session.run_collective(IndexSet({0, 6}), {}, nullptr, nullptr, lost_ranks);
}

}  // namespace banyan::test
