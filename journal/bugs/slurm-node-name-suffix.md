# Slurm rejected the node list if names had a suffix

**Found by** the independent tester of launches. On nodes `n1-ib` to `n3-ib`, every launch failed with srun's "memory allocation failure".

**Cause.** `--nodelist` used the folding of messages, which writes `n[1-3]-ib`. Slurm 22.05 takes no text after the last bracket.

**Fix.** For Slurm, only names that end with their number are folded. `fold_host_names` has no other caller than messages. No attempt failed.

**Test.** `tests/reproducers/launch/slurm_node_name_suffix.sh`, with a real Slurm.

**Cost.** Such names are listed one by one, so the kernel's 128 KiB per argument limits their total length.
