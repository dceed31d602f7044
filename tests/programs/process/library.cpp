// A plug-in that has a task of its own.
#include <troth/troth.hpp>

namespace {

long scale(long x) { return FACTOR * x; }

}  // namespace

extern "C" void start_scaling(troth::future<long>* result, unsigned machine) {
  *result = troth::spawn<scale>({.place = troth::on_machine(machine), .pinned = true}, 100);
}
