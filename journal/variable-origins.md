# The origin of a rank's variables

## Problem

A launcher inside a rank or a `--reserve` script sent its whole environment as the user's. Seven reproducers gave wrong values with status 0: the GPUs and
`TMPDIR` of the script's host on other hosts, `RANK` of an enclosing training, and steps without the settings that the daemon had removed from their script.
Each earlier fix had added a name to a list, or a marker such as `BANYAN_ASSIGNED_GPUS`.

## Options

| Option | Result |
|---|---|
| More names in the lists | Not built. It cannot restore a value that a node has replaced or a daemon has removed, and it would remove a user's own `RANK` |
| The inner launcher asks the tree for the enclosing job's environment | Not built. A nested cold launch has no connection, and the script's own changes would still need a comparison |
| A list of names in a variable | Not built. After `export CUDA_VISIBLE_DEVICES=1` in the script, the name says nothing |
| A hash of each entry that the node or the launch has set, with the user's entry that it replaces | Chosen |

The daemon computes the record as a difference between the environment that the job has brought and the one that the rank gets. So a variable that a later change
adds to ranks needs no list. The record is opaque, so that `env | grep RANK` does not match it.

## What the first design missed

- **The launch host.** The restored values describe the original launch host. A script on the second host that named itself as their source would have kept the first
  host's GPU list there. The record has the host.
- **Local daemons.** A cold launch in a GPU rank must keep that rank's GPU. The daemons inherit the record with the launcher's environment, and apply the node's changes again.
- **sbatch in a rank.** The new job inherits the record, and Slurm often sets the same `CUDA_VISIBLE_DEVICES=0`. Restoring the old job's list would have made it the user's.
  The record names the scheduler's job, and in another one only the launch's variables are undone.

## Cost

The record has 1,034 bytes in a plain launch. 60 alternating cold launches of `true`, on 4 CPUs of a busy machine, in ms (minimum, median, maximum):

| Ranks | 0.4.0 | With the record |
|---|---|---|
| 1 | 12.5, 22.0, 34.6 | 11.1, 22.2, 37.9 |
| 128 | 71.1, 92.1, 119.7 | 69.9, 91.1, 133.3 |

## What remains of the lists

The lists of identity and layout variables stay, because srun, mpirun and PALS leave no record. So does the comparison of a GPU list with the scheduler's, which the outermost
launcher needs. A script that sets a variable to the value that it already has, or unsets one that the daemon has removed, changes nothing.
Neither does the record cover what the launcher itself removes: after an outer `--gpu-bind`, a nested job no longer sees `SLURM_GPUS_PER_TASK`.

`tests/system/jobs/test_nested_launches.py` compares the whole environments of a plain launch, a step, a nested job and a successor.
