! Each rank publishes a temperature and reads the next rank's. Rank 0 prints the mean.
!
!   gfortran "$(pkg-config --variable=fortran_module banyan)" mean.f90 $(pkg-config --libs banyan)
!   banyan run --local-nodes 2 --ppn 2 ./a.out
program mean
  use banyan
  implicit none
  type(banyan_job_info_t) :: job
  real(c_double) :: temperature(1), total(1)
  real(c_double), pointer :: next_temperature(:)
  type(c_ptr) :: address
  integer(c_size_t) :: byte_count

  call check_status(banyan_init())
  call check_status(banyan_get_job_info(job))
  temperature = 280 + job%rank
  call check_status(banyan_put("temperature", temperature, c_sizeof(temperature)))
  call check_status(banyan_fence())
  call check_status(banyan_prefetch())

  call check_status(banyan_get(mod(job%rank + 1, job%rank_count), "temperature", address, byte_count))
  call c_f_pointer(address, next_temperature, [1])
  call check_status(banyan_allreduce(input=next_temperature, output=total, count=1_c_size_t, &
                                     datatype=BANYAN_DOUBLE, operation=BANYAN_SUM))
  if (job%rank == 0) print "(a, f0.1)", "mean ", total(1)/job%rank_count
  call check_status(banyan_finalize())

contains

  subroutine check_status(status)
    integer(c_int), intent(in) :: status
    if (status /= BANYAN_OK) error stop banyan_strerror(status)
  end subroutine
end program
