! Calls library.f90, which it links or, with -DOPENS, opens. With -DALONE it leaves Troth out.
program caller
  use, intrinsic :: iso_c_binding
#ifndef ALONE
  use troth
#endif
  implicit none
  interface
    subroutine survey() bind(c)
    end subroutine
    type(c_ptr) function dlopen(path, flags) bind(c)
      import
      character(kind=c_char) :: path(*)
      integer(c_int), value :: flags
    end function
    type(c_funptr) function dlsym(library, name) bind(c)
      import
      type(c_ptr), value :: library
      character(kind=c_char) :: name(*)
    end function
  end interface
  procedure(survey), pointer :: found
  integer :: i, seeds

#ifndef ALONE
  call troth_start()
#endif
  call random_seed(size=seeds)
  call random_seed(put=[(i, i=1, seeds)])
  open (10, file="copy.txt")
#ifdef OPENS
  call c_f_procpointer(dlsym(dlopen("./libsurvey.so"//c_null_char, 2_c_int), "survey"//c_null_char), found)
#else
  found => survey
#endif
  call found()
  print "(a)", "the end"
end program
