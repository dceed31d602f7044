# A derived object was sliced to its base

**Found by** a model testing the API.

**How it showed.** A task that took `const Kernel&` ran the base's virtual function, where the plain call ran the derived one.

**Cause.** A reader always makes the declared type, and nothing looked at what the writer really had.

**Fix.** Where the compiler can see it, a derived class for a polymorphic base, or for a base that is a template of it, is a compile error. Otherwise writing the value throws by name. Other conversions of arguments no longer take explicit constructors, as a plain call does not.

**Test.** `an_object_is_never_sent_as_its_base_class` in tests/api/conversion_cases.cpp. Also `an_argument_is_converted_as_in_a_plain_call`, and compile_test.py.
