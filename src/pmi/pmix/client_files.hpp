// The files of banyan's own PMIx client, relative to PREFIX/lib/banyan.
#pragma once

namespace banyan::pmi {

inline constexpr const char* kClientLibrarySuffix = "/libpmix-client.so";
inline constexpr const char* kAuditModuleSuffix = "/audit/module.so";
// The loader expands $PLATFORM, so that a 32-bit program finds a module that it can load.
inline constexpr const char* kAuditEntrySuffix = "/audit/$PLATFORM/module.so";
// What the client names as its dependency. The audit module replaces it by the program's libpmix.
inline constexpr const char* kOriginalLibraryName = "libpmix-original.so";

}  // namespace banyan::pmi
