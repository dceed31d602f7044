// Heat in a rod, as an ordinary time loop. main() decides when to stop, and the strips stay on the cluster.
#include <cmath>
#include <cstdio>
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

  int steps = 0;
  double rough = 0;
  while ((rough = cluster.call<roughness>(rod).get()) > 0.01) {
    for (const int end = steps + 10; steps < end; ++steps) {
      const std::vector old = rod;
      for (int k = 0; k < strips; ++k)
        rod[k] = cluster.call<step>(old[(k + strips - 1) % strips], old[k], old[(k + 1) % strips], 0.25);
    }
  }
  std::printf("%d steps, roughness %.17g\n", steps, rough);
}
