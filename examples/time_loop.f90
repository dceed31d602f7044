! Heat in a rod, as time_loop.cpp has it. The main program decides when to stop, and the strips stay on the cluster.
!
!   time_loop [STEPS at most]
module heat
  use, intrinsic :: iso_fortran_env, only: real64
  use troth
  implicit none
  integer, parameter :: strips = 8, cells = 4096

contains

  ! An ordinary kernel, which knows nothing of Troth.
  pure subroutine diffuse(before, own, after, rate, next)
    real(real64), intent(in) :: before, own(cells), after, rate
    real(real64), intent(out) :: next(cells)
    real(real64) :: padded(0:cells + 1)
    padded = [before, own, after]
    next = own + rate*((padded(0:cells - 1) - 2*own) + padded(2:cells + 1))
  end subroutine

  subroutine step(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    real(real64), pointer :: left(:), own(:), right(:), next(:)
    real(real64) :: rate
    call troth_view(arguments(1), left, cells)
    call troth_view(arguments(2), own, cells)
    call troth_view(arguments(3), right, cells)
    call troth_get(arguments(4), rate)
    call troth_allocate(result, next, cells)
    if (troth_failed()) return
    call diffuse(left(cells), own, right(1), rate, next)
  end subroutine

  subroutine roughness(arguments, result)
    type(troth_handle), intent(in) :: arguments(:)
    type(troth_handle), intent(inout) :: result
    real(real64), pointer :: strip(:)
    real(real64) :: most
    integer :: k
    most = 0
    do k = 1, size(arguments)
      call troth_view(arguments(k), strip)
      most = max(most, maxval(abs(strip(2:) - strip(:size(strip) - 1))))
    end do
    result = troth_array(most)
  end subroutine

end module

program time_loop
  use heat
  implicit none
  type(troth_handle) :: rod(0:strips - 1), old(0:strips - 1), answer
  real(real64) :: rough
  character(20) :: word
  integer :: most_steps = 150, steps, k, i

  call troth_register("step", step, 4)
  call troth_register("roughness", roughness, troth_any)
  call troth_start()

  call get_command_argument(1, word)
  if (word /= "") read (word, *) most_steps
  do k = 0, strips - 1
    rod(k) = troth_array([(real(mod(k*cells + i, 7), real64), i=0, cells - 1)])
  end do
  do steps = 1, most_steps
    old = rod
    do k = 0, strips - 1
      call troth_call(rod(k), "step", [old(modulo(k - 1, strips)), old(k), old(modulo(k + 1, strips)), &
                                       troth_array(0.25_real64)])
    end do
    call troth_call(answer, "roughness", rod)
    call troth_get(answer, rough)
    print "(a, i4, a, es22.16)", "step ", steps, " has roughness ", rough
    if (rough < 1e-6_real64) exit
  end do
end program
