# Readers saw later writes to a buffer that a temporary only referred to

**Found by** a model testing the API.

**How it showed.** Four spawns with a temporary view of one buffer all read its last contents.

**Cause.** Whatever an rvalue's `save` hook returned counted as given up, so the buffer was frozen and shared with no snapshot.

**Fix.** A saved part is given up only if it lies within the object itself.

**Test.** `a_buffer_that_a_temporary_only_refers_to_is_not_given_up` in tests/api/conversion_cases.cpp. The next case checks that an owned buffer is still not copied.

**Cost.** A filled buffer that a hooked class owns through a pointer is copied once.
