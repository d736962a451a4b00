# Backups took the port of a successor root

A tester found it. With two streaming jobs, a frozen root ended the tree.

**Cause.** Each launcher counted the range's ports without other launchers' backups and without a successor.

**Fix.** A resident tree's backup serves only if a port of the range is still free once it listens.

**Test.** The reproducer `backup_takes_port_of_successor`.

**Cost.** With one free port, fences collect.
