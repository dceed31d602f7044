! Uses and misuses the Fortran module. test_languages.py has the right answers.
module tasks
  use troth
  implicit none

contains

  subroutine same(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    result = arguments(1)
  end subroutine

  subroutine total(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer, pointer :: terms(:)
    call troth_view(arguments(1), terms)
    result = troth_array(sum(terms))
  end subroutine

  subroutine promised(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    type(troth_handle) :: promise, future
    call troth_promise(promise, future, "pivot")
    call troth_call(result, "same", [troth_unread(future)])
    call troth_set(promise, arguments(1))
    print "(a)", "printed: by a task"
  end subroutine

  ! Without -frecursive, `work` is static.
  subroutine kernel(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer :: seed, work(100000)
    call troth_get(arguments(1), seed)
    work = seed
    result = troth_array(sum(work))
  end subroutine

end module

program calls
  use, intrinsic :: iso_fortran_env
  use tasks
  implicit none
  type(troth_handle) :: answer, sums(64)
  integer :: grid(4, 3), back(4, 3) = 0, value, stat, i
  complex(real64) :: z
  character(20) :: mode

  call troth_register("same", same, 1)
  call troth_register("total", total, 1)
  call troth_register("promised", promised, 1)
  call troth_register("kernel", kernel, 1)
  call troth_start()
  call get_command_argument(1, mode)

  do while (mode /= "")
    do i = 1, size(sums)
      call troth_call(sums(i), "kernel", [troth_array(i)])
    end do
    do i = 1, size(sums)
      call troth_get(sums(i), value)
      if (mode /= "forever" .and. value /= 100000*i) error stop "a wrong sum"
    end do
    if (mode /= "forever") stop
  end do

  grid = reshape([(i, i=1, 12)], shape(grid))
  call troth_call(answer, "same", [troth_array(grid(1:3:2, :))])
  call troth_get(answer, back(2:4:2, :))
  print "(a, 12(1x, i0))", "sections:", back
  associate (row => grid(2, :), every_other => back(1:3:2, 1))
    call troth_get(troth_array(row), back(1, :))
    call troth_get(troth_array([-1, -2]), every_other)
  end associate
  print "(a, 12(1x, i0))", "associated:", back
  sums(1:4) = troth_array(0)
  sums(1:2) = [troth_array(1), troth_array(2)]
  sums(1:2) = sums(2:1:-1)
  sums(2:4) = sums(1:3)
  do i = 1, 4
    call troth_get(sums(i), back(i, 1))
  end do
  print "(a, 4(1x, i0))", "shifted:", back(:, 1)
  call troth_call(answer, "total", [answer])
  call troth_get(answer, value)
  print "(a, i0)", "total: ", value
  call troth_call(answer, "promised", [troth_array(cmplx(1, 2, real64)*2)])
  call troth_get(answer, z)
  print "(a, 2f4.1)", "promise:", z
  call troth_get(answer, back, stat)
  if (stat /= 0) print "(2a)", "type: ", troth_error()
  call troth_call(answer, "total", [troth_array([1.0, 2.0])])
  call troth_get(answer, value, stat)
  if (stat /= 0) print "(2a)", "argument: ", troth_error()
  call troth_call(answer, "absent")
  print "(a)", "reached: the end"
end program
