"""Spawns a shell script through PMI-1, and exits with 0 if the child job has started.

usage: pmi1_spawn.py [KEY=VALUE...] RANK_COUNT SCRIPT

The pairs are info keys, except that `execname` replaces the shell.
"""

import os
import socket
import sys

*pairs, rank_count, script = sys.argv[1:]
info = dict(pair.split("=", 1) for pair in pairs)
stream = socket.socket(fileno=int(os.environ["PMI_FD"])).makefile("rw")


def call_server(*lines: str) -> bool:
    stream.write("".join(line + "\n" for line in lines))
    stream.flush()
    return "rc=0" in stream.readline().split()


assert call_server("cmd=init pmi_version=1 pmi_subversion=1")
block = ["mcmd=spawn", f"nprocs={rank_count}", f"execname={info.pop('execname', 'sh')}"]
block += ["totspawns=1", "argcnt=2", "arg1=-c", f"arg2={script}", f"info_num={len(info)}"]
for index, (key, value) in enumerate(info.items()):
    block += [f"info_key_{index}={key}", f"info_val_{index}={value}"]
has_started = call_server(*block, "endcmd")
assert call_server("cmd=finalize")
sys.exit(0 if has_started else 1)
