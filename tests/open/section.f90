! Prints the depths that Troth takes from a section of a pointer. With an argument it passes the whole pointer.
module cells
  use troth
  implicit none
  type cell
    real(8) :: depth, speed
  end type
contains
  subroutine show(depths)
    real(8), pointer :: depths(:)
    real(8) :: taken(4)
    if (command_argument_count() == 0) then
      call troth_get(troth_array(depths(2:4)), taken(2:4))
    else
      call troth_get(troth_array(depths), taken)
    end if
    print "(3(i0, 1x))", nint(taken(2:4))
  end subroutine
end module

program section
  use cells
  implicit none
  type(cell), target :: all(4)
  real(8), pointer :: depths(:)
  integer :: i
  call troth_start()
  all = [(cell(i, 1500), i=1, 4)]
  depths => all%depth
  call show(depths)
end program
