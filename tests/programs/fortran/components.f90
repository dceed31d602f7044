! Gives Troth arrays whose elements lie apart in ways that only their descriptors show. It prints each that goes wrong.
module records
  use troth
  implicit none
  type cell
    real(8) :: before = -1
    complex(8) :: wave = 0  ! the records' distance is no multiple of its size
    real(8) :: depth = 0
    type(troth_handle) :: value, other
    real(8) :: after = -2
  end type

contains

  subroutine weigh(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    integer :: i, digit, number
    number = 0
    do i = 1, size(arguments)
      call troth_get(arguments(i), digit)
      number = 10*number + digit
    end do
    result = troth_array(number)
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) print "(a)", what
  end subroutine

  subroutine expect_depths(array, wanted, what)
    type(troth_handle), intent(in) :: array
    integer, intent(in) :: wanted(:)
    character(*), intent(in) :: what
    real(8) :: got(size(wanted))
    call troth_get(array, got)
    call expect(all(nint(got) == wanted), what)
  end subroutine

  function depths_of(cells) result(depths)
    type(cell), target :: cells(:)
    real(8), pointer :: depths(:)
    depths => cells%depth
  end function

  subroutine use_depths(depths, backwards)
    real(8), pointer :: depths(:, :), backwards(:)
    real(8), pointer :: viewed(:)
    type(troth_handle) :: array
    call expect_depths(troth_array(depths), [1, 2, 3, 4, 5, 6], "a pointer is read")
    call expect_depths(troth_array(backwards), [3, 2, 1], "a reversed pointer is read")
    array = troth_array([10d0, 20d0, 30d0, 40d0, 50d0, 60d0])
    call troth_get(array, depths)
    viewed => backwards
    call troth_view(array, viewed)
    call expect(nint(sum(viewed)) == 210, "a pointer is used again")
  end subroutine

  subroutine use_waves(waves)
    complex(8), pointer :: waves(:)
    complex(8) :: got(3)
    call troth_get(troth_array([(1d0, 2d0), (3d0, 4d0), (5d0, 6d0)]), waves)
    call troth_get(troth_array(waves), got)
    call expect(all(nint(aimag(got)) == [2, 4, 6]), "complex numbers are read")
  end subroutine

  subroutine use_handles(values)
    type(troth_handle), pointer :: values(:)
    type(troth_handle) :: answer, copies(3)
    integer :: number
    values = [troth_array(1), troth_array(2), troth_array(3)]
    call troth_call(answer, "weigh", values)
    call troth_get(answer, number)
    call expect(number == 123, "handles are passed")
    copies = values
    call troth_call(answer, "weigh", copies)
    call troth_get(answer, number)
    call expect(number == 123, "handles are copied")
  end subroutine

  subroutine use_any_cells(cells)
    class(cell) :: cells(:)
    associate (depths => cells%depth)
      call expect_depths(troth_array(depths), [10, 20, 30], "a polymorphic array is read")
    end associate
  end subroutine

  subroutine use_unsized(depths)
    real(8) :: depths(2, *)
    integer :: stat
    call troth_get(troth_array([1d0, 2d0]), depths, stat)
    call expect(stat /= 0 .and. index(troth_error(), "assumed-size") > 0, "an array of no size is refused")
  end subroutine

end module

program components
  use records
  implicit none
  type(cell), target :: cells(3, 2)
  real(8), pointer :: depths(:, :), backwards(:)
  complex(8), pointer :: waves(:)
  type(troth_handle), pointer :: values(:)
  real(8) :: plain(2, 2)
  integer :: i, number

  call troth_register("weigh", weigh, troth_any)
  call troth_start()
  cells%depth = reshape([(i, i=1, 6)], shape(cells))
  call expect_depths(troth_array(depths_of(cells(:, 2))), [4, 5, 6], "a function's pointer is read")
  call troth_get(troth_array(plain(1, 2:1)), plain(2:1, :))
  depths => cells%depth
  backwards => cells(3:1:-1, 1)%depth
  call use_depths(depths, backwards)
  call expect(all(nint(reshape(cells%depth, [6])) == [10, 20, 30, 40, 50, 60]), "a pointer is written")
  waves => cells(:, 1)%wave
  call use_waves(waves)
  call expect(all([(nint(real(cells(i, 1)%wave)), i=1, 3)] == [1, 3, 5]), "complex numbers are written")
  do i = 1, 3
    cells(i, 1)%other = troth_array(9)
  end do
  values => cells(:, 1)%value
  call use_handles(values)
  do i = 1, 3
    call troth_get(cells(i, 1)%value, number)
    call expect(number == i, "handles are assigned")
    call troth_get(cells(i, 1)%other, number)
    call expect(number == 9, "other handles are spared")
  end do
  call use_any_cells(cells(:, 1))
  call use_unsized(plain)
  call expect(all(nint(cells%before) == -1 .and. nint(cells%after) == -2), "neighbours are spared")
  print "(a)", "checked"
end program
