# A static wrapper that replaced `LD_PRELOAD` silently selected libpmix's client

**Found by** a tester. The program read a replaced value after a fence, which release 0.4.0 did not.

**Cause.** [The hook](../client-loader.md) restores its entry in libc's `exec` functions, which a static or Go program does not call.

| Design, from the sources of glibc and OpenPMIx | Obstacle |
|---|---|
| A component in `PMIX_MCA_mca_base_component_path` | Releases from 4.2 on add that path to their own. Release 3.2 reads the same variable and replaces its path, so Open MPI 4.1's bundled PMIx would lose its transports in exactly the processes without the hook. The keyword `SYS_DEFAULT` of 3.2 is a relative directory for the later ones. A component also runs too late to stop libpmix's `PMIx_Init` |
| `LD_PRELOAD` twice: `setenv` replaces the first, and the loader reads the last | The wrapper's own library is lost. `unsetenv`, Go and shells remove duplicates |
| A `libpmix.so.2` in `LD_LIBRARY_PATH` as well | It loses to `DT_RPATH`, silently again, and adds failed lookups to each program's start |
| End the job when a fence replaces a value that such a client has cached | It ends programs that refresh correctly, and no server sees a miss of `PMIX_OPTIONAL` |
| Refuse each such client | MPI programs behind such a wrapper are right today, and would fail |

**Fix.** When libpmix's client connects, the daemon checks whether the process could have had banyan's. If so, and a file other than Open MPI's libraries imports
PMIx functions, the job ends with status 125 and both remedies. The daemon handles the connection before the program's first fence or get.
The program does not get banyan's client, so this turns a wrong answer into a refusal. An Open MPI program that finds PMIx functions only with `dlsym` is not detected.

**Test.** The reproducer, and three tests in `test_pmix_hook.py`.

**Cost.** With libpmix's client of a supported release, the daemon reads the program's environment and mappings, and for Open MPI its libraries' symbol names. With banyan's client, none.
