#include "daemon/root/queue_writer.hpp"

#include <asio/post.hpp>
#include <csignal>
#include <thread>

namespace banyan {
namespace {

constexpr std::chrono::seconds kOwnerCheckInterval{2};

}  // namespace

QueueWriter::QueueWriter(asio::io_context& context, EventLogDirectory& log_directory,
                         QueueOwner owner, uint32_t term, std::function<void()> on_superseded)
    : context_(context),
      log_directory_(log_directory),
      owner_(owner),
      on_superseded_(std::move(on_superseded)),
      files_(owner, term) {}

void QueueWriter::write_update(QueueUpdate update, std::function<void(bool)> on_written) {
  try {
    if (!has_thread_) std::thread([this] { serve_requests(); }).detach();
    has_thread_ = true;
  } catch (const std::system_error&) {
    asio::post(context_, std::bind_front(std::move(on_written), false));
    return;
  }
  const std::lock_guard lock(mutex_);
  request_ = {std::move(update), std::move(on_written)};
  condition_.notify_one();
}

void QueueWriter::serve_requests() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, kOwnerCheckInterval, [this] { return request_.has_value(); });
    const std::optional<Request> request = std::exchange(request_, std::nullopt);
    lock.unlock();
    bool is_written = true;
    try {
      const QueueDirectory directory(get_tree_file_path(log_directory_.resolve_log_path()));
      if (directory.is_superseded(owner_)) break;
      if (request) files_.write_update(directory, request->update);
    } catch (const std::exception&) {
      is_written = false;
    }
    if (request) asio::post(context_, std::bind_front(request->on_written, is_written));
  }
  asio::post(context_, on_superseded_);
}

}  // namespace banyan
