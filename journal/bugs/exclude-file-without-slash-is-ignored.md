# --exclude FILE excluded nothing if the name had no slash

A tester found it. Ranks ran on the listed hosts, with status 0.

**Cause.** The value counted as a host, and unknown hosts are allowed there.

**Fix.** A single name that is a regular file and none of the job's hosts is a usage error. Reading the file was rejected, because
a log can have its host's name.

**Test.** The reproducer `exclude_file_without_slash_is_ignored`.

**Cost.** Such a command needs `./FILE`.
