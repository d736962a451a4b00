# Open: a static wrapper that replaces LD_PRELOAD drops banyan's PMIx client

**Found by** the developer of [the preloaded hook](../client-loader.md), as a cost of it. The audit module had its own variable.

**Cause.** The hook restores its entry in the `exec` and `posix_spawn` functions of libc. A static program and a Go program do not call those. A libpmix that `dlmopen` loads does not see the hook either.

**Tried.** `LD_PRELOAD` twice in the environment: `setenv` replaces the first, and the loader reads the last. The hook's entry survives, but the wrapper's library is then not loaded, which is worse.

**Not built.** A second trigger through `LD_LIBRARY_PATH` would cover programs without `DT_RPATH`, but would also precede a `DT_RUNPATH` and so change which libpmix is loaded. The crashes of the audit module were worse, so the hook stays.

**Test.** `static_wrapper_drops_pmix_client`, expected to fail.
