"""Each rank publishes a temperature and reads the next rank's. Rank 0 prints the mean.

banyan run --local-nodes 2 --ppn 2 python3 mean.py
"""

from array import array

import banyan

job = banyan.init()
banyan.put("temperature", array("d", [280 + job.rank]).tobytes())
banyan.fence()

next_temperature = array("d", banyan.get((job.rank + 1) % job.rank_count, "temperature"))
(total,) = banyan.allreduce(next_temperature, banyan.Operation.SUM)
if job.rank == 0:
    print(f"mean {total / job.rank_count:.1f}")
banyan.finalize()
