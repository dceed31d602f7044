! A shared library that uses what its program does not, on the program's units, arguments and random numbers.
subroutine survey() bind(c)
  implicit none
  integer :: turn, first, words
  logical :: is_open
  real(8) :: draw
  do turn = 1, 2
    open (11, file="depths.txt")
    read (11, *) first
    close (11)
    print "(a, i0)", "first ", first
  end do
  inquire (10, opened=is_open)
  read (10, *) first
  rewind (10)
  read (10, *) first
  words = command_argument_count()
  call random_number(draw)
  print "(a, l1, 2(1x, i0), f9.6)", "shared ", is_open, first, words, draw
end subroutine
