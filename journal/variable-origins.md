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

## What remains of the lists

The lists of identity and layout variables stay, because srun, mpirun and PALS leave no record. So does the comparison of a GPU list with the scheduler's, which the outermost
launcher needs. A script that sets a variable to the value that it already has, or unsets one that the daemon has removed, changes nothing.
