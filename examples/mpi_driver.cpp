// An MPI program whose first rank hands the heavy part of each step to a cluster. The others never call, so
// they have no job.
//
//   mpirun -n 3 mpi_driver [TURNS]
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <troth/driver.hpp>
#include <vector>

// How many steps a number takes to reach 1.
long long collatz_steps(long long first, long long count) {
  long long steps = 0;
  for (long long start = first; start < first + count; ++start) {
    for (long long n = start; n > 1; ++steps) n = n % 2 == 0 ? n / 2 : 3 * n + 1;
  }
  return steps;
}

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);  // before MPI_Init, which the processes that run tasks never reach
  MPI_Init(&argc, &argv);
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);

  long long own = 1 + 100000LL * rank;
  std::vector<long long> all(ranks);
  const int turns = argc > 1 ? std::atoi(argv[1]) : 3;
  for (int turn = 1; turn <= turns; ++turn) {
    MPI_Gather(&own, 1, MPI_LONG_LONG, all.data(), 1, MPI_LONG_LONG, 0, MPI_COMM_WORLD);
    if (rank == 0) {
      std::vector<troth::remote<long long>> answers(ranks);
      for (int k = 0; k < ranks; ++k) answers[k] = cluster.call<collatz_steps>(all[k] + turn, 1000);
      for (int k = 0; k < ranks; ++k) all[k] = answers[k].get();
    }
    MPI_Scatter(all.data(), 1, MPI_LONG_LONG, &own, 1, MPI_LONG_LONG, 0, MPI_COMM_WORLD);
    long long total = 0;
    MPI_Reduce(&own, &total, 1, MPI_LONG_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) std::printf("turn %4d of %d ranks takes %lld steps\n", turn, ranks, total);
  }
  MPI_Finalize();
}
