# A copied libpmix silently kept its own client

A tester found a stale value after a fence, with a `libpmix.so.2` that was no symbolic link.

**Cause.** The audit module took the release from the name of the link's target.

**Fix.** A [preloaded hook](../client-loader.md) replaces the module. It recognizes libpmix by its soname's prefix and its symbols, and the client asks it for its release.

**Test.** The reproducer `copied_libpmix_reads_stale_value`, and `test_renamed_libpmix_in_a_run_path_gets_the_client`.

**Cost.** None.
