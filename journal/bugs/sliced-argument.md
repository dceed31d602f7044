# A derived object was sliced to its base

**Found by** a model testing the API.

**How it showed.** A task that took `const Kernel&` ran the base's virtual function, where the plain call ran the derived one.

**Cause.** A reader always makes the declared type, and nothing looked at what the writer really had.

**Fix.** Where the compiler can see it, a derived class for a polymorphic base, or for a base that is a template of it, is a compile error. Otherwise writing the value throws by name. Other conversions of arguments no longer take explicit constructors, as a plain call does not.

**Test.** `an_object_is_never_sent_as_its_base_class` in tests/api/conversion_cases.cpp. Also `an_argument_is_converted_as_in_a_plain_call`, and compile_test.py.

A model reviewing the fix found that `std::cref(derived)` was still sliced, as was anything else that converts to a reference to the base: the conversion made a true base before anything looked.
It now binds a reference, as a plain call does, and looks at that. An empty base that is a template of its derived class is refused even through a reference to the base.
The test is `what_converts_to_a_derived_object_is_not_sent_as_its_base_class`, with more in compile_test.py.
