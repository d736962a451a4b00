! The API of libbanyan, in Fortran 2018. Compile this file with the program, because module files
! are specific to a compiler. Names and semantics are those of banyan.h. A pointer that may be NULL is
! an optional argument, a buffer is an array of any type, and keys lose their trailing blanks.
module banyan
  use, intrinsic :: iso_c_binding
  implicit none
  private :: flush_output, flush_output_with_timeout

  integer(c_int32_t), parameter :: BANYAN_ANY_RANK = -1
  integer(c_int), parameter :: BANYAN_NO_TIMEOUT = -1
  integer(c_size_t), parameter :: BANYAN_MAX_KEY_SIZE = 255
  integer(c_size_t), parameter :: BANYAN_MAX_VALUE_SIZE = 16777216
  integer(c_size_t), parameter :: BANYAN_MAX_MESSAGE_SIZE = 16777216
  integer(c_size_t), parameter :: BANYAN_MAX_BROADCAST_SIZE = 16384
  integer(c_size_t), parameter :: BANYAN_MAX_ALLREDUCE_COUNT = 256

  enum, bind(c)
    enumerator :: BANYAN_OK = 0, BANYAN_ERR_RANKS_LOST, BANYAN_ERR_NOT_FOUND, BANYAN_ERR_TIMEOUT
    enumerator :: BANYAN_ERR_DISCONNECTED, BANYAN_ERR_INVALID_ARGUMENT, BANYAN_ERR_LIMIT_EXCEEDED
  end enum
  enum, bind(c)
    enumerator :: BANYAN_INT32 = 0, BANYAN_UINT32, BANYAN_INT64, BANYAN_UINT64
    enumerator :: BANYAN_FLOAT, BANYAN_DOUBLE
  end enum
  enum, bind(c)
    enumerator :: BANYAN_SUM = 0, BANYAN_MIN, BANYAN_MAX, BANYAN_BITWISE_AND
  end enum

  type, bind(c) :: banyan_rank_range_t
    integer(c_int32_t) :: first, count
  end type
  type, bind(c) :: banyan_rank_set_t
    type(c_ptr) :: ranges = c_null_ptr
    integer(c_size_t) :: range_count = 0
  end type
  type, bind(c) :: banyan_message_t
    integer(c_int32_t) :: source, tag
    type(c_ptr) :: data
    integer(c_size_t) :: size
  end type
  type, bind(c) :: banyan_job_info_t
    integer(c_int32_t) :: rank, rank_count, local_rank, local_rank_count, node_index, node_count
    integer(c_int64_t) :: job_map_hash
  end type

  interface
    integer(c_int) function banyan_init() bind(c)
      import
    end function

    integer(c_int) function banyan_finalize() bind(c)
      import
    end function

    integer(c_int) function banyan_get_job_info(info) bind(c)
      import
      type(banyan_job_info_t), intent(out) :: info
    end function

    integer(c_int) function banyan_get_node_index(rank, node_index) bind(c)
      import
      integer(c_int32_t), value :: rank
      integer(c_int32_t), intent(out) :: node_index
    end function

    integer(c_int) function banyan_fence(participants, lost_ranks) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: participants
      type(banyan_rank_set_t), intent(out), optional :: lost_ranks
    end function

    integer(c_int) function banyan_prefetch(ranks) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: ranks
    end function

    subroutine banyan_free_rank_set(set) bind(c)
      import
      type(banyan_rank_set_t), intent(inout) :: set
    end subroutine

    integer(c_int) function banyan_ifence(participants, request) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: participants
      integer(c_int64_t), intent(out) :: request
    end function

    integer(c_int) function banyan_wait_fence(request, timeout_ms, lost_ranks) bind(c)
      import
      integer(c_int64_t), value :: request
      integer(c_int), value :: timeout_ms
      type(banyan_rank_set_t), intent(out), optional :: lost_ranks
    end function

    integer(c_int) function banyan_broadcast(participants, root, data, size, lost_ranks) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: participants
      integer(c_int32_t), value :: root
      type(*), intent(inout), dimension(*) :: data
      integer(c_size_t), value :: size
      type(banyan_rank_set_t), intent(out), optional :: lost_ranks
    end function

    integer(c_int) function banyan_allreduce( &
        participants, input, output, count, datatype, operation, lost_ranks) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: participants
      type(*), intent(in), dimension(*) :: input
      type(*), intent(inout), dimension(*) :: output
      integer(c_size_t), value :: count
      integer(c_int), value :: datatype
      integer(c_int), value :: operation
      type(banyan_rank_set_t), intent(out), optional :: lost_ranks
    end function

    integer(c_int) function banyan_shrink(participants, survivors) bind(c)
      import
      type(banyan_rank_set_t), intent(in), optional :: participants
      type(banyan_rank_set_t), intent(out), optional :: survivors
    end function

    integer(c_int) function banyan_send(destination, tag, data, size, request) bind(c)
      import
      integer(c_int32_t), value :: destination
      integer(c_int32_t), value :: tag
      type(*), intent(in), dimension(*) :: data
      integer(c_size_t), value :: size
      integer(c_int64_t), intent(out), optional :: request
    end function

    ! Pass a contiguous array with the asynchronous attribute: it is read until banyan_wait
    ! gives the outcome, so it must not be a temporary copy.
    integer(c_int) function banyan_isend(destination, tag, data, size, request) bind(c)
      import
      integer(c_int32_t), value :: destination
      integer(c_int32_t), value :: tag
      type(*), intent(in), asynchronous, dimension(*) :: data
      integer(c_size_t), value :: size
      integer(c_int64_t), intent(out) :: request
    end function

    integer(c_int) function banyan_wait(request, timeout_ms) bind(c)
      import
      integer(c_int64_t), value :: request
      integer(c_int), value :: timeout_ms
    end function

    integer(c_int) function banyan_flush(timeout_ms, failed_destinations) bind(c)
      import
      integer(c_int), value :: timeout_ms
      type(banyan_rank_set_t), intent(out), optional :: failed_destinations
    end function

    integer(c_int) function banyan_recv(source, timeout_ms, message) bind(c)
      import
      integer(c_int32_t), value :: source
      integer(c_int), value :: timeout_ms
      type(banyan_message_t), intent(out) :: message
    end function

    subroutine banyan_free_message(message) bind(c)
      import
      type(banyan_message_t), intent(inout) :: message
    end subroutine

    integer(c_int) function banyan_get_dead_ranks(dead_ranks, epoch) bind(c)
      import
      type(banyan_rank_set_t), intent(out), optional :: dead_ranks
      integer(c_int64_t), intent(out), optional :: epoch
    end function

    integer(c_int) function banyan_wait_for_failure(known_epoch, timeout_ms) bind(c)
      import
      integer(c_int64_t), value :: known_epoch
      integer(c_int), value :: timeout_ms
    end function

    integer(c_int) function banyan_get_event_fd() bind(c)
      import
    end function
  end interface

