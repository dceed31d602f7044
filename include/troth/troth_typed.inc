! The procedures of troth.F90 that exist for each type. A pointer that cannot be given has no elements.

  function TYPED(array)(elements) result(handle)
    ELEMENT, intent(in) :: elements(..)
    type(troth_handle) :: handle
    handle%id = transfer(c_array(CODE, elements, size(elements, kind=c_int64_t)), handle%id)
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
    ELEMENT, intent(inout) :: elements(..)
    integer, intent(out), optional :: stat
    call check(c_get(from, CODE, elements, size(elements, kind=c_int64_t)) == 0, stat)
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
