# Helpers after an upgrade in place

A package upgrade replaced `banyan-pmix` under a running tree, and every queued Open MPI job failed. Daemons of resident trees and ensembles now open their helpers and
`lib/banyan` at their start. Once one of those files is replaced, they use a temporary tree of symbolic links to `/proc/PID/fd`.

Plain `/proc` paths were rejected because libraries find their siblings by name, and copies because `/dev/shm` and `/tmp` are often mounted `noexec`.

**Cost.** One descriptor per file, and one `open` per file when a job needs a helper.
