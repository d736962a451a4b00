# A shared file pointer over two jobs crashes Open MPI (open)

A tester of the connectors found it. `MPI_File_write_shared` over a parent and its child on one node gets SIGBUS, as under Open MPI 5's `mpirun`.

**Cause.** `sharedfp/sm` assumes that the ranks of a node have one session directory. Each job has its own, so the child maps an empty file.

| Option | Why it was not built |
|---|---|
| Hide the other job's `PMIX_LOCAL_PEERS`, as libpmix's client does | `MPI_Comm_split_type` would separate the jobs, and shared windows over a parent and its workers need that locality |
| One `PMIX_NSDIR` for the jobs of a node | Other components create files with fixed names there, and a killed job's files would outlive it |
| `OMPI_MCA_sharedfp=^sm` by default | All ranks must select alike, so every job would lose the component |
| Redirect that `open` in banyan's client | It needs a directory that both jobs know and that is removed with them. This is the next thing to try |

**Test.** The reproducer `shared_file_pointer_crashes_child`, an expected failure.
