# Failed rotations hid results

- **Found** by the independent tester of the operator's tools. On a nearly full disk, `log` lost about 880 of 1,000 results that it had printed.
- **Cause.** Each attempt appended the retained lines from the start, and readers take only the last 64 MiB.
- **Fix.** An attempt omits the lines that the file already has. Truncating the partial append could have removed the lines of other writers.
- **Remains.** By the code, the file still passes 64 MiB if over 16 MiB of new events fit while the retained ones never do.
- **Test.** The reproducer `queue/failed_rotation_hides_results`.

**Cost.** A repeated attempt compares lines. Not measured.
