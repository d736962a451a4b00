#pragma once

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "os/io/file_descriptor.hpp"

namespace banyan::client {

// The descriptor of banyan_get_event_fd: an epoll instance over the event socket, for events that
// the library has not read, and an eventfd, for those that it has read and still holds.
class EventDescriptor {
 public:
  // Returns the descriptor, or -1 if it cannot be created.
  int open_descriptor(int event_socket) {
    if (epoll_) return epoll_.get();
    flag_.reset(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{.events = EPOLLIN};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, flag_.get(), &event) != 0 ||
        epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, event_socket, &event) != 0) {
      epoll_.reset();
    }
    return epoll_.get();
  }

  bool is_open() const { return static_cast<bool>(epoll_); }

  void set_has_events(bool has_events) {
    if (!is_open() || std::exchange(has_events_, has_events) == has_events) return;
    eventfd_t count = 1;
    if (has_events) {
      eventfd_write(flag_.get(), count);
    } else {
      eventfd_read(flag_.get(), &count);
    }
  }

  // Queued sends need a call when the send window opens, which the session socket reports.
  void set_socket_watched(int session_socket, bool is_watched) {
    if (!is_open() || std::exchange(is_socket_watched_, is_watched) == is_watched) return;
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epoll_.get(), is_watched ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, session_socket, &event);
  }

 private:
  os::FileDescriptor epoll_;
  os::FileDescriptor flag_;
  bool has_events_ = false;
  bool is_socket_watched_ = false;
};

}  // namespace banyan::client
