#include "daemon/root/queue_writer.hpp"

#include <asio/post.hpp>
#include <csignal>
#include <thread>

namespace banyan {

void QueueWriter::write_update(QueueUpdate update, ResultHandler on_result) {
  try {
    if (!has_thread_) std::thread([this] { serve_requests(); }).detach();
    has_thread_ = true;
  } catch (const std::system_error& error) {
    asio::post(context_,
               std::bind_front(std::move(on_result), QueueWriteResult{.failure = error.what()}));
    return;
  }
  const std::lock_guard lock(mutex_);
  request_ = {std::move(update), std::move(on_result)};
  condition_.notify_one();
}

void QueueWriter::serve_requests() {
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return request_.has_value(); });
    const Request request = std::exchange(request_, std::nullopt).value_or(Request{});
    lock.unlock();
    QueueWriteResult result;
    try {
      result = files_.write_update(get_tree_file_path(log_directory_.resolve_log_path()),
                                   request.update);
    } catch (const std::exception& error) {
      result.failure = error.what();
    }
    asio::post(context_, std::bind_front(request.on_result, std::move(result)));
  }
}

}  // namespace banyan
