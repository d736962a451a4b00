# A name with a space found another service's port

A tester of the connectors found it. With MPICH 5, `member 2` found `member 1`.

**Cause.** The parser ended the name at its first space.

**Fix.** The name extends to the last `port=` of a publication, and otherwise to the end of the line.

**Test.** The reproducer `name_with_space_finds_other_port`, and `ServiceNameKeepsItsSpaces`.
