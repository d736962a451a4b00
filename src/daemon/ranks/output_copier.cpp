#include "daemon/ranks/output_copier.hpp"

#include <poll.h>

#include <array>
#include <asio/read.hpp>
#include <thread>

#include "os/io/io.hpp"

namespace banyan {
namespace {

constexpr size_t kReadSize = 4096;  // the most that a terminal returns
// More than a terminal holds.
constexpr size_t kMaxFinalSize = size_t{1} << 20;

int copy_data(int terminal, int file, int socket) {
  std::array<char, kReadSize> buffer;
  for (size_t final_size = 0; final_size < kMaxFinalSize;) {
    std::array<pollfd, 2> events{{{terminal, POLLIN}, {socket, POLLIN}}};
    if (::poll(events.data(), events.size(), -1) < 0) continue;
    if (events[0].revents == 0) break;
    const ssize_t size = TEMP_FAILURE_RETRY(::read(terminal, buffer.data(), buffer.size()));
    if (size <= 0) break;
    const int error_number = os::write_fully(file, {buffer.data(), static_cast<size_t>(size)});
    if (error_number != 0) return error_number;
    if (events[1].revents != 0) final_size += size;
  }
  return 0;
}

void run_copier(os::FileDescriptor terminal, os::FileDescriptor file,
                const os::FileDescriptor& socket) {
  int error_number = copy_data(terminal.get(), file.get(), socket.get());
  terminal.reset();
  if (::close(file.release()) != 0 && error_number == 0) error_number = errno;
  ::send(socket.get(), &error_number, sizeof error_number, MSG_NOSIGNAL);
}

}  // namespace

OutputCopier::OutputCopier(asio::io_context& io_context, os::FileDescriptor terminal,
                           os::FileDescriptor file, std::function<void(int)> on_finished)
    : socket_(io_context) {
  auto [own_end, thread_end] = os::create_socket_pair();
  socket_.assign({}, own_end.release());
  std::thread(run_copier, std::move(terminal), std::move(file), std::move(thread_end)).detach();
  const auto error_number = std::make_shared<int>();
  asio::async_read(
      socket_, asio::buffer(error_number.get(), sizeof(int)),
      [error_number, on_finished = std::move(on_finished)](const std::error_code& error, size_t) {
        if (!error) on_finished(*error_number);
      });
}

void OutputCopier::close_after_buffered_data() { ::shutdown(socket_.native_handle(), SHUT_WR); }

}  // namespace banyan
