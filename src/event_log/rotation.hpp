#pragma once

#include <string>

namespace banyan {

// Rotates a full event log. The events of a job remain while it or another member of its ensemble
// is unfinished, and for one more rotation.
void rotate_event_log_if_full(const std::string& path);

}  // namespace banyan
