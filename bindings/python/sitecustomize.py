"""Completes the short writes of an unbuffered sys.stdout and sys.stderr.

banyan sets PYTHONUNBUFFERED for its ranks. Each text stream then writes to a raw file and ignores
its result, so a signal during a blocked write would drop the rest of the text. The preloaded hook
runs this code, and an interpreter without the hook imports it through PYTHONPATH. That may be any
release, so it keeps to the syntax of Python 2.
"""

import io
import sys


def complete_short_writes(stream):  # type: (object) -> None
    raw_file = getattr(stream, "buffer", None)
    if not isinstance(raw_file, io.FileIO) or "write" in vars(raw_file):
        return
    write_part = raw_file.write
    make_view = memoryview  # the builtins can be gone when the interpreter exits

    def write_fully(data):  # type: (bytes) -> int | None
        size = write_part(data)
        view = make_view(data)
        # The result is None if a non-blocking file is full.
        while size is not None and size < view.nbytes:
            part_size = write_part(view.cast("B")[size:])
            if not part_size:
                break
            size += part_size
        return size

    vars(raw_file)["write"] = write_fully


def import_hidden_module():  # type: () -> None
    """Imports the module of the same name that this one hides, if there is one."""
    directory = __file__.rpartition("/")[0]
    sys.path[:] = [entry for entry in sys.path if entry != directory]
    own_module = sys.modules.pop(__name__)
    try:
        __import__(__name__)
    except ImportError as error:
        if getattr(error, "name", __name__) != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, own_module)


complete_short_writes(sys.stdout)
complete_short_writes(sys.stderr)
if __name__ == "sitecustomize":
    import_hidden_module()
