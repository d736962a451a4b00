#!/bin/bash
# Configless Slurm has its file in /run/slurm/conf. Its KillWait of 1 s must apply, not the default of 30 s.
# CONTROL=1 names the file in SLURM_CONF.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
[ ! -d /etc/slurm ] || mount -t tmpfs tmpfs /etc/slurm || exit 2
mkdir -p /run/slurm/conf && echo KillWait=1 >/run/slurm/conf/slurm.conf || exit 2
unset SLURM_CONF; [ "$CONTROL" != 1 ] || export SLURM_CONF=/run/slurm/conf/slurm.conf
SLURM_JOB_ID=1 "$BANYAN" run -n 2 sh -c '[ $BANYAN_RANK = 1 ] || { trap "" TERM; touch ready; sleep 20; touch survived; }
  until [ -e ready ]; do sleep 0.1; done; exit 3'
[ $? = 3 ] || exit 2
[ ! -e survived ]
