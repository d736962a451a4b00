! The `describe` scenario of scenarios.c.
program describe
  use mpi
  implicit none
  integer :: rank, world_size, world_sum, node, node_size, node_sum, error
  integer(kind=MPI_ADDRESS_KIND) :: application
  logical :: has_application

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, world_size, error)
  call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, node, error)
  call MPI_Comm_size(node, node_size, error)
  call MPI_Allreduce(rank, node_sum, 1, MPI_INTEGER, MPI_SUM, node, error)
  call MPI_Allreduce(rank, world_sum, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  call MPI_Comm_free(node, error)
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, application, has_application, error)
  if (.not. has_application) application = -1
  print '(6(a, i0))', 'rank=', rank, ' size=', world_size, ' sum=', world_sum, &
    ' node_size=', node_size, ' node_sum=', node_sum, ' application=', application
  call MPI_Finalize(error)
end program describe
