# A fork server for child jobs

[fork-server.patch](fork-server.patch) adds `bench/fork_server.c`, a prototype that loads a program once per node and forks its ranks before `main`. It gains nothing that can be told from noise
([measurements](../child-jobs.md#a-second-design-fork-instead-of-exec)). With the two files that its first comment builds, and `tests/system/programs/mpi/spawn.c`:

    FORK_PROGRAM=$PWD/spawn FORK_SERVER=$PWD/server.so banyan run -n 1 bash -c "exec -a $PWD/stub ./spawn time 64"

It would also be unsafe. A library's constructor sees the first rank's variables, threads that it starts are lost, and all ranks share one address layout and any random seed.
The daemon's signals and limits reach only the stub.
