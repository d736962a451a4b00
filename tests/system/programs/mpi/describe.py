"""The `describe` scenario of scenarios.c."""

import sys

from mpi4py import MPI

world = MPI.COMM_WORLD
node = world.Split_type(MPI.COMM_TYPE_SHARED)
sys.stdout.write(
    f"rank={world.rank} size={world.size} sum={world.allreduce(world.rank)} "
    f"node_size={node.size} node_sum={node.allreduce(world.rank)} "
    f"application={world.Get_attr(MPI.APPNUM)}\n"
)
