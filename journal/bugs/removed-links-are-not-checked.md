# A cleanup of /dev/shm broke an upgraded tree

A tester found that later Open MPI jobs failed, and that another user could then provide the daemon's files.

**Cause.** The daemon created its links once, and trusted their path.

**Fix.** It reaches them through a descriptor, checks them for each job, and creates them again under a new name. The path that running ranks have is then valid again.

**Test.** The reproducer `removed_links_are_not_checked`.

**Cost.** One `access` call per file and job, after an upgrade in place.
