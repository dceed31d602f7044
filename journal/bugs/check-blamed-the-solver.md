# `TROTH_CHECK` failed sound programs that use `hmatrix`

**Found by** a model that used Troth as a newcomer.

**How it showed.** "next_turn gave two different results".

**Cause.** That task counts in a static variable on purpose. Another times the kernel, on several machines. Both only steer placement.

**Fix.** Both return futures, which the check does not compare.

**Test.** `test_the_check_for_varying_tasks_finds_none_in_the_library`.

**Cost.** None.
