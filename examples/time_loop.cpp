// Heat in a rod, as an ordinary time loop. main() decides when to stop, and the strips stay on the cluster.
//
//   time_loop [STEPS at most]
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <troth/driver.hpp>
#include <vector>

using Strip = std::vector<double>;
constexpr int strips = 8;
constexpr int cells = 4096;

Strip build(int index) {
  Strip strip(cells);
  for (int i = 0; i < cells; ++i) strip[i] = (index * cells + i) % 7;
  return strip;
}

Strip step(const Strip& left, const Strip& own, const Strip& right, double rate) {
  Strip next(cells);
  for (int i = 0; i < cells; ++i) {
    const double before = i == 0 ? left.back() : own[i - 1];
    const double after = i == cells - 1 ? right.front() : own[i + 1];
    next[i] = own[i] + rate * (before - 2 * own[i] + after);
  }
  return next;
}

double roughness(const std::vector<Strip>& rod) {
  double most = 0;
  for (const Strip& strip : rod) {
    for (int i = 1; i < cells; ++i) most = std::fmax(most, std::fabs(strip[i] - strip[i - 1]));
  }
  return most;
}

int main(int argc, char** argv) {
  troth::driver cluster(argc, argv);
  std::vector<troth::remote<Strip>> rod(strips);
  for (int k = 0; k < strips; ++k) rod[k] = cluster.call<build>(k);

  const int most_steps = argc > 1 ? std::atoi(argv[1]) : 150;
  for (int steps = 1; steps <= most_steps; ++steps) {
    const std::vector old = rod;
    for (int k = 0; k < strips; ++k)
      rod[k] = cluster.call<step>(old[(k + strips - 1) % strips], old[k], old[(k + 1) % strips], 0.25);
    const double rough = cluster.call<roughness>(rod).get();
    std::printf("step %4d has roughness %.16E\n", steps, rough);
    if (rough < 1e-6) break;
  }
}
