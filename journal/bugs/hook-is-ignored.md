# A hook was silently ignored

**Found by** a model testing the core.

**How it showed.** An enum that stood for a name in a table of each process gave "sand sand" for "sand basalt". So did a struct whose `save` lacked `static`.

**Cause.** An enum was sent as its bytes before anything asked for its hook. A `save` that could not be called counted as none.

**Fix.** A hook comes first for every type. A specialisation that is of neither form, or of both, is a compile error, and so is a buffer of a type that has a `save`.

**Test.** `enum_with_hook` in tests/programs/whole, and two refusals in tests/programs/api/compile_test.py.

**Cost.** None.
