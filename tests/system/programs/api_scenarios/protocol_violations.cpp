// Rank 3 bypasses the library and misuses its own session socket or the store.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <functional>
#include <random>

#include "rank_abi/rank_generated.h"
#include "rank_abi/rank_protocol.hpp"
#include "rank_abi/send_ring.hpp"
#include "scenario.hpp"
#include "wire/frame.hpp"

namespace {

namespace rank = banyan::wire::rank;

int get_session_socket() {
  const char* text = std::getenv(banyan::kSessionSocketVariable);
  CHECK(text != nullptr);
  return std::stoi(text);
}

// Returns false once the daemon has closed the session.
bool write_bytes(banyan::ByteSpan bytes) {
  pollfd socket{get_session_socket(), POLLOUT};
  while (!bytes.empty()) {
    CHECK(poll(&socket, 1, kTimeoutMs) == 1);
    const ssize_t size = send(socket.fd, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) return false;
    if (size > 0) bytes = bytes.subspan(size);
  }
  return true;
}

void write_frame(const banyan::Frame& frame) { write_bytes(encode_frame(frame).get_span()); }

// Checks that `violate` closes rank 3's session and no other. That rank then dies.
void check_violation_is_contained(const std::function<void()>& violate) {
  CHECK_OK(fence_all());
  if (job.rank == 3) {
    violate();
    CHECK_STATUS(banyan_wait_for_failure(0, kTimeoutMs), BANYAN_ERR_DISCONNECTED);
    CHECK_STATUS(send_generated(0, 0, 8), BANYAN_ERR_DISCONNECTED);
    raise(SIGKILL);
  }
  CHECK_OK(banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT));
  CHECK_OK(send_generated((job.rank + 1) % 3, 0, 8));
  receive_generated((job.rank + 2) % 3, 8);
  CHECK_OK(fence_ranks({0, 1, 2}));
  CHECK(get_dead_ranks() == Ranks{3});
}

void check_fragment_is_refused(const rank::Fragment& fragment) {
  rank::SendT request;
  request.fragment = std::make_unique<rank::Fragment>(fragment);
  const auto payload = banyan::Bytes::move_from(std::string(8, 'x'));
  check_violation_is_contained([&] { write_frame(banyan::make_frame(request, payload)); });
}

SCENARIO(oversized_frame_is_contained) {
  check_violation_is_contained([] { write_bytes(std::vector<uint8_t>(64, 0xff)); });
}

SCENARIO(random_bytes_are_contained) {
  std::vector<uint8_t> bytes(size_t{1} << 20);
  std::ranges::generate(bytes, std::mt19937(1));
  check_violation_is_contained([&] { write_bytes(bytes); });
}

void check_store_is_immutable(int store) {
  const off_t page_size = getpagesize();
  CHECK(pwrite(store, "x", 1, 0) < 0 && errno == EPERM);
  CHECK(ftruncate(store, 0) < 0);
  CHECK(ftruncate(store, lseek(store, 0, SEEK_END) + page_size) < 0);
  CHECK(fallocate(store, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, page_size) < 0);
  CHECK(fcntl(store, F_ADD_SEALS, 0) < 0);
  CHECK(mmap(nullptr, page_size, PROT_WRITE, MAP_SHARED, store, 0) == MAP_FAILED);
  void* page = mmap(nullptr, page_size, PROT_READ, MAP_SHARED, store, 0);
  CHECK(page != MAP_FAILED);
  CHECK(mprotect(page, page_size, PROT_WRITE) < 0);
  CHECK(madvise(page, page_size, MADV_REMOVE) < 0);
}

// Duplicated before banyan_init closes it.
const int kStoreDescriptor = [] {
  const char* text = std::getenv(banyan::kStoreDescriptorVariable);
  return text == nullptr ? -1 : fcntl(std::stoi(text), F_DUPFD_CLOEXEC, 0);
}();

SCENARIO(store_cannot_be_modified) {
  CHECK_OK(banyan_put("rank", &job.rank, sizeof job.rank));
  CHECK_OK(fence_all());
  check_store_is_immutable(kStoreDescriptor);
  check_store_is_immutable(
      open(("/proc/self/fd/" + std::to_string(kStoreDescriptor)).c_str(), O_RDWR));
  CHECK_OK(fence_all());
  const banyan_rank_t peer = (job.rank + 1) % job.rank_count;
  const void* value = nullptr;
  size_t size = 0;
  CHECK_OK(banyan_get(peer, "rank", &value, &size));
  CHECK(*static_cast<const banyan_rank_t*>(value) == peer);
}

SCENARIO(malformed_header_is_contained) {
  check_violation_is_contained([] {
    write_frame({banyan::kFrameType<rank::Put>, banyan::Bytes::move_from(std::string(32, 'x'))});
  });
}

SCENARIO(repeated_initialize_is_contained) {
  check_violation_is_contained([] { write_frame(banyan::make_frame(rank::InitializeT{})); });
}

SCENARIO(invalid_destination_is_contained) { check_fragment_is_refused({4, 0, 8, 0, 8}); }

SCENARIO(invalid_offset_is_contained) { check_fragment_is_refused({2, 0, 16, 8, 8}); }

SCENARIO(fragment_past_message_size_is_contained) { check_fragment_is_refused({2, 0, 4, 0, 8}); }

SCENARIO(corrupt_send_ring_is_contained) {
  check_violation_is_contained([] {
    for (uint32_t tag = 0; tag < 100; ++tag) CHECK_OK(send_generated(3, tag, 8));
    CHECK_OK(banyan_flush(kTimeoutMs, nullptr));
    void* address = find_mapping("banyan-send-ring");
    static_cast<banyan::SendRing::Header*>(address)->write_offset = UINT64_MAX;
    write_frame(banyan::make_frame(rank::DrainRingT{}));
  });
}

void check_slot_is_refused(const rank::PayloadSlot& slot, bool creates_slots) {
  rank::SendT request;
  request.fragment = std::make_unique<rank::Fragment>(2, 0, slot.size(), 0, slot.size());
  request.slot = std::make_unique<rank::PayloadSlot>(slot);
  check_violation_is_contained([&] {
    if (creates_slots) {
      CHECK_OK(send_generated(3, 0, size_t{8} << 20));
      receive_generated(3, size_t{8} << 20);
      CHECK(find_mapping("banyan-payload-slots") != nullptr);
    }
    write_frame(banyan::make_frame(request));
  });
}

SCENARIO(unattached_payload_slot_is_contained) {
  check_slot_is_refused({0, 8}, /*creates_slots=*/false);
}

SCENARIO(invalid_payload_slot_is_contained) {
  check_slot_is_refused({1000, 8}, /*creates_slots=*/true);
}

SCENARIO(oversized_payload_slot_is_contained) {
  check_slot_is_refused({0, 16 << 20}, /*creates_slots=*/true);
}

SCENARIO(unread_replies_are_bounded) {
  const banyan::Bytes request = encode_frame(banyan::make_frame(rank::SynchronizeT{}));
  std::vector<uint8_t> requests;
  for (int index = 0; index < 4096; ++index) {
    requests.insert(requests.end(), request.data(), request.data() + request.size());
  }
  check_violation_is_contained([&] {
    for (int batch_count = 0; write_bytes(requests); ++batch_count) CHECK(batch_count < 1000);
  });
}

}  // namespace
