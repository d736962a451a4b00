# A mass failure on separate machines

## Question

On 6355b8a3, 475 of 500 healthy nodes were lost after the other 1,500 froze, at 2,000 x 64 on 250 two-core VMs. One machine cannot run 128,000 ranks, and
the simulator has neither their CPU time nor the VMs' slow first contact with a peer. Does the delegated search keep every healthy node there, and do
all survivors know within 10 s? The answer needs that size, so the cluster is the same.

    banyan run --spawn agent ... --nodes-per-host 8 --ppn 64 --spawn-delay 50ms --spawn-concurrency 1 mass-failure 75 SEED

## Result

One set of VMs, in this order. The root shared its two cores with 512 ranks. "New" is the first commit with delegated searches. Times are the
worst over all survivors, from each one's return from the wireup fence. Each survivor verified 33 random values, of live and dead owners.

| Code | Frozen | Survivors stay for | Healthy nodes lost | Deaths known, s | Values read, s | Root's dials |
|---|---|---|---|---|---|---|
| New | 75% | | 0 | 5.47 | 5.47 | 1,031 |
| New, `--fence-data stream` | 75% | | 0 | 5.31 | 8.94 | 417 |
| New | 90% | | 0 | 5.39 | 5.39 | 850 |
| 6355b8a3 | 75% | | 0 | 5.26 | 5.26 | 7,509 |
| 6355b8a3 | 75% | 12 s | **489 of 500** | | | 9,205 |
| New | 75% | 12 s | 0 | 6.09 | 6.09 | 1,139 |
| 6355b8a3 | 75% | 12 s | 0 | 5.01 | 5.01 | 6,965 |
| New | 75% | 12 s | 0 | 5.13 | 5.13 | 943 |

The first four runs proved less than intended. The job ended a second after the verdict, before a lease could expire, and the old code passed too.
The last four therefore wrap the program in `sh -c '... && sleep 12'`. The old code's loss began 5 s after its verdict on the frozen nodes.

The old code fails only now and then, here in one run of three, so five good runs of the new code are weak evidence by themselves. The root's dials, which
fell by a factor of seven, and the [simulator](simulated-costs.md) are the stronger part.

The streamed reads end 1.1 s before their 10 s bound, with 1 million gets going to one backup. That margin will not hold at 16,000 nodes.
