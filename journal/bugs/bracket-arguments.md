# Arguments in square brackets were split

- **Found by:** a model testing the clients.
- **How it showed:** `[10,20,40]` reached the program as three arguments, and `[]` as none.
- **Cause:** CLI11 reads `[a,b]` as a list in any positional that takes several words.
- **Fix:** The parser only counts the program's words, which are then taken from `argv` (cli/options.cpp).
- **Test:** tests/attempts/test_attempts.py, `test_arguments_arrive_as_they_were_given`, with generated words, and its namesakes
  over ssh and under Slurm.
- **Cost:** Nothing.
- **Tried:** Cutting `argv` at `--` would miss `troth run ./program [a]`, which has none. Without `allow_extra_args` the
  positional stops at one word.
