# A slow reader on a socket counted as blocked

**Found by** the independent tester of the output fixes.

**Cause.** A Unix socket wakes its writer only when three quarters of its buffer are free.

**Fix.** A change of the socket's or terminal's send queue counts as progress too.

**Test.** The reproducer `steady_socket_reader_output_discarded`. **Cost:** none expected.
