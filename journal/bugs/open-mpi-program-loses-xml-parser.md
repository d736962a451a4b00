# A program's hwloc lacked its XML parser after MPI_Init

A known issue of 0.4.0: hwloc rejected an XML file with CRLF line ends.

**Cause.** banyan skipped the plugin `xml_libxml`, and hwloc loads its plugins once per process.

**Fix.** hwloc gets a proxy, which loads the plugin at the first use of XML. Loading it always had [cost a fifth](../open-mpi-start.md) of `MPI_Init`, together with the `gl` plugin.

**Test.** The reproducer `open_mpi_program_loses_xml_parser`.

**Cost.** The proxy knows the seven callbacks of hwloc 2.3 to 2.12. Other major releases load all plugins.
