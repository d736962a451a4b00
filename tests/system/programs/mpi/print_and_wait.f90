! Prints lines without flushing, creates the file ready.RANK, and waits for a signal.
program print_and_wait
  use mpi
  implicit none
  integer :: error, rank
  character(32) :: path
  print '(a)', 'before'
  call MPI_Init(error)
  print '(a)', 'after'
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  write (path, '(a, i0)') 'ready.', rank
  open (10, file=path)
  call sleep(600)
end program
