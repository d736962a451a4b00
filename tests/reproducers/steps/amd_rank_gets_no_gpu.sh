#!/bin/bash
# The launcher has ROCR_VISIBLE_DEVICES and CUDA_VISIBLE_DEVICES with all four AMD GPUs, as Slurm sets
# them by default. HIP takes the second list as indexes into the first. Each rank must get one GPU.
# CONTROL=1 sets only ROCR_VISIBLE_DEVICES.
. "$(dirname "$0")/../support/two_users.sh"
{ # A topology with four AMD accelerators, in case the launcher asks which vendor the node has.
  sets='cpuset="0x1" complete_cpuset="0x1" nodeset="0x1" complete_nodeset="0x1"'
  echo "<topology version=\"2.0\"><object type=\"Machine\" $sets><object type=\"NUMANode\" os_index=\"0\" $sets/><object type=\"PU\" os_index=\"0\" $sets/>"
  for bus in 1 2 3 4; do echo "<object type=\"PCIDev\" pci_busid=\"0000:0$bus:00.0\" pci_type=\"1200 [1002:74a1] [0000:0000] 00\"/>"; done
  echo "</object></topology>"
} >topology.xml
cat >list_hip_devices.py <<'END'
import os
devices = ["0", "1", "2", "3"]
hip_list = os.environ.get("HIP_VISIBLE_DEVICES") or os.environ.get("CUDA_VISIBLE_DEVICES")
for indexes in (os.environ.get("ROCR_VISIBLE_DEVICES"), hip_list):
    if indexes:
        devices = [devices[int(index)] for index in indexes.split(",") if int(index) < len(devices)]
print(f"ROCR={os.environ.get('ROCR_VISIBLE_DEVICES')} HIP/CUDA={hip_list} devices={','.join(devices)}")
END
export HWLOC_XMLFILE=$WORK/topology.xml ROCR_VISIBLE_DEVICES=0,1,2,3
[ -n "$CONTROL" ] || export CUDA_VISIBLE_DEVICES=0,1,2,3 GPU_DEVICE_ORDINAL=0,1,2,3
python3 list_hip_devices.py | grep -q 'devices=0,1,2,3$' || exit 2
status=0
for options in "--gpus-per-rank 1" "--gpu-bind per_task:1"; do
  "$BANYAN" run -l -n 4 $options python3 list_hip_devices.py >output || exit 2
  echo "$options"; sort output
  [ "$(sed 's/.*devices=//' output | sort | xargs)" = "0 1 2 3" ] || status=1
done
exit $status
