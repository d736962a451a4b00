#pragma once

namespace banyan {

// The exit status of a command whose job or request may still take effect, or be undone. Unlike
// after kLaunchFailureStatus, a script must not submit the job again.
inline constexpr int kUnknownOutcomeStatus = 123;

}  // namespace banyan
