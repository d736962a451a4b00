
`death_fails_queued_nonblocking_sends` then failed once under TSan: it expected the limit after exactly 65,536 calls, but these calls now send the first messages. It allows the two that the receiver may take in.
