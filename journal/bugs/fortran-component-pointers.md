# A Fortran pointer to a component sent and overwrote its neighbours

Found by two models, one testing as a newcomer and one reading specifications. With `field => cells%depth` passed to a procedure, `troth_array(field)` sent depths and speeds in turn, and `troth_get` overwrote the speeds. The status was 0.

**Cause.** gfortran keeps the distance between records in the descriptor, but `is_contiguous` and indexing ignore it for a dummy that is no pointer. The module trusted both. Arrays of handles had the same fault in `=` and `troth_call`, where a neighbouring handle was passed or replaced.

**Fix.** The module indexes no caller's array. It hands the C descriptor to `foreign/described.hpp`, which copies by the steps in bytes. `troth_ranks.inc` went, and a section is now copied once and not twice.
The layout is that of gfortran and flang. Another compiler's is refused by name, since its extents do not multiply to the size.

A wrong guess: that the descriptor would also tell an empty expression from an assumed-size array. `pack(x, mask)` with no elements has the very bounds of `a(0:*)`, so both stay refused, now with advice.

**Left.** A model testing the fix took a section of such a pointer inside a procedure. gfortran 12 and 16 then compute a wrong base address, for plain Fortran too, so the descriptor is that of other, valid elements. The manual says so.

**Test.** `test_arrays_of_components_are_read_and_written_in_place` in tests/programs/fortran, with gfortran 12 and 16. **Cost.** `troth_call` allocates one small array.
