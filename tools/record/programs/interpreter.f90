! interpreter.c in Fortran.
module tasks
  use, intrinsic :: iso_c_binding, only: word => c_int64_t
  use troth
  implicit none
  integer, parameter :: salt = 1, count = 2, words = 3, milliseconds = 4, line_size = 4

  interface
    integer(word) function record_blend(left, right) bind(c)
      import
      integer(word), value :: left, right
    end function
    integer(word) function record_head(row, size) bind(c)
      import
      integer(word) :: row(*)
      integer(word), value :: size
    end function
    integer(word) function record_clock() bind(c)
      import
    end function
    subroutine record_fill(row, size, head) bind(c)
      import
      integer(word) :: row(*)
      integer(word), value :: size, head
    end subroutine
    subroutine record_nap(time) bind(c)
      import
      integer(word), value :: time
    end subroutine
    subroutine record_toil(line) bind(c)
      import
      integer(word) :: line(*)
    end subroutine
    subroutine record_branch(line, which, branch) bind(c)
      import
      integer(word) :: line(*), branch(*)
      integer(word), value :: which
    end subroutine
  end interface

contains

  integer(word) function head(of)
    type(troth_handle), intent(in) :: of
    integer(word), pointer :: row(:)
    integer :: status
    call troth_view(of, row, stat=status)
    head = -2
    if (status == 0) head = record_head(row, size(row, kind=word))
  end function

  subroutine store(result, size, first)
    type(troth_handle), intent(inout) :: result
    integer(word), intent(in) :: size, first
    integer(word), pointer :: row(:)
    call troth_allocate(result, row, int(size))
    if (.not. troth_failed()) call record_fill(row, size, first)
  end subroutine

  subroutine step(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer(word) :: line(line_size)
    call troth_get(arguments(1), line)
    call record_toil(line)
    call store(result, line(words), record_blend(record_blend(line(salt), head(arguments(2))), head(arguments(3))))
  end subroutine

  subroutine read_clock(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer(word) :: line(line_size)
    call troth_get(arguments(1), line)
    call store(result, line(words), record_clock())
  end subroutine

  subroutine fail(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    call troth_fail("as the script asks")
  end subroutine

  subroutine tree(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    type(troth_handle) :: sides(2)
    integer(word) :: line(line_size), branch(line_size), which
    call troth_get(arguments(1), line)
    call record_toil(line)
    sides = arguments(2:3)
    do which = 1, merge(2, 0, line(count) >= 2)
      call record_branch(line, which, branch)
      call troth_call(sides(which), "tree", [troth_array(branch), arguments(1 + which), arguments(4 - which)])
    end do
    call record_branch(line, 0_word, branch)
    call troth_call(result, "step", [troth_array(branch), sides])
  end subroutine

end module

program interpreter
  use, intrinsic :: iso_fortran_env, only: output_unit
  use tasks
  implicit none
  type(troth_handle) :: values(0:4095)
  character(16) :: verb
  integer(word) :: line(line_size), link, first
  integer :: id, left, right, status, ended

  call troth_register("step", step, 3)
  call troth_register("clock", read_clock, 3)
  call troth_register("fail", fail, 3)
  call troth_register("tree", tree, 3)
  call troth_let_linger("step")
  call troth_start()
  call store(values(0), 2_word, 0_word)
  status = 0
  do while (status == 0)
    read (*, *, iostat=ended) verb, id, line, left, right
    if (ended /= 0) exit
    select case (verb)
    case ("nap")
      call record_nap(line(milliseconds))
    case ("drop")
      call troth_release(values(id))
    case ("get")
      first = head(values(id))
      if (first == -2) print "(i0, 2a)", id, " error ", troth_error()
      if (first /= -2) print "(i0, 1x, i0)", id, first
      flush (output_unit)
    case ("chain")
      values(id) = values(left)
      do link = 1, line(count)
        if (status == 0) call troth_call(values(id), "step", [troth_array(line), values(id), values(right)], stat=status)
      end do
    case default
      call troth_call(values(id), trim(verb), [troth_array(line), values(left), values(right)], stat=status)
    end select
  end do
  if (status == 0) call troth_finish(stat=status)
  if (status /= 0) print "(2a)", "0 error ", troth_error()
  if (status /= 0) stop 1, quiet=.true.
end program
