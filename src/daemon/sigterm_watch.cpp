#include "daemon/sigterm_watch.hpp"

#include <sys/signalfd.h>
#include <unistd.h>

#include "os/process/scheduler_signals.hpp"

namespace banyan {

SigtermWatch::SigtermWatch(asio::io_context& context, std::function<void()> on_signal)
    : descriptor_(context), on_signal_(std::move(on_signal)) {
  if (!os::is_in_slurm_job()) return;
  descriptor_.assign(os::open_sigterm_descriptor().release());
  wait_for_signal();
}

void SigtermWatch::wait_for_signal() {
  descriptor_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (error) return;
    signalfd_siginfo info{};
    const bool has_signal = ::read(descriptor_.native_handle(), &info, sizeof(info)) > 0;
    wait_for_signal();
    if (has_signal) on_signal_();
  });
}

}  // namespace banyan
