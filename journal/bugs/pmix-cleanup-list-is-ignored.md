# A list of files for removal was taken for one path

A tester of site practice found it. The call succeeded, and all files remained.

**Cause.** The client did not split the list.

**Fix.** It does, and registers nothing if a path is relative. With libpmix's client the call is refused, which the manual now says.

**Test.** The reproducer `pmix_cleanup_list_is_ignored`.
