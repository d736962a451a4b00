# The hook called a dlopen wrapper before its constructor

A tester found that a program linked with libpmix crashed before `main` under a preloaded tool.

**Cause.** The client is installed in libpmix's `_init`, which precedes the constructors of preloaded libraries, and it called the first `dlopen` of the search order.

**Fix.** The installation calls libc's own `dlopen`, `dlerror`, `dl_iterate_phdr` and `getauxval`.

**Test.** The reproducer `hook_calls_uninitialized_dlopen_wrapper`.

**Cost.** Such a tool does not see the client's load.
