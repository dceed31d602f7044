// The tasks that earlier attempts left running, as a later one sees them. job/lingering.hpp is their own
// side.
//
// A task is a lingerer's *rerun* if it has its name, or its kind, arguments and inputs: a program may number
// its tasks differently after a restart. Every domain knows them all, and sends a rerun to the domain on its
// lingerer's machine. There it lies in no queue until the lingerer is over, and to a checkpoint it has not
// run. It then starts as any other. If it has both the name and the very arguments and inputs, it returns
// that one's value.
//
// Meanwhile the lingerer's worker runs only what no other may. So the machine has no more tasks running than
// workers, and the job is never quiet: it neither ends, offers groups, nor is judged to be short of memory.
#pragma once

#include <map>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

class Worker;

// Of all that a plain task can learn from these. It cannot read a future, or tell one from another.
using Fingerprint = std::array<std::uint64_t, 2>;

// Hashes an input or a buffer only once, and knows it by its address. So all the tasks that one is given must
// have had theirs since before its first use.
class Fingerprinter {
 public:
  [[nodiscard]] Fingerprint of(const TaskSpec& spec, Parcel& arguments, std::span<Parcel* const> inputs);

 private:
  Fingerprint of_shared(Bytes bytes);

  std::map<std::pair<const std::byte*, std::size_t>, Fingerprint> known_;
};

// Throws std::exception if the disk fails. Requires: the value has no handle.
void write_lingered(const Domain& domain, std::uint64_t name, const Fingerprint& of_task, Parcel& value);

// These three are for the housekeeper. The first comes before the domain has any task.
void seat_lingerers(ThreadContext& context);
void hear_of_lingerers(Worker& context, const launch::LingererNews& news);
void free_seats(ThreadContext& context);

// For a simulator's checks.
[[nodiscard]] bool awaits_lingerer(const Domain& domain, const Task& task);
// Any thread may call it. As `taken` in launch/lingering.hpp.
[[nodiscard]] std::vector<std::pair<std::uint64_t, Epoch>> taken_values(const Domain& domain);

// Whether the cut that ends this epoch lacks the work of a lingerer that a task waits for. A hold then waits
// for it, as for any running task.
[[nodiscard]] bool passes_lingerer(const Domain& domain, Epoch epoch);

// If a lingerer has the task's name, the task is to go to that one's domain, stay there, and be looked at
// soon. Requires: no domain has admitted it.
void steer_to_lingerer(const Domain& domain, Task& task);

}  // namespace troth::runtime
