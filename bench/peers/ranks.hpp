// What the programs that run under mpirun share.
#pragma once

#include <mpi.h>

#include "driver.hpp"

namespace bench {

// Requires: MPI is initialised.
struct Ranks {
  Ranks() {
    MPI_Comm_rank(MPI_COMM_WORLD, &self);
    MPI_Comm_size(MPI_COMM_WORLD, &count);
  }

  static Word sum(Word part) {
    MPI_Allreduce(MPI_IN_PLACE, &part, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    return part;
  }

  static double latest(double us) {
    MPI_Allreduce(MPI_IN_PLACE, &us, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return us;
  }

  // From when the last rank starts until the last has ended, by their host's one clock.
  template <class Work>
  static double time(const Work& work) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double start = now_us();
    work();
    const double end = latest(now_us());
    return end - latest(start);
  }

  int self = 0;
  int count = 1;
};

}  // namespace bench
