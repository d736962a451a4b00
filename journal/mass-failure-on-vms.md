# A mass failure on separate machines

## Question

On 6355b8a3, 475 of 500 healthy nodes were lost after the other 1,500 froze, at 2,000 x 64 on 250 two-core VMs. One machine cannot run 128,000 ranks, and
the simulator has neither their CPU time nor the VMs' slow first contact with a peer. Does the delegated search keep every healthy node there, and do
all survivors know within 10 s? The answer needs that size, so the cluster is the same.

    banyan run --spawn agent ... --nodes-per-host 8 --ppn 64 --spawn-delay 50ms --spawn-concurrency 1 mass-failure 75 SEED
