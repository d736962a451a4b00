// The ranks of test_flow_control.py: flow_control SCENARIO MESSAGE_COUNT MESSAGE_SIZE
// Every message's order and content are verified. A rank exits with 1 on any error.
#include <banyan.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "value_generator.hpp"

namespace {

banyan_job_info_t job;
uint32_t message_count = 0;
size_t message_size = 0;
std::vector<uint32_t> next_tags;  // by source

void check_condition(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "rank %u: %s\n", job.rank, description);
  std::exit(1);
}

void check_status(banyan_status_t status) {
  check_condition(status == BANYAN_OK, banyan_strerror(status));
}

void print_line(const char* text) {
  std::puts(text);
  std::fflush(stdout);
}

void send_messages(banyan_rank_t destination) {
  std::vector<uint8_t> data(message_size);
  for (uint32_t tag = 0; tag < message_count; ++tag) {
    banyan::bench::generate_value(tag, job.rank, data);
    check_status(banyan_send(destination, tag, data.data(), data.size(), nullptr));
  }
}

void receive_messages(banyan_rank_t source, uint32_t count = message_count) {
  for (uint32_t index = 0; index < count; ++index) {
    banyan_message_t message;
    check_status(banyan_recv(source, BANYAN_NO_TIMEOUT, &message));
    check_condition(message.tag == next_tags.at(message.source)++, "message is out of order");
    const std::span data(static_cast<const uint8_t*>(message.data), message.size);
    check_condition(data.size() == message_size &&
                        banyan::bench::verify_value(message.tag, message.source, data),
                    "message has wrong content");
    banyan_free_message(&message);
  }
}

// Makes no library call until SIGUSR1 arrives.
void sleep_until_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  print_line("sleeping");
  int signal_number = 0;
  sigwait(&signals, &signal_number);
}

banyan_rank_t get_opposite_rank() { return (job.rank + job.rank_count / 2) % job.rank_count; }

void run_ordered_incast() {
  if (job.rank > 0) {
    send_messages(0);
    return;
  }
  for (banyan_rank_t source = 1; source < job.rank_count; ++source) receive_messages(source);
}

void run_any_source_incast() {
  if (job.rank > 0) {
    send_messages(0);
    return;
  }
  receive_messages(BANYAN_ANY_RANK, (job.rank_count - 1) * message_count);
}

void run_exchange() {
  send_messages(get_opposite_rank());
  // If rank_count is odd, the source differs from the destination.
  receive_messages((job.rank + job.rank_count - job.rank_count / 2) % job.rank_count);
}

// Rank 0 sleeps while the other even ranks send to it. Odd ranks exchange messages.
void run_sleeping_receiver() {
  if (job.rank == 0) {
    sleep_until_signal();
    for (banyan_rank_t source = 2; source < job.rank_count; source += 2) receive_messages(source);
  } else if (job.rank % 2 == 0) {
    send_messages(0);
    print_line("sent");
  } else {
    run_exchange();
    print_line("exchanged");
  }
}

// Sends one message to each of `destinations`, and reads nothing until the rank is woken.
void fill_windows(const std::vector<banyan_rank_t>& destinations, uint32_t receive_count) {
  std::vector<uint8_t> data(message_size);
  banyan::bench::generate_value(0, job.rank, data);
  std::vector<banyan_request_t> requests(destinations.size());
  check_status(banyan_fence(nullptr, nullptr));
  sleep_until_signal();
  for (size_t index = 0; index < destinations.size(); ++index) {
    check_status(banyan_isend(destinations[index], 0, data.data(), data.size(), &requests[index]));
  }
  sleep_until_signal();
  receive_messages(BANYAN_ANY_RANK, receive_count);
  for (const banyan_request_t request : requests) {
    check_status(banyan_wait(request, BANYAN_NO_TIMEOUT));
  }
}

// Every rank sends to its counterpart on every node.
void run_saturation() {
  std::vector<banyan_rank_t> destinations(job.node_count);
  for (uint32_t offset = 0; offset < job.node_count; ++offset) {
    destinations[offset] =
        (job.rank + (job.local_rank + offset) * job.local_rank_count) % job.rank_count;
  }
  fill_windows(destinations, job.node_count);
}

