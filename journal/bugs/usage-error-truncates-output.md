# A usage error erased the previous output

**Found by** the independent tester of resident trees.

**Cause.** The output files were truncated when they were opened, before the checks of the other files.

**Fix.** All files are opened and checked first, and then truncated together.

**Test.** The reproducer `usage_error_truncates_output`. **Cost:** none expected.
