! calls.cpp through the Fortran module. docs/programs/c-and-fortran.md says how to build it. It checks every answer.
module timed
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use troth
  implicit none

contains

  integer(int64) function get(from)
    type(troth_handle), intent(in) :: from
    call troth_get(from, get)
  end function

  real(real64) function now()
    integer(int64) :: ticks, rate
    call system_clock(ticks, rate)
    now = real(ticks, real64)/rate
  end function

  subroutine add(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer(int64) :: term
    term = 1
    if (size(arguments) == 2) term = get(arguments(2))
    result = troth_array(get(arguments(1)) + term)
  end subroutine

  subroutine keep(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    result = arguments(1)
  end subroutine

  subroutine last_of(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer(int64), pointer :: array(:)
    call troth_view(arguments(1), array)
    result = troth_array(array(size(array)))
  end subroutine

end module

program calls
  use timed
  implicit none
  integer, parameter :: many = 1000000, length = 125000000
  type(troth_handle) :: chains(0:15), answer, array
  integer(int64), pointer :: elements(:)
  integer(int64) :: i
  real(real64) :: start, middle, trips(20000)

  call troth_register("add", add, troth_any)
  call troth_register("keep", keep, 1)
  call troth_register("last_of", last_of, 1)
  call troth_start()
  call troth_call(answer, "add", [troth_array(0_int64)])
  if (get(answer) /= 1) error stop "a wrong answer"
  chains = answer

  start = now()
  do i = 0, many - 1
    call troth_call(chains(iand(i, 15_int64)), "add", [chains(iand(i, 15_int64)), troth_array(2_int64)])
  end do
  if (any([(get(chains(i)), i=0, 15)] /= 1 + many/8)) error stop "a wrong answer"
  print "(i0, a, i0, a)", many, " calls, not awaited: ", nint(many/(now() - start)), " a second"

  middle = now()
  i = 0
  do while (i < size(trips) .and. now() < middle + 2)
    i = i + 1
    start = now()
    call troth_call(answer, "add", [troth_array(i)])
    if (get(answer) /= i + 1) error stop "a wrong answer"
    trips(i) = 1d6*(now() - start)
  end do
  middle = minval(trips(:i))
  do while (2*count(trips(:i) <= middle) < i)
    middle = middle + 0.1d0
  end do
  print "(a, f0.1, a)", "a call and its get: median ", middle, " us"

  call troth_allocate(array, elements, length)
  do i = 1, length
    elements(i) = i
  end do
  start = now()
  call troth_call(array, "keep", [troth_move(array)])
  call troth_call(answer, "last_of", [array])
  if (get(answer) /= length) error stop "a wrong answer"
  middle = now()
  call troth_view(array, elements, length)
  print "(2(a, f4.2), a)", "an array of 1000 MB: ", 1/(middle - start), " GB/s in, ", 1/(now() - middle), " GB/s out"
  if (sum(elements) /= length*(length + 1_int64)/2) error stop "a wrong answer"
end program
