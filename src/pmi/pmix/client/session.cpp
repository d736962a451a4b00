#include "pmi/pmix/client/session.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/un.h>

#include <charconv>
#include <csignal>

#include "os/io/descriptor_passing.hpp"
#include "os/process/user_id.hpp"
#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi {
namespace {

// It stays mapped for the process's later sessions, and for the results of running callbacks.
MappedStore store;
bool is_store_mapped = false;

os::FileDescriptor connect_socket(std::string_view abstract_name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t name_size = abstract_name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  os::FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (TEMP_FAILURE_RETRY(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                                   offsetof(sockaddr_un, sun_path) + 1 + name_size)) != 0) {
    return {};
  }
  // The variable may have outlived its job, and any user can take a free abstract name.
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      !os::is_own_user(peer)) {
    return {};
  }
  return socket;
}

}  // namespace

std::shared_ptr<Session> Session::connect_to_daemon(std::string failure) {
  // NOLINTBEGIN(concurrency-mt-unsafe): libpmix reads its variables likewise
  const char* socket_name = std::getenv(kClientSocketVariable);
  const char* job_name = std::getenv("PMIX_NAMESPACE");
  const char* rank_text = std::getenv("PMIX_RANK");
  // NOLINTEND(concurrency-mt-unsafe)
  Rank rank = 0;
  if (socket_name == nullptr || *socket_name == '\0' || job_name == nullptr ||
      rank_text == nullptr ||
      std::from_chars(rank_text, rank_text + std::strlen(rank_text), rank).ec != std::errc()) {
    return nullptr;
  }
  os::FileDescriptor socket = connect_socket(socket_name);
  if (!socket) return nullptr;
  auto session = std::make_shared<Session>(std::move(socket), rank);
  session->send_frame(make_frame(wire::pmi::ConnectClientT{.version = BANYAN_VERSION,
                                                           .job_name = job_name,
                                                           .rank = rank,
                                                           .failure = std::move(failure)}));
  return session->receive_job() ? session : nullptr;
}

Session::Session(os::FileDescriptor socket, Rank rank) : socket_(std::move(socket)) {
  program_->rank = rank;
}

bool Session::receive_job() {
  pollfd readable{.fd = socket_.get(), .events = POLLIN};
  TEMP_FAILURE_RETRY(::poll(&readable, 1, -1));
  os::FileDescriptor store_file = os::receive_descriptor(socket_.get());
  if (!store_file) return false;
  if (!is_store_mapped) {
    if (!store.open_file(store_file.get(), kAnyOwner)) return false;
    store_file.release();
    is_store_mapped = true;
  }
  Lock lock = acquire_lock();
  wait_until(lock, [this] { return service_.has_value(); });
  return service_.has_value();
}

// The daemon reads whatever it has yet to write, so this cannot deadlock.
void Session::send_frame(const Frame& frame) {
  const Bytes bytes = encode_frame(frame);
  for (ByteSpan rest = bytes.get_span(); !rest.empty();) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL));
    if (size < 0) return;  // the next read reports it
    rest = rest.subspan(size);
  }
}

bool Session::read_frames(Lock& lock, int timeout_ms) {
  has_reading_thread_ = true;
  std::array descriptors{pollfd{.fd = socket_.get(), .events = POLLIN},
                         pollfd{.fd = wakeup_event_.get(), .events = POLLIN}};
  const std::span<uint8_t> space = reader_.prepare_space();
  lock.unlock();
  // A cancellation would leave has_reading_thread_ set.
  int cancellation_state = 0;
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancellation_state);
  ::poll(descriptors.data(), descriptors.size(), timeout_ms);
  eventfd_t count = 0;
  if (descriptors[1].revents != 0) ::eventfd_read(descriptors[1].fd, &count);
  const ssize_t size = ::recv(socket_.get(), space.data(), space.size(), MSG_DONTWAIT);
  const bool is_closed = size == 0 || (size < 0 && errno != EAGAIN);
  ::pthread_setcancelstate(cancellation_state, nullptr);
  lock.lock();
  has_reading_thread_ = false;
  if (size > 0) reader_.commit_bytes(size);
  while (const auto frame = reader_.take_frame()) handle_frame(*frame);
  if (is_closed || reader_.has_oversized_frame()) {
    is_connected_ = false;
    if (service_) service_->fail_requests();
    if (!topology_completions_.empty()) set_topology({});
  }
  state_changed_.notify_all();
  return size > 0;
}

