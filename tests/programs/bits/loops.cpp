// Runs each loop again and again, and then with several grains. The result has a line for each loop: its
// name, and the bits of each run.
#include <bit>
#include <cfenv>
#include <troth/any.hpp>
#include <troth/troth.hpp>

namespace {

using Numbers = std::vector<double>;
using Complex = std::complex<double>;
using troth::future;

struct Roots {
  mutable double guess;

  [[nodiscard]] double of(double square) const { return guess = (guess + square / guess) / 2; }
};

struct ScaledRoots {
  Numbers scales;
  Roots roots;

  [[nodiscard]] double of(double square) const { return scales[0] * roots.of(square); }
};

template <bool IsBytes>
class HiddenRoots {
 public:
  explicit HiddenRoots(double guess) : roots_{guess} {}
  [[nodiscard]] double guess() const { return roots_.guess; }
  [[nodiscard]] double of(double square) const { return roots_.of(square); }

 private:
  Roots roots_;
};

struct RootCalls {
  double (*root)(const void*, double);

  template <class Value>
  static constexpr RootCalls of() {
    return {[](const void* value, double square) { return static_cast<const Value*>(value)->of(square); }};
  }
};

struct AnyRoots {
  troth::any<RootCalls> roots;

  [[nodiscard]] double of(double square) const { return roots.calls().root(roots.get(), square); }
};

// It counts its trips through its hook.
struct Traveller {
  double trips;

  Traveller operator+(Traveller other) const { return {trips + other.trips}; }
};

// Its hook rounds.
struct Third {
  double whole;
};

}  // namespace

template <>
struct troth::value_traits<HiddenRoots<true>> : troth::as_bytes {};
template <>
struct troth::value_traits<HiddenRoots<false>> {
  static double save(const HiddenRoots<false>& roots) { return roots.guess(); }
  static HiddenRoots<false> load(double guess) { return HiddenRoots<false>(guess); }
};
template <>
struct troth::value_traits<Traveller> {
  static double save(const Traveller& traveller) { return traveller.trips; }
  static Traveller load(double trips) { return {trips + 1}; }
};
template <>
struct troth::value_traits<Third> {
  static float save(const Third& third) { return static_cast<float>(third.whole); }
  static Third load(float whole) { return {whole}; }
};

namespace {

constexpr std::int64_t count = 9000;
constexpr std::array<std::int64_t, 8> grains{0, 0, 0, 0, 1, 7, 100, count};

double long_sum(std::int64_t i, const Numbers& v) {
  const double x = (static_cast<double>(i) + 0.5) * v[0];
  return (v[i] + v[i + 1] + v[1] + x + v[2]) / (v[3] + v[i + 2] + x + v[4]) - 1;
}
double repeating_sum(std::int64_t i, const Numbers& v) { return long_sum(i % count, v); }
// A few of its terms raise a flag.
double flagged_sum(std::int64_t i, const Numbers& v) {
  return repeating_sum(i, v) + (i % 1001 == 0 ? 1e-300 : 1) * v[0] * 1e-20;
}
Complex signed_reading(std::int64_t i, const Numbers& v) { return {i % 3 == 0 ? -v[i] : v[i], v[i + 1]}; }
double two_readings(std::int64_t i, const Numbers& v) { return v[i] + v[i + 1] * v[i + 2]; }
template <class Finder>
double root_of(std::int64_t i, const Finder& finder) {
  return finder.of(static_cast<double>(i + 1));
}
Traveller set_out(std::int64_t /*i*/) { return {}; }
Third rounds_up_if_odd(std::int64_t i) {
  const Third third{static_cast<double>(i) / 3};
  if (i % 2 != 0) std::fesetround(FE_UPWARD);
  return third;
}
template <class T>
T add(T left, T right) {
  return left + right;
}

std::uint64_t bits_of(double number) { return std::bit_cast<std::uint64_t>(number); }
std::uint64_t bits_of(Complex number) { return 3 * bits_of(number.real()) + (bits_of(number.imag()) >> 1); }
std::uint64_t bits_of(Traveller traveller) { return bits_of(traveller.trips); }
std::uint64_t bits_of(Third third) { return bits_of(third.whole); }
template <class T>
std::uint64_t bits_of(const std::vector<T>& all) {
  std::uint64_t bits = 0;
  for (const T& each : all) bits = std::rotl(bits, 7) * 31 + bits_of(each);
  return bits;
}

template <class T>
std::string append_bits(const std::string& line, const T& result) {
  return line + ' ' + std::to_string(bits_of(result));
}

// Each run waits for the last, whose time it merges by.
template <const auto& Loop, std::int64_t Count = count, class... Arguments>
future<std::string> run_from(std::size_t turn, const std::string& line, const Arguments&... arguments) {
  if (turn == grains.size()) return troth::ready(line + '\n');
  const auto result = Loop({0, Count, grains.at(turn)}, arguments...);
  const auto longer = troth::spawn<append_bits<typename decltype(result)::value_type>>(line, result);
  return troth::spawn<run_from<Loop, Count, Arguments...>>(turn + 1, longer, arguments...);
}

template <class Finder>
future<std::string> sum_roots(const std::string& name, const Finder& finder) {
  return run_from<troth::parallel_reduce<root_of<Finder>, add<double>>>(0, name, finder);
}

std::string join(const std::vector<std::string>& lines) {
  std::string all;
  for (const std::string& line : lines) all += line;
  return all;
}

Numbers readings(std::uint32_t state, bool has_gaps) {
  Numbers all(count + 2);
  for (double& each : all) {
    state = state * 1664525 + 1013904223;
    const std::uint64_t gap = std::uint64_t{0xfff} << 51 | std::uint64_t{state} << 32;
    each = has_gaps && (state >> 20) % 4 == 0 ? std::bit_cast<double>(gap) : state / 5e9;
  }
  return all;
}

future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<future<std::string>> lines{
      sum_roots("mutable", Roots{10}),
      sum_roots("mutable_beside_a_vector", ScaledRoots{{2}, {10}}),
      sum_roots("mutable_in_bytes", HiddenRoots<true>(10)),
      sum_roots("mutable_behind_a_hook", HiddenRoots<false>(10)),
      sum_roots("mutable_in_an_any", AnyRoots{troth::any<RootCalls>::of(Roots{10})}),
      run_from<troth::parallel_for<root_of<Roots>>>(0, "each_mutable", Roots{10}),
      run_from<troth::parallel_for<set_out>>(0, "each_ones_trips"),
      run_from<troth::parallel_reduce<set_out, add<Traveller>>>(0, "all_trips"),
      run_from<troth::parallel_for<rounds_up_if_odd>>(0, "each_rounded_by_its_hook")};
  for (std::uint32_t seed = 1; seed <= 4; ++seed) {
    const Numbers whole = readings(seed, false);
    const Numbers gappy = readings(seed, true);
    lines.insert(lines.end(),
                 {run_from<troth::parallel_reduce<long_sum, add<double>>>(0, "sum", whole),
                  run_from<troth::parallel_reduce<repeating_sum, add<double>>, 70'001>(0, "blocks", whole),
                  run_from<troth::parallel_reduce<flagged_sum, add<double>>, 70'001>(0, "flagged", whole),
                  run_from<troth::parallel_for<long_sum>>(0, "each", whole),
                  run_from<troth::parallel_reduce<signed_reading, add<Complex>>>(0, "sum_of_nans", gappy),
                  run_from<troth::parallel_for<two_readings>>(0, "each_nan", gappy)});
  }
  return troth::spawn<join>(lines);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
