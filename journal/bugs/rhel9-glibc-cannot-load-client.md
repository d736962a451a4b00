# Open MPI did not start with the glibc of RHEL 9

A tester found it with the real glibc 2.34, which has version 2 of the audit interface.

**Cause.** The static libgcc of the client imported `_dl_find_object` of glibc 2.35, and the loader needed the client.

**Fix.** The client defines that function. A [preloaded hook](../client-loader.md) replaces the module. If a still older glibc cannot load the client, the program keeps libpmix's.

**Test.** The reproducer `rhel9_glibc_cannot_load_client`, which now also requires that no `banyan-pmix` runs.

**Cost.** The client's own unwinder finds no frames, so its failed allocation ends the process.
