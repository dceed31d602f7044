# One coroutine's rounding got into other tasks' arguments

**Found by** a model testing the programming model.

**How it showed.** A class whose `load` works out a mean gave a plain task 499.6000000000126 for 499.5999999999955, after a coroutine that rounded upwards had awaited it.

**Cause.** The value was decoded in the coroutine's mode, and that copy was then shared. Flags that a hook raised also showed only in the task that happened to decode.

**Fix.** Every value is decoded in the job's mode, and the task's own is applied afterwards. A dropped coroutine's destructors now run in its own mode, which the runtime then leaves.

**Test.** `test_no_reader_can_tell_whether_its_copy_is_shared`, in tests/programs/bits.

**Cost.** One more load of the mode for each await, and for each parameter with a hook or a map.
