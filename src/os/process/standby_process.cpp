#include "os/process/standby_process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

#include "os/io/io.hpp"
#include "os/process/child_code.hpp"

namespace banyan::os {
namespace {

using child::call_kernel;

constexpr const char* kProcessName = "banyan-standby";
// Received descriptors take the lowest free numbers, which follow this one.
constexpr int kControlDescriptor = 3;
static_assert(kControlDescriptor + StandbyProcess::kMaxLateDescriptorCount <
              StandbyProcess::kFirstFreeDescriptor);
// The child runs no signal handler and no library code.
constexpr size_t kStackSize = size_t{4} << 10;
// Reached only if the child is stopped or starved.
constexpr int kPreparationTimeoutMs = 1000;

struct StartMessage {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) int control[CMSG_SPACE(StandbyProcess::kMaxLateDescriptorCount * sizeof(int)) /
                               sizeof(int)] = {};
  static constexpr size_t kHeaderWordCount = CMSG_LEN(0) / sizeof(int);
  int* descriptors = &control[kHeaderWordCount];
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control,
                .msg_controllen = sizeof control};
};

// Returns 0 or an errno value.
int send_start_message(int socket, const std::vector<DescriptorMapping>& mappings) {
  StartMessage message;
  const size_t size = CMSG_LEN(mappings.size() * sizeof(int));
  const cmsghdr control{.cmsg_len = size, .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(message.control, &control, sizeof control);
  std::ranges::transform(mappings, message.descriptors, &DescriptorMapping::parent_descriptor);
  message.header.msg_controllen = size;
  return ::sendmsg(socket, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 ? errno : 0;
}

}  // namespace

struct StandbyProcess::ChildState {
  explicit ChildState(const ProcessOptions& first_options) : preparation(first_options) {}

  BANYAN_CHILD_CODE bool receive_descriptors() {
    const int size =
        call_kernel(SYS_recvmsg, kControlDescriptor, &message.header, MSG_CMSG_CLOEXEC);
    if (!failure.check_result(size == 0 ? -EPIPE : size, "recvmsg") ||
        !failure.check_result((message.header.msg_flags & MSG_CTRUNC) != 0 ? -EMFILE : 0,
                              "recvmsg")) {
      return false;
    }
    for (size_t index = 0; index < late_descriptor_count; ++index) {
      const int result = call_kernel(SYS_dup3, message.descriptors[index],
                                     late_descriptors[index].child_descriptor);
      if (!failure.check_result(result, "descriptor mapping")) return false;
    }
    return true;
  }

  BANYAN_CHILD_CODE static int run_child(void* argument) {
    ChildState& state = *static_cast<ChildState*>(argument);
    call_kernel(SYS_prctl, PR_SET_NAME, kProcessName);
    if (!state.preparation.prepare_child(state.failure)) return EXIT_FAILURE;
    call_kernel(SYS_fcntl, kControlDescriptor, F_SETFD, FD_CLOEXEC);
    if (state.reports_preparation) call_kernel(SYS_write, kControlDescriptor, kProcessName, 1);
    if (state.receive_descriptors()) state.execution->execute_program(state.failure);
    return EXIT_FAILURE;
  }

  alignas(16) char stack[kStackSize];
  child::Preparation preparation;
  bool reports_preparation = false;  // with one byte on the control socket
  // Written by the child.
  child::Failure failure;
  StartMessage message;
  // Written by the parent before it sends the message.
  ProcessOptions options;
  std::optional<child::Execution> execution_storage;
  const child::Execution* execution = nullptr;
  const DescriptorMapping* late_descriptors = nullptr;
  size_t late_descriptor_count = 0;
};

bool StandbyProcess::is_supported() { return child::kPreservesErrno; }

StandbyProcess::StandbyProcess(std::vector<DescriptorMapping> descriptors, DescriptorSlots* slots) {
  auto [parent_socket, child_socket] = create_socket_pair();
  control_socket_ = std::move(parent_socket);
  descriptors.push_back({child_socket.get(), kControlDescriptor});
  if (slots == nullptr) {
    clone_child(std::move(descriptors), /*shares_descriptors=*/false);
    return;
  }
  slots->run_with_slots(descriptors, [&] {
    clone_child(descriptors, /*shares_descriptors=*/true);
    wait_for_preparation();
  });
}

void StandbyProcess::clone_child(std::vector<DescriptorMapping> descriptors,
                                 bool shares_descriptors) {
  state_ = std::make_unique<ChildState>(
      ProcessOptions{.descriptors = std::move(descriptors), .parent_death_signal = SIGKILL});
  state_->reports_preparation = shares_descriptors;
  process_ = child::clone_process(&ChildState::run_child, state_.get(), state_->stack,
                                  shares_descriptors ? CLONE_FILES : 0, kProcessName);
  // signal_group would miss a child that creates its group during that call.
  ::setpgid(get_pid(), get_pid());
}

void StandbyProcess::wait_for_preparation() {
  std::array<pollfd, 2> requests{
      {{control_socket_.get(), POLLIN}, {process_->get_pidfd(), POLLIN}}};
  TEMP_FAILURE_RETRY(::poll(requests.data(), requests.size(), kPreparationTimeoutMs));
  char byte = 0;
  if (::recv(control_socket_.get(), &byte, 1, MSG_DONTWAIT) == 1) return;
  kill_child();
  process_->wait_for_exit();
  throw std::system_error(ECHILD, std::generic_category(), "a standby process did not start");
}

StandbyProcess::~StandbyProcess() {
  if (!process_) return;
  kill_child();
  process_->wait_for_exit();
}

void StandbyProcess::start_program(ProcessOptions options) {
  state_->options = std::move(options);
  const std::vector<DescriptorMapping>& mappings = state_->options.descriptors;
  state_->execution = &state_->execution_storage.emplace(state_->options);
  state_->late_descriptors = mappings.data();
  state_->late_descriptor_count = mappings.size();
  send_error_number_ = mappings.size() > kMaxLateDescriptorCount
                           ? EMFILE
                           : send_start_message(control_socket_.get(), mappings);
  if (send_error_number_ != 0) kill_child();
}

std::optional<Process> StandbyProcess::poll_execution() {
  const std::string& executable = state_->options.executable;
  if (send_error_number_ != 0) {
    child::Failure{"sendmsg", send_error_number_}.throw_error(executable);
  }
  // The result is ECONNRESET if the child was killed before it read the message.
  char byte = 0;
  const ssize_t result = ::recv(control_socket_.get(), &byte, 1, MSG_DONTWAIT);
  if (result < 0 && errno == EAGAIN) return std::nullopt;
  if (state_->failure.step != nullptr) state_->failure.throw_error(executable);
  if (result < 0) child::Failure{"its process was killed", errno}.throw_error(executable);
  return std::exchange(process_, std::nullopt);
}

Process StandbyProcess::wait_for_execution() {
  while (true) {
    if (auto process = poll_execution()) return std::move(*process);
    wait_until_readable(control_socket_.get(), std::chrono::hours(1));
  }
}

}  // namespace banyan::os
