# A retry truncated its earlier output below /dev/shm

**Found by** the independent tester of output and exit statuses.

**Cause.** The root took every path below `/dev/` for a device, and added no suffix.

**Fix.** The root sends the suffix, and the node omits it only if the file is a character device.

**Test.** The reproducer `retry_truncates_dev_shm_output`. **Cost:** none expected.
