! Reads a namelist from a file, if there is one, and another from the standard input, before it starts.
module settings
  use troth
  implicit none
  integer :: speed = 1, seconds = 1
contains
  subroutine distance(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    result = troth_array(speed*seconds + size(arguments))
  end subroutine
end module

program run
  use settings
  implicit none
  type(troth_handle) :: answer, none(0)
  integer :: metres, status
  logical :: exists
  namelist /model/ speed, seconds
  inquire (file="model.nml", exist=exists)
  if (exists) then
    open (10, file="model.nml")
    read (10, nml=model)
    close (10)
  end if
  read (*, nml=model, iostat=status)
  call troth_register("distance", distance, 0)
  call troth_start()
  call troth_call(answer, "distance", none)
  call troth_get(answer, metres)
  print "(i0)", metres
end program
