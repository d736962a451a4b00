// The node's hardware topology for MPI libraries, so that no rank discovers it itself.
//
//   banyan-hwloc SHARED_PATH XML_PATH CPU_LIST...
//
// writes both files for PMIx, and prints "ADDRESS SIZE" of the shared one, and then each list's
// locality.
//
//   banyan-hwloc COMPLETE_XML_PATH
//
// writes the file with all I/O devices, as MPICH discovers them, and then prints its path.
#pragma once

namespace banyan::pmi {

// In the job's session directory.
inline constexpr const char* kSharedTopologySuffix = "/topology.shared";
inline constexpr const char* kXmlTopologySuffix = "/topology.xml";
inline constexpr const char* kCompleteXmlTopologySuffix = "/complete-topology.xml";

}  // namespace banyan::pmi
