# The fence's wait for the backup

## Problem

At 2,000 x 64 on two-core VMs, half of the machines entered the fence 0.4 s after the first rank, and the fence returned about 1.7 s later. Plain TCP needs 0.9 to 1.1 s for the 262 MB.

## Where the time goes

A gateway offers a contribution as soon as it and the owner have entered, so uploads wait for neither the root nor other machines. The links are open by then, and the backup's memory was allocated in the
first 0.7 s. Nine launches of 1,984 x 64 before these changes, with the launch host sampled ten times a second. It also runs 8 nodes with 512 ranks:

| | Seconds |
|---|---|
| First ranks | 0.9 to 1.0 |
| Entry of the first machine; of half; of 90% | 1.2 to 1.3; 1.3 to 1.5; 1.5 to 1.6 |
| Entry of the launch host, the last machine in seven launches | 1.9 to 2.6 |
| Last byte received | 2.7 to 3.0 |
| Decision | 2.8 to 3.2, or 0.04 to 0.18 after the last byte |

**The launch host has no idle CPU from the first rank until about the last byte.** Its 4 core-seconds are about 0.75 in the daemons, the root and the backup, 0.65 in the tunnel, 1.5 in the ranks and the tunnel's kernel
worker, 0.25 in interrupts and 0.6 stolen. It receives 282 MB and sends 17, in 12,300 to 14,300 packets, of which the table needs 4,400. So only less work on that host helps, and no earlier start or other order.
If its start-up work and 8 ms per MB were packed without a gap, the fence would return about 1.45 s after the first rank.

An 8-core launch host without ranks received 250 to 340 MB/s from 0.2 s after its first byte on, which is plain TCP's rate.

## Test beds

- **Mock gateways:** a real backup behind a router namespace of 280 MB/s and an MTU of 60,000. 250 links offer 8 contributions of 133 KB each, at the VMs' entry times.
- **Namespaces:** 66 hosts with 8 nodes of one 132 KB value each. The first also runs the launcher. All share four CPUs, so only bytes are comparable.

No VMs were available afterwards, so the gains in seconds are estimates.

## Changes

| Change | Measured by itself | Estimate for the VMs |
|---|---|---|
| The gateway on the backup's machine holds no other group's copies | Namespaces, three launches each: the launch host receives 69.8 instead of 85.6 MB, and sends 5.1 to 5.4 instead of 16.9 to 17.2. The table has 69.7 | 28 MB less through the tunnel and 16 MB less to touch: 0.15 s |
| A gateway offers its group together, after at most 0.1 s. It had offered the first contribution at once, and others at each answer | Mock gateways, one launch each: 10,860 packets instead of 13,860 with two rounds | 75 us per packet: 0.1 s |
| A stream's last ballot is also the confirmation, if it takes at most 0.25 s | Two traversals of the tree fewer (`QuickBallotNeedsNoConfirmRound`) | 0.05 to 0.1 s, if the uploads end within 0.25 s of the root's last request |

The limit of 0.25 s keeps the confirmation as recent as a confirm round's. Without it, a node that froze during an upload of 10 s could be missing from a successful fence.
A node now polls its ranks up to three times per streamed fence instead of once.

## Failed or not built

**My first guess was the window.** It grows only while grants complete within 100 ms, and a gateway moves 16 MB of copies while it uploads. 1c3f20d8 counted the bytes of a grant four times
if its first slice came within 50 ms, which shows a short queue. Mock gateways, one launch each, in ms from the first rank to the last receipt, and in parentheses the longest delay of a ping:

| Gateways | Before | Weight 3 | Weight 4 | Fixed at 32 MiB |
|---|---|---|---|---|
| Fast | 1,236 (94) | | 1,237 (182) | 1,234 (125) |
| 10 MB/s for 0.5 s | 1,492 (87) | | 1,286 (163) | 1,302 (71) |
| 5 MB/s for 0.5 s | 1,720 (85) | 1,556 (224) | 1,451 (197) | 1,349 (106) |

The VMs' samples came later and refuted the premise: both kinds of launch host were saturated with the old window. The weight only doubled the heartbeats' delay, to a whole round, so I removed it.

| Option | Result |
|---|---|
| Uploading puts before the entry | Not built. The first uploads begin 0.25 s after the first rank, and the launch host is busy with its own ranks until then |
| A larger CPU share for the backup | Not measured. It reorders the same work, and delays the host's own entry, which is the last already |
| No copy in the backup | Of its 0.4 s per 262 MB, AES-GCM has 26%, wake-ups 19% and all copies 12%, of which the store's is one of four |
| Memory that is touched ahead | Exists already, in huge pages and by up to eight threads |
| Reading every 3 to 10 ms | 370 wake-ups instead of 3,700, and 0.35 s of CPU time instead of 0.40. The acknowledgements stay, because the receive window keeps growing |
| That, with a receive buffer that shrinks after the handshake, so that only a read acknowledges | 3,400 to 3,600 packets out instead of 4,270, and 2,800 with a window of 4 MiB, which slow gateways cannot fill. About 0.05 s by estimate; it depends on the kernel's rules and delays every small upload ([patch](not-landed/backup-upload-switches.patch)) |

## What stands in the way

The table must enter one host, at about 8 ms of its CPU time per MB, of which the backup has 1.5. At a million ranks that host's link decides, and none of these changes affects it.

## The repair

With [offers from all holders](bugs/silent-owner-delays-backup-repair.md), 256 local nodes refill a replaced backup with 67 MB in 0.38 to 0.41 s, against 0.30 to 0.50 before (three repairs each). It receives 0.5% more bytes,
and uses 90 to 102 ms of CPU time instead of 67 to 69. At 16,000 nodes that would be about 1.5 s more, beside a transfer of 7.5 s.
