// The node's hardware topology for banyan's own PMIx client, so that no rank discovers it itself.
//
//   banyan-hwloc SHARED_PATH XML_PATH CPU_LIST...
//
// writes both files and prints "ADDRESS SIZE" of the shared one, and then each list's locality.
#pragma once

namespace banyan::pmi {

// In the job's session directory.
inline constexpr const char* kSharedTopologySuffix = "/topology.shared";
inline constexpr const char* kXmlTopologySuffix = "/topology.xml";

}  // namespace banyan::pmi
