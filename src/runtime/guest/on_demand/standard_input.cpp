// Only a program that asks for the rest of its standard input pays for the watch on main()'s reads.
#include "runtime/guest/standard_input.hpp"

#include "runtime/guest/other_readers.hpp"
#include "troth/troth.hpp"

namespace {

[[gnu::constructor(102)]] void begin_watch() { troth::runtime::watch_for_other_readers(); }

}  // namespace

troth::future<troth::buffer<char>> troth::standard_input() { return spawn<runtime::read_standard_input>(); }
