! The procedures of troth.F90 that exist for each type. A pointer that cannot be given has no elements.
! They pack sections themselves: for a `contiguous` parameter, gfortran 12 forgets to pack an associate name.

  function TYPED(array)(elements) result(handle)
    ELEMENT, intent(in), target :: elements(..)
    type(troth_handle) :: handle
    ELEMENT, allocatable, target :: packed(:)
    type(c_ptr) :: first
    first = c_null_ptr
    if (is_contiguous(elements)) then
      first = c_loc(elements)
    else if (size(elements) > 0) then
      select rank (elements)
#define STATEMENT packed = reshape(elements, [size(elements)])
#include "troth_ranks.inc"
      end select
      first = c_loc(packed)
    end if
    handle%id = transfer(c_array(CODE, first, size(elements, kind=c_int64_t)), handle%id)
  end function

  subroutine TYPED(allocate)(array, elements, count, stat)
    type(troth_handle), intent(inout) :: array
    ELEMENT, pointer, intent(out) :: elements(:)
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    ELEMENT, target, save :: none(0)
    type(c_ptr) :: first
    first = c_allocate(array, CODE, int(count, c_int64_t))
    elements => none
    if (c_associated(first)) call c_f_pointer(first, elements, [count])
    call check(c_associated(first), stat)
  end subroutine

  subroutine TYPED(get)(from, elements, stat)
    type(troth_handle), intent(in) :: from
    ELEMENT, intent(inout), target :: elements(..)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: packed(:)
    logical :: succeeded
    if (is_contiguous(elements)) then
      succeeded = c_get(from, CODE, c_loc(elements), size(elements, kind=c_int64_t)) == 0
    else
      allocate (packed(size(elements)))
      succeeded = c_get(from, CODE, c_loc(packed), size(packed, kind=c_int64_t)) == 0
      select rank (elements)
#define STATEMENT if (succeeded) elements = reshape(packed, shape(elements))
#include "troth_ranks.inc"
      end select
    end if
    call check(succeeded, stat)
  end subroutine

  subroutine TYPED(view)(from, elements, count, stat)
    type(troth_handle), intent(in) :: from
    ELEMENT, pointer, intent(out) :: elements(:)
    integer, intent(in), optional :: count
    integer, intent(out), optional :: stat
    ELEMENT, target, save :: none(0)
    type(c_ptr) :: first
    integer(c_int64_t) :: wanted
    wanted = troth_any
    if (present(count)) wanted = count
    first = c_view(from, CODE, wanted)
    elements => none
    if (c_associated(first)) call c_f_pointer(first, elements, [c_count(from)])
    call check(c_associated(first), stat)
  end subroutine

#undef ELEMENT
#undef CODE
#undef TYPED