void Session::handle_frame(const Frame& frame) {
  if (!service_) {
    if (auto job = unpack_header<wire::pmi::JobDescriptionT>(frame)) {
      service_.emplace(std::move(*job), store,
                       [this](const Frame& request) { send_frame(request); });
      local_contacts_.emplace(*service_);
    }
  } else if (auto topology = unpack_header<wire::pmi::NodeTopologyT>(frame)) {
    set_topology(std::move(*topology));
  } else if (!service_->handle_frame(frame)) {
    handlers_.handle_frame(frame);
  }
}

void Session::request_topology(std::function<void()> completion) {
  topology_completions_.push_back(std::move(completion));
  if (!is_connected_) {
    set_topology({});
  } else if (topology_completions_.size() == 1) {
    send_frame(make_frame(wire::pmi::GetTopologyT{}));
  }
}

void Session::set_topology(wire::pmi::NodeTopologyT topology) {
  service_->get_keys().set_localities(std::move(topology.localities));
  topology_ = std::move(topology);
  for (const auto& completion : std::exchange(topology_completions_, {})) completion();
}

void Session::poll_daemon(Lock& lock) {
  while (is_connected_ && !has_reading_thread_ && read_frames(lock, 0)) continue;
}

void Session::wait_until(Lock& lock, const std::function<bool()>& is_done) {
  while (is_connected_ && !is_done()) {
    if (has_reading_thread_) {
      state_changed_.wait(lock);
    } else {
      read_frames(lock, -1);
    }
  }
}

void Session::post_task(std::function<void()> task) {
  if (is_finalizing_) return;
  tasks_.push_back(std::move(task));
  if (has_reading_thread_) ::eventfd_write(wakeup_event_.get(), 1);
  state_changed_.notify_all();
}

// The program's signals are for its own threads.
bool Session::start_thread() {
  if (thread_) return true;
  wakeup_event_.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup_event_ || is_finalizing_) return false;
  using Owner = std::shared_ptr<Session>;
  const auto run_thread = [](void* argument) -> void* {
    (*std::unique_ptr<Owner>(static_cast<Owner*>(argument)))->run_tasks();
    return nullptr;
  };
  auto* owner = new Owner(shared_from_this());
  sigset_t all_signals;
  sigset_t old_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  if (::pthread_create(&thread_.emplace(), nullptr, run_thread, owner) != 0) {
    thread_.reset();
    delete owner;
  }
  ::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  return thread_.has_value();
}

void Session::run_tasks() {
  Lock lock = acquire_lock();
  while (true) {
    const auto has_work = [this] { return !tasks_.empty() || is_finalizing_; };
    wait_until(lock, has_work);
    state_changed_.wait(lock, has_work);  // the connection may be closed
    if (tasks_.empty()) return;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

void Session::finish_callback() {
  Lock lock = acquire_lock();
  --pending_callback_count_;
  lock.unlock();
  callback_finished_.notify_all();
}

bool Session::wait_for_callback(std::chrono::nanoseconds min_duration,
                                std::chrono::nanoseconds max_duration) {
  Lock lock = acquire_lock();
  if (pending_callback_count_ == 0) return false;
  const std::chrono::nanoseconds age = std::chrono::steady_clock::now() - last_start_time_;
  callback_finished_.wait_for(lock, std::max(min_duration, std::min(3 * age, max_duration)));
  return true;
}

pmix_status_t Session::end_job(const Frame& request) {
  Lock lock = acquire_lock();
  send_frame(request);
  wait_until(lock, [] { return false; });
  return PMIX_ERR_UNREACH;
}

void Session::finalize_session() {
  Lock lock = acquire_lock();
  is_finalizing_ = true;
  state_changed_.notify_all();
  if (thread_) {
    const pthread_t thread = *thread_;
    ::eventfd_write(wakeup_event_.get(), 1);
    lock.unlock();
    // A callback may be the caller.
    if (::pthread_join(thread, nullptr) == EDEADLK) ::pthread_detach(thread);
    lock.lock();
    tasks_.clear();
  }
  send_frame(make_frame(wire::pmi::FinalizeClientT{}));
  wait_until(lock, [] { return false; });
}

}  // namespace banyan::pmi
