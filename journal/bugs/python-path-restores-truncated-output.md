# A wrapper's `PYTHONPATH` brought Python's truncated writes back

**Found by** a tester, after [the first fix](signal-truncates-python-output.md).

**Cause.** The code that completes short writes reached the interpreter only through `PYTHONPATH`, while `PYTHONUNBUFFERED` survived the wrapper.

| Option | Obstacle |
|---|---|
| The module makes the streams unbuffered, in place of the variable | Behind such a wrapper a killed rank loses its last lines |
| The [preloaded hook](../client-loader.md) completes `write` itself | Python's signal handlers would wait for a stalled reader, and their exceptions have no way out of that call |
| The hook restores `PYTHONPATH` | Programs see another value than their caller has set, and `-S` and `-I` ignore it |
| An audit hook of Python | It cannot be removed, and every `id()` would call it |
| The hook schedules the same code with `Py_AddPendingCall`, from the `isatty` call with which CPython creates `sys.stderr` | Chosen |

**Fix.** That works with any options and variables, also with the user's own `-u`. Ranks keep the `PYTHONPATH` entry for interpreters that the hook does not reach: `--pmix-client system`,
jobs without MPI variables, containers, Python 3.6, and a libpython that is loaded with `dlopen`. Only those still depend on the variable.

The first version stopped Python 3.7, which does not add `__builtins__` to a new namespace. The hook now adds it, and discards any exception.

**Test.** The reproducer, and `test_hook_or_path_completes_a_write`. By hand: Python 3.7 to 3.13, each with another `PYTHONPATH`, with `-S` and with `-Eu`.

**Cost.** 0.6 ms of an interpreter's 20 ms start. Each `isatty` searches the libraries up to libc.
