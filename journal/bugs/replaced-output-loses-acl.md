# A rerun opened a file with an ACL to its whole group

**Found by** a tester: after `setfacl -m u:NAME:r log.0` and a rerun, the group could read the file and the named user could not.

**Cause.** The replacement copied `st_mode`, whose group bits are the ACL's mask. It also kept a directory's default ACL, which overrides the umask
that was to protect the new file until its `fchmod`.

**Fix.** `os::FilePermissions` copies the group and the POSIX or NFSv4 ACL, or removes an inherited POSIX ACL and copies the mode. The file is created
with mode 0600. If the group cannot be kept, nobody gains access. A file whose ACL cannot be read is truncated in place.

**Test.** The reproducer, and `test_replacement_has_only_the_acl_of_the_old_file`. No test covers NFSv4. **Cost:** three more calls per replaced file.
