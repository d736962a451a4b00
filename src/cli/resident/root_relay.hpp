// Presents the roots of a resident tree as the one local socket that a Launcher expects.
//
// The relay is a process in a session of its own, so it follows the root while the launcher is
// stopped. It exits when the launcher closes the socket or is killed.
#pragma once

#include "cli/launch/root_process.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/stdio/output_files.hpp"

namespace banyan::cli {

// The relay takes over the connection of `tree`, which the caller must not use again. The caller
// must have blocked all signals.
// The relay reopens and truncates output_files when the first job is about to start, because the
// launcher may be stopped. If a path names another file by then, the launcher gets OutputTruncated,
// whose payload is the argument of OutputFiles::adopt_files.
ForkedRoot fork_root_relay(TreeClient& tree, const wire::SubmitOptionsT& options,
                           const OutputFiles& output_files);

}  // namespace banyan::cli
