// Lets a process and its children have different sessions, and so different autogroups.
//
// A child inherits both from the caller of clone, and a process can call setsid only once. So a
// proxy process stays in the original session, and calls clone with CLONE_PARENT. It shares this
// process's memory and descriptors, and ends with it.
#pragma once

#include <optional>
#include <span>

#include "os/process/process.hpp"

namespace banyan::os {

// Starts the proxy and then calls setsid, both on a new thread. Returns false if that thread cannot
// be created, and may only then be called again. See ProcessOptions::keeps_original_session.
bool leave_original_session();

// As child::clone_process with CLONE_FILES and CLONE_VFORK. Returns nullopt if no proxy runs.
std::optional<Process> clone_through_proxy(int (*function)(void*), void* argument,
                                           std::span<char> stack, const std::string& executable);

}  // namespace banyan::os
