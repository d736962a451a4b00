// Descriptor plumbing. Every descriptor is created blocking and close-on-exec.
#pragma once

#include <sys/socket.h>

#include <chrono>
#include <functional>
#include <string>
#include <utility>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

// Both throw std::system_error.
Pipe create_pipe();
std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type = SOCK_STREAM);

// Throws std::system_error.
ino_t get_inode_number(int descriptor);

bool is_regular_file(int descriptor);
bool is_same_regular_file(int descriptor, int other_descriptor);

// Makes the kernel send signal_number to the descriptor's owner (F_SETOWN) when the peer writes to
// it or closes it. Throws std::system_error.
void set_activity_signal(int descriptor, int signal_number);

// Returns whether `descriptor` became readable, or reached end of file, within `timeout`.
bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout);

// Called for each second in which a non-blocking descriptor accepts no data. Returns whether to
// abandon the write.
using StallHandler = std::function<bool()>;

// Blocks, also if the descriptor is non-blocking. Returns 0, EAGAIN if on_stall has abandoned the
// write, or another errno value.
int write_fully(int descriptor, std::string_view text, const StallHandler& on_stall = {});

// Returns 0, or the errno value of a failed write that the file system reports only at a close, as
// NFS does. Blocks while the data is written back. The descriptor stays open.
int flush_file(int descriptor);
// False only if flush_file is known to report nothing: for a pipe, a device or a local file system.
bool may_defer_write_errors(int descriptor);

// Reads until end of file or an error.
std::string read_to_end(int descriptor, size_t expected_size_bytes = 0);

// Throws std::runtime_error with the cause if `path` is not a readable regular file, is accessible
// to group or others, or is longer than max_size_bytes.
std::string read_private_file(const std::string& path, size_t max_size_bytes);

// Returns an empty string if `path` cannot be read, as when its process has exited.
std::string read_proc_file(const std::string& path);

}  // namespace banyan::os
