// How a rank's programs find banyan's own PMIx client. The paths are relative to PREFIX/lib/banyan.
#pragma once

namespace banyan::pmi {

// The abstract name of the daemon's socket. Empty: the job does not use this client.
inline constexpr const char* kClientSocketVariable = "BANYAN_PMIX_SOCKET";

inline constexpr const char* kClientLibrarySuffix = "/libpmix-client.so";
// The client's function `void (const link_map* libpmix)`, which the hook calls.
inline constexpr const char* kClientInstallerName = "banyan_install_pmix_client";

inline constexpr const char* kHookDirectorySuffix = "/preload/";
inline constexpr const char* kHookLibrarySuffix = "/preload/pmix-hook.so";
// The hook's entry in LD_PRELOAD.
// - The loader expands $PLATFORM, so that a 32-bit program finds a library that it can load.
// - ASan's shared runtime aborts unless the path of the first library contains "libasan.so", and
//   its static runtime aborts if that of a mapped file does. The hook forwards the calls that it
//   intercepts, so it may precede the runtime.
inline constexpr const char* kHookEntrySuffix =
    "/preload/before-libasan.so/../$PLATFORM/pmix-hook.so";
// That entry as a running program sees it, because make and eval would expand $PLATFORM. It has the
// same length.
inline constexpr const char* kVisibleEntrySuffix =
    "/preload/before-libasan.so/../native-64/pmix-hook.so";

}  // namespace banyan::pmi
