! Troth for Fortran: troth.h, with arrays of any rank. See docs/programs/c-and-fortran.md.
! It is compiled with the program, since a module's file is good only for the compiler that made it.
!
! It never indexes a caller's array, since gfortran misplaces the elements of a pointer to a record's component.
! The library copies them, by the array's C descriptor.
!
! Outside a task, a call that fails stops the program unless it is given `stat`.
module troth
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  implicit none
  private
  public :: troth_handle, troth_any, troth_function, troth_register, troth_start, troth_finish, troth_call
  public :: troth_array, troth_move, troth_unread, troth_allocate, troth_get, troth_view, troth_promise, troth_set
  public :: assignment(=), troth_release, troth_fail, troth_failed, troth_error, troth_let_linger

  integer, parameter :: troth_any = -1

  type, bind(c) :: troth_handle
    integer(c_int64_t), private :: id = 0
  end type

  abstract interface
    subroutine troth_function(arguments, result)
      import
      type(troth_handle), intent(in) :: arguments(:)
      type(troth_handle), intent(inout) :: result
    end subroutine
  end interface

  interface assignment(=)
    module procedure assign
  end interface
  interface troth_array
    module procedure array_i8, array_i32, array_i64, array_r32, array_r64, array_c32, array_c64
  end interface
  interface troth_allocate
    module procedure allocate_i8, allocate_i32, allocate_i64, allocate_r32, allocate_r64, allocate_c32, allocate_c64
  end interface
  interface troth_get
    module procedure get_i8, get_i32, get_i64, get_r32, get_r64, get_c32, get_c64
  end interface
  interface troth_view
    module procedure view_i8, view_i32, view_i64, view_r32, view_r64, view_c32, view_c64
  end interface

  interface
    type(troth_handle) function troth_move(from) bind(c)
      import
      type(troth_handle), intent(inout) :: from
    end function
    type(troth_handle) function troth_unread(future) bind(c)
      import
      type(troth_handle), value :: future
    end function
    integer(c_int) function c_register(name, function, arguments, bridge) bind(c, name="troth_register_bridged")
      import
      character(kind=c_char) :: name(*)
      type(c_funptr), value :: function, bridge
      integer(c_int), value :: arguments
    end function
    integer(c_int) function c_let_linger(name) bind(c, name="troth_let_linger")
      import
      character(kind=c_char) :: name(*)
    end function
    integer(c_int) function c_start(argc, argv) bind(c, name="troth_start")
      import
      integer(c_int), value :: argc
      type(c_ptr) :: argv(*)
    end function
    integer(c_int) function c_finish() bind(c, name="troth_finish")
      import
    end function
    integer(c_int) function c_call(result, name, count, arguments, file, line) bind(c, name="troth_call_at")
      import
      type(troth_handle) :: result, arguments(*)
      character(kind=c_char) :: name(*)
      integer(c_int), value :: count, line
      type(c_ptr), value :: file
    end function
    type(troth_handle) function c_array(type, elements, count) bind(c, name="troth_array_described")
      import
      integer(c_int), value :: type
      type(*), intent(in) :: elements(..)
      integer(c_int64_t), value :: count
    end function
    type(c_ptr) function c_allocate(array, type, count) bind(c, name="troth_allocate")
      import
      type(troth_handle) :: array
      integer(c_int), value :: type
      integer(c_int64_t), value :: count
    end function
    integer(c_int) function c_get(from, type, elements, count) bind(c, name="troth_get_described")
      import
      type(troth_handle), value :: from
      integer(c_int), value :: type
      type(*), intent(inout) :: elements(..)
      integer(c_int64_t), value :: count
    end function
    integer(c_int) function c_pack(from, count, packed) bind(c, name="troth_pack_handles")
      import
      type(*), intent(in) :: from(..)
      integer(c_int64_t), value :: count
      type(troth_handle) :: packed(*)
    end function
    integer(c_int) function c_unpack(to, count, packed) bind(c, name="troth_unpack_handles")
      import
      type(*), intent(inout) :: to(..)
      integer(c_int64_t), value :: count
      type(troth_handle), intent(in) :: packed(*)
    end function
    type(c_ptr) function c_view(from, type, count) bind(c, name="troth_view")
      import
      type(troth_handle), value :: from
      integer(c_int), value :: type
      integer(c_int64_t), value :: count
    end function
    integer(c_int64_t) function c_count(of) bind(c, name="troth_count")
      import
      type(troth_handle), value :: of
    end function
    integer(c_int) function c_promise(promise, future, label, file, line) bind(c, name="troth_promise_at")
      import
      type(troth_handle) :: promise, future
      character(kind=c_char) :: label(*)
      type(c_ptr), value :: file
      integer(c_int), value :: line
    end function
    integer(c_int) function c_set(promise, array) bind(c, name="troth_set")
      import
      type(troth_handle), value :: promise, array
    end function
    integer(c_int) function c_copy(to, from) bind(c, name="troth_copy")
      import
      type(troth_handle) :: to
      type(troth_handle), value :: from
    end function
    subroutine c_fail(message) bind(c, name="troth_fail")
      import
      character(kind=c_char) :: message(*)
    end subroutine
    pure type(c_ptr) function c_error() bind(c, name="troth_error")
      import
    end function
    subroutine c_stop_outside_task() bind(c, name="troth_stop_outside_task")
    end subroutine
    pure integer(c_size_t) function c_length(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  subroutine check(succeeded, stat)
    logical, intent(in) :: succeeded
    integer, intent(out), optional :: stat
    if (present(stat)) stat = merge(0, 1, succeeded)
    if (.not. (succeeded .or. present(stat))) call c_stop_outside_task()
  end subroutine

  subroutine pack_handles(handles, packed)
    type(troth_handle), intent(in) :: handles(..)
    type(troth_handle), allocatable, intent(out) :: packed(:)
    allocate (packed(size(handles)))
    call check(c_pack(handles, size(handles, kind=c_int64_t), packed) == 0)
  end subroutine

  subroutine bridge(function, count, arguments, result) bind(c, name="")
    type(c_funptr), value :: function
    integer(c_int), value :: count
    type(troth_handle) :: arguments(count), result
    procedure(troth_function), pointer :: task
    integer :: ignored
    call c_f_procpointer(function, task)
    call task(arguments, result)
    flush (output_unit, iostat=ignored)  ! a node ends without closing Fortran's units
  end subroutine

  subroutine troth_register(name, function, arguments, stat)
    character(*), intent(in) :: name
    procedure(troth_function) :: function
    integer, intent(in) :: arguments
    integer, intent(out), optional :: stat
    call check(c_register(trim(name)//c_null_char, c_funloc(function), int(arguments, c_int), c_funloc(bridge)) == 0, stat)
  end subroutine

  subroutine troth_let_linger(name, stat)
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    call check(c_let_linger(trim(name)//c_null_char) == 0, stat)
  end subroutine

  subroutine troth_start(stat)
    integer, intent(out), optional :: stat
    type :: word
      character(:, kind=c_char), allocatable :: text
    end type
    type(word), target :: words(0:command_argument_count())
    type(c_ptr) :: argv(0:size(words))
    integer :: i, length
    do i = 0, size(words) - 1
      call get_command_argument(i, length=length)
      words(i)%text = repeat(c_null_char, length + 1)
      if (length > 0) call get_command_argument(i, words(i)%text(:length))
      argv(i) = c_loc(words(i)%text)
    end do
    argv(size(words)) = c_null_ptr
    call check(c_start(size(words, kind=c_int), argv) == 0, stat)
  end subroutine

  subroutine troth_finish(stat)
    integer, intent(out), optional :: stat
    call check(c_finish() == 0, stat)
  end subroutine

  subroutine troth_call(result, name, arguments, stat)
    type(troth_handle), intent(inout) :: result
    character(*), intent(in) :: name
    type(troth_handle), intent(in), optional :: arguments(..)
    integer, intent(out), optional :: stat
    type(troth_handle), allocatable :: packed(:)
    if (present(arguments)) then
      call pack_handles(arguments, packed)
    else
      allocate (packed(0))
    end if
    call check(c_call(result, trim(name)//c_null_char, size(packed, kind=c_int), packed, c_null_ptr, 0_c_int) == 0, stat)
  end subroutine

  subroutine troth_promise(promise, future, label)
    type(troth_handle), intent(inout) :: promise, future
    character(*), intent(in) :: label
    call check(c_promise(promise, future, trim(label)//c_null_char, c_null_ptr, 0_c_int) == 0)
  end subroutine

  subroutine troth_set(promise, array)
    type(troth_handle), intent(in) :: promise, array
    call check(c_set(promise, array) == 0)
  end subroutine

  impure elemental subroutine copy(to, from)
    type(troth_handle), intent(inout) :: to
    type(troth_handle), intent(in) :: from
    call check(c_copy(to, from) == 0)
  end subroutine

  ! The sides may overlap, as in a shift, so nothing is released until all has been copied.
  subroutine assign(to, from)
    type(troth_handle), intent(inout) :: to(..)
    type(troth_handle), intent(in) :: from(..)
    type(troth_handle) :: one
    type(troth_handle), allocatable :: old(:), given(:), copies(:)
    select rank (from)
    rank (0); call copy(one, from)
    end select
    select rank (to)
    rank (0)
      if (rank(from) == 0) then
        call troth_release(to)
        to%id = one%id
        return
      end if
    end select
    if (rank(from) /= 0 .and. size(from) /= size(to)) then
      call troth_fail("the sides of an assignment have different numbers of handles")
      call check(.false.)
      return
    end if
    call pack_handles(to, old)
    allocate (copies(size(old)))
    if (rank(from) == 0) then
      call copy(copies, one)
      call troth_release(one)
    else
      call pack_handles(from, given)
      call copy(copies, given)
    end if
    call troth_release(old)
    call check(c_unpack(to, size(to, kind=c_int64_t), copies) == 0)
  end subroutine

  impure elemental subroutine troth_release(handle)
    type(troth_handle), intent(inout) :: handle
    call copy(handle, troth_handle())
  end subroutine

  subroutine troth_fail(message)
    character(*), intent(in) :: message
    call c_fail(trim(message)//c_null_char)
  end subroutine

  logical function troth_failed()
    troth_failed = c_length(c_error()) > 0
  end function

  ! Its length is not deferred, because gfortran would keep that in a static variable.
  function troth_error() result(message)
    character(c_length(c_error())) :: message
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_error(), letters, [len(message)])
    message = transfer(letters, message)
  end function

#define ELEMENT integer(c_int8_t)
#define CODE 1_c_int
#define TYPED(name) name/**/_i8
#include "troth_typed.inc"
#define ELEMENT integer(c_int32_t)
#define CODE 2_c_int
#define TYPED(name) name/**/_i32
#include "troth_typed.inc"
#define ELEMENT integer(c_int64_t)
#define CODE 3_c_int
#define TYPED(name) name/**/_i64
#include "troth_typed.inc"
#define ELEMENT real(c_float)
#define CODE 4_c_int
#define TYPED(name) name/**/_r32
#include "troth_typed.inc"
#define ELEMENT real(c_double)
#define CODE 5_c_int
#define TYPED(name) name/**/_r64
#include "troth_typed.inc"
#define ELEMENT complex(c_float)
#define CODE 6_c_int
#define TYPED(name) name/**/_c32
#include "troth_typed.inc"
#define ELEMENT complex(c_double)
#define CODE 7_c_int
#define TYPED(name) name/**/_c64
#include "troth_typed.inc"

end module
