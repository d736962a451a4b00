// Presents the roots of a resident tree as the one local socket that a Launcher expects.
//
// The relay is a process in a session of its own, so it follows the root while the launcher is
// stopped. It exits when the launcher closes the socket or is killed.
#pragma once

#include "cli/launch/root_process.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

// The relay takes over the connection of `tree`, which the caller must not use again. The caller
// must have blocked all signals.
// With holds_jobs, it sends SubmissionAccepted, and submits no job before ReleaseJobs.
ForkedRoot fork_root_relay(TreeClient& tree, const wire::SubmitOptionsT& options, bool holds_jobs);

}  // namespace banyan::cli
