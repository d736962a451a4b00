# The cost of TLS on daemon links

## Problem

Every daemon initializes OpenSSL before it can call its parent back, then makes about ten handshakes
and receives 262 MB. All figures: static OpenSSL 3.0.22, AMD EPYC, on a machine busy with other work.

## Start-up

Initialization plus the first handshake, both ends in one process, median of 21 runs. Each row adds
to the one above, except where it says otherwise.

| Option | Time | |
|---|---|---|
| Defaults, without `openssl.cnf` | 4.70 ms | |
| No legacy cipher and digest tables, no `atexit` | 3.60 ms | kept |
| No error strings | 3.07 ms | kept; errors are mapped to our own messages |
| Hash DRBG instead of CTR | 2.73 ms | not kept: within the noise between runs |
| Instead, a provider that offers only the algorithms we use | 5.4 ms (one run) | not kept |

The provider was a wrong guess. It was meant to avoid constructing every cipher, but initialization
stayed at 2.1 ms, and the client failed unless all key management or signature algorithms were
offered again. A second attempt succeeded; see startup-cost.md.

Initialization is posted to the monitor thread rather than done in the constructor, so that it overlaps
with the start of child daemons.

## Handshakes

CPU time of both ends for a connect, a handshake and one exchange, 500 links, alternating runs:

| Mode | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `psk_dhe_ke` with X25519 (kept for the agent's long-lived key) | 742 us | 827 us | 703 us |
| `psk_ke` (kept for the per-tree key) | 535 us | 693 us | 505 us |

OpenSSL 3.0 has no option to prefer `psk_ke`, so the server is given a group that the client does
not offer. The client still generates a key share that is never used. An idle link holds 14.7 KB at
each end.

## Bulk data

OpenSSL runs on a BIO over buffers that all links of a service share, so that one system call moves
many records. 64 KiB frames on loopback, MB per CPU second of sender and receiver together:

| Bytes per `send` and `recv` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 16 KiB, one record | 486 | 438 | 428 |
| 128 KiB (kept) | 576 | 557 | 557 |

In a profile of the second row AES-GCM takes 57% and copies in user space 6%, so removing the
remaining copies would gain little.
