// Plugins that every rank of Open MPI would load in MPI_Init without a use for them.
#pragma once

namespace banyan::pmi {

// Replaces dlopen within the loaded libraries of Open MPI and hwloc.
//
//   mtl/psm, mtl/psm2   Their libraries' constructors sleep 100 ms each. On a machine without their
//                       devices, Open MPI gets components that decline as those would.
//   hwloc_gl            Loads X11, and finds only displays of NVIDIA's driver. Skipped without it.
//   hwloc_xml_libxml    Loads ICU. hwloc gets a proxy, which loads it for the first use of XML.
void skip_unusable_plugins();

}  // namespace banyan::pmi