contains

  integer(c_int) function banyan_put(key, value, size)
    character(len=*), intent(in) :: key
    type(*), intent(in), dimension(*) :: value
    integer(c_size_t), intent(in) :: size
    interface
      integer(c_int) function c_put(key, value, size) bind(c, name="banyan_put")
        import
        character(kind=c_char), intent(in), dimension(*) :: key
        type(*), intent(in), dimension(*) :: value
        integer(c_size_t), value :: size
      end function
    end interface
    banyan_put = c_put(trim(key)//c_null_char, value, size)
  end function

  integer(c_int) function banyan_get(rank, key, value, size)
    integer(c_int32_t), intent(in) :: rank
    character(len=*), intent(in) :: key
    type(c_ptr), intent(out) :: value
    integer(c_size_t), intent(out) :: size
    interface
      integer(c_int) function c_get(rank, key, value, size) bind(c, name="banyan_get")
        import
        integer(c_int32_t), value :: rank
        character(kind=c_char), intent(in), dimension(*) :: key
        type(c_ptr), intent(out) :: value
        integer(c_size_t), intent(out) :: size
      end function
    end interface
    banyan_get = c_get(rank, trim(key)//c_null_char, value, size)
  end function

  type(c_ptr) function flush_output(argument) bind(c, name="")
    use, intrinsic :: iso_fortran_env, only: output_unit
    type(c_ptr), value :: argument
    integer :: ignored_status
    flush (output_unit, iostat=ignored_status)
    flush_output = argument
  end function

  ! Within the output list of a print statement the caller holds the unit's lock, and a flush never
  ! returns. It therefore runs on another thread.
  subroutine flush_output_with_timeout()
    integer, parameter :: TIMEOUT_MS = 2000
    integer(c_intptr_t) :: thread
    integer :: elapsed_ms
    interface
      integer(c_int) function pthread_create(thread, attributes, routine, argument) bind(c)
        import
        integer(c_intptr_t), intent(out) :: thread
        type(c_ptr), value :: attributes, argument
        type(c_funptr), value :: routine
      end function
      integer(c_int) function pthread_tryjoin_np(thread, thread_result) bind(c)
        import
        integer(c_intptr_t), value :: thread
        type(c_ptr), value :: thread_result
      end function
      integer(c_int) function usleep(duration_us) bind(c)
        import
        integer(c_int), value :: duration_us
      end function
    end interface
    if (pthread_create(thread, c_null_ptr, c_funloc(flush_output), c_null_ptr) /= 0) return
    do elapsed_ms = 1, TIMEOUT_MS
      if (pthread_tryjoin_np(thread, c_null_ptr) == 0) return
      if (usleep(1000_c_int) /= 0) cycle
    end do
  end subroutine

  subroutine banyan_abort(exit_code, message)
    integer(c_int), intent(in) :: exit_code
    character(len=*), intent(in), optional :: message
    interface
      subroutine c_abort(exit_code, message) bind(c, name="banyan_abort")
        import
        integer(c_int), value :: exit_code
        character(kind=c_char), intent(in), dimension(*) :: message
      end subroutine
    end interface
    call flush_output_with_timeout()
    if (present(message)) call c_abort(exit_code, trim(message)//c_null_char)
    call c_abort(exit_code, c_null_char)
  end subroutine

  function banyan_strerror(status) result(text)
    integer(c_int), intent(in) :: status
    character(len=:), allocatable :: text
    character(kind=c_char), pointer :: characters(:)
    interface
      type(c_ptr) function c_strerror(status) bind(c, name="banyan_strerror")
        import
        integer(c_int), value :: status
      end function
      integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
        import
        type(c_ptr), value :: text
      end function
    end interface
    call c_f_pointer(c_strerror(status), characters, [c_strlen(c_strerror(status))])
    allocate (character(len=size(characters)) :: text)
    text = transfer(characters, text)
  end function
end module
