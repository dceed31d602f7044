# A term that changed the rounding changed its grain's later terms

**Found by** a model testing the API.

**How it showed.** One sum had different bits at grains 1, 10 and 1,000.

**Cause.** The floating-point mode was set once for each task, and a task makes many calls.

**Fix.** Every call of a body, term or `combine` starts in the job's mode. A compiler barrier keeps arithmetic on its own side of the change.

**Test.** `a_call_in_a_loop_changes_the_rounding_for_itself_alone` in tests/api/conversion_cases.cpp.

**Cost.** One call for each index, and tiny bodies are no longer vectorised across indices.