// Large messages first touch every payload slot. Messages too small for a slot then fill the heap.
void run_mixed_saturation() {
  run_saturation();
  constexpr size_t kSmallMessageSize = 8000;
  message_count = std::exchange(message_size, kSmallMessageSize) / kSmallMessageSize / 2;
  std::vector<uint8_t> data(message_count * message_size);
  check_status(banyan_fence(nullptr, nullptr));
  for (uint32_t tag = 1; tag <= message_count; ++tag) {
    const auto message = std::span(data).subspan((tag - 1) * message_size, message_size);
    banyan::bench::generate_value(tag, job.rank, message);
    for (banyan_rank_t peer = job.local_rank; peer < job.rank_count; peer += job.local_rank_count) {
      banyan_request_t request = 0;
      check_status(banyan_isend(peer, tag, message.data(), message.size(), &request));
    }
  }
  sleep(1);  // the daemons fill their windows
  receive_messages(BANYAN_ANY_RANK, job.node_count * message_count);
  check_status(banyan_flush(BANYAN_NO_TIMEOUT, nullptr));
}

// Sends `round_count` messages of `size` bytes to one rank of each other node. The receivers start
// late, so that every window fills.
void run_flood_phase(uint32_t round_count, size_t size) {
  check_status(banyan_fence(nullptr, nullptr));
  std::jthread sender([=] {
    std::vector<uint8_t> data(size);
    for (uint32_t tag = 0; tag < round_count; ++tag) {
      banyan::bench::generate_value(tag, job.rank, data);
      for (uint32_t offset = 1; offset < job.node_count; ++offset) {
        const banyan_rank_t peer = (job.rank + offset * job.local_rank_count) % job.rank_count;
        check_status(banyan_send(peer, tag, data.data(), data.size(), nullptr));
      }
    }
  });
  sleep(1);
  message_size = size;
  next_tags.assign(job.rank_count, 0);
  receive_messages(BANYAN_ANY_RANK, round_count * (job.node_count - 1));
}

// Each phase sends MESSAGE_SIZE bytes to each peer. Its message size selects the memory that fills:
// payload slots, the heap or the send rings. All of it stays resident for the later phases.
void run_phased_flood() {
  const size_t bytes_per_peer = message_size;
  check_status(banyan_fence(nullptr, nullptr));
  sleep_until_signal();
  for (const size_t size : {65536, 500, 16000, 7000, 3500}) {
    run_flood_phase(bytes_per_peer / (size + 400), size);
  }
  check_status(banyan_flush(BANYAN_NO_TIMEOUT, nullptr));
}

// Every 32 ranks send to the first two of them. A send window needs two destinations to fill, and
// shared destinations keep the fragments in the daemon instead of the receivers' sockets.
void run_local_saturation() {
  constexpr uint32_t kGroupSize = 32;
  const banyan_rank_t first = job.rank - job.rank % kGroupSize;
  fill_windows({first, first + 1}, job.rank <= first + 1 ? kGroupSize : 0);
}

// The last rank sends to rank 0, which sleeps after the first message.
// The other ranks stay alive, so that the test can find their daemons.
void run_interrupted_stream() {
  const banyan_rank_t source = job.rank_count - 1;
  const banyan_rank_t destination = 0;
  if (job.rank == source) {
    send_messages(destination);
    return;
  }
  if (job.rank != destination) {
    sleep_until_signal();
    return;
  }
  receive_messages(source, 1);
  sleep_until_signal();
  receive_messages(source, message_count - 1);
  print_line("received");
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)()> scenarios{
      {"ordered_incast", run_ordered_incast},
      {"any_source_incast", run_any_source_incast},
      {"exchange", run_exchange},
      {"sleeping_receiver", run_sleeping_receiver},
      {"saturation", run_saturation},
      {"mixed_saturation", run_mixed_saturation},
      {"phased_flood", run_phased_flood},
      {"local_saturation", run_local_saturation},
      {"interrupted_stream", run_interrupted_stream},
  };
  check_condition(argument_count == 4 && scenarios.contains(arguments[1]),
                  "usage: flow_control SCENARIO MESSAGE_COUNT MESSAGE_SIZE");
  message_count = std::stoul(arguments[2]);
  message_size = std::stoul(arguments[3]);
  check_status(banyan_init());
  check_status(banyan_get_job_info(&job));
  next_tags.resize(job.rank_count);
  scenarios.at(arguments[1])();
  check_status(banyan_finalize());
  print_line("finalized");
}
