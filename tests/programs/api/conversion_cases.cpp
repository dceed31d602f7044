// A spawn or a loop gives what the plain calls give, or is refused by name.
#include <cfenv>
#include <memory>

#include "cases.hpp"

namespace {

struct Particle {
  int id;
  double mass;
};

struct Interval {
  double low;
  double high;
};

struct Kernel {
  explicit Kernel(long by) : scale(by) {}
  Kernel(const Kernel&) = default;
  virtual ~Kernel() = default;
  [[nodiscard]] virtual long at(long r) const { return scale * r; }
  long scale;
};

struct Shifted : Kernel {
  using Kernel::Kernel;
  [[nodiscard]] long at(long r) const override { return scale * r + 100; }
};

// Its copies share one buffer.
struct View {
  std::shared_ptr<buffer<long>> cells;
};

struct Owner {
  std::vector<buffer<long>> parts;
};

struct Length {
  explicit Length(int feet) : inches(12 * feet) {}
  Length(long given) : inches(given) {}  // NOLINT(*-explicit-constructor)
  long inches;
};

}  // namespace

template <>
struct troth::value_traits<Particle> : troth::as_bytes {};
template <>
struct troth::value_traits<Length> : troth::as_bytes {};
template <>
struct troth::value_traits<Interval> {
  static auto save(const Interval& in) { return std::tuple(in.low, in.high - in.low); }
  static Interval load(double low, double width) { return {low, low + width}; }
};
template <>
struct troth::value_traits<Kernel> {
  static long save(const Kernel& kernel) { return kernel.scale; }
  static Kernel load(long scale) { return Kernel(scale); }
};
template <>
struct troth::value_traits<View> {
  static const buffer<long>& save(const View& view) { return *view.cells; }
  static View load(buffer<long> cells) { return {std::make_shared<buffer<long>>(std::move(cells))}; }
};
template <>
struct troth::value_traits<Owner> {
  static auto save(const Owner& owner) { return std::tie(owner.parts); }
  static Owner load(std::vector<buffer<long>> parts) { return {std::move(parts)}; }
};

namespace {

bool is_odd(long n) { return n % 2 == 1; }
int itself(int n) { return n; }
float tenth(long /*index*/) { return 0.1F; }
double add_doubles(double left, double right) { return left + right; }

CASE(a_reduction_is_as_wide_as_what_combines_its_terms) {
  expect_equal<long>(co_await troth::parallel_reduce<is_odd, add>({0, 1000}), 500);
  expect_equal<long>(co_await troth::parallel_reduce<itself, add>({0, 100000}), 4999950000);
  constexpr auto plus = [](auto left, auto right) { return left + right; };
  expect_equal<long>(co_await troth::parallel_reduce<is_odd, plus>({0, 1000}), 500);
  expect_equal<long>(co_await troth::parallel_reduce<itself, std::plus<long>{}>({0, 100000}), 4999950000);
  expect_equal<double>(co_await troth::parallel_reduce<tenth, add_doubles>({0, 3}), 3 * double{0.1F});
}

std::size_t position(std::size_t index) { return index; }

CASE(a_range_must_fit_the_type_of_the_index) {
  constexpr std::int64_t past = std::int64_t{1} << 31;
  expect_equal((co_await troth::parallel_for<itself>({past - 1, past})).at(0), INT32_MAX);
  expect_mentions(refusal_of([] { troth::parallel_for<itself>({past - 1, past + 1}); }), {"does not fit"});
  expect_mentions(refusal_of([] {
                    troth::parallel_reduce<itself, add>({-past - 1, -past + 1});
                  }),
                  {"does not fit"});
  expect_mentions(refusal_of([] { troth::parallel_for<position>({-1, 1}); }), {"does not fit"});
}

double rounded_up_if_odd(long index) {
  if (is_odd(index)) std::fesetround(FE_UPWARD);
  const volatile double divisor = 3 + static_cast<double>(index);
  return 1 / divisor;
}

CASE(a_call_in_a_loop_changes_the_rounding_for_itself_alone) {
  const double sum = co_await troth::parallel_reduce<rounded_up_if_odd, add_doubles>({0, 1000, 1});
  const std::vector<double> terms = co_await troth::parallel_for<rounded_up_if_odd>({0, 1000, 1});
  for (const std::int64_t grain : {10, 1000}) {
    expect(co_await troth::parallel_reduce<rounded_up_if_odd, add_doubles>({0, 1000, grain}) == sum);
    expect(co_await troth::parallel_for<rounded_up_if_odd>({0, 1000, grain}) == terms);
  }
}

const Particle constant_particle() { return {3, 1.5}; }  // NOLINT(readability-const-return-type)

CASE(a_const_value_is_read_as_it_was_written) {
  expect_equal((co_await spawn<constant_particle>(on(1))).mass, 1.5);
  using Constants = std::tuple<std::optional<const Interval>, std::variant<int, const Interval>,
                               std::array<const Particle, 1>, std::optional<const long double>, int>;
  const Constants got = co_await spawn<same<Constants>>(
      on(1), Constants{Interval{2, 5}, Interval{3, 7}, {{{4, 2.5}}}, 0.1L, 9});
  expect_equal(std::get<0>(got)->high, 5);
  expect_equal(std::get<1>(std::get<1>(got)).high, 7);
  expect_equal(std::get<2>(got)[0].mass, 2.5);
  expect(*std::get<3>(got) == 0.1L && std::get<4>(got) == 9);
}

CASE(an_object_is_never_sent_as_its_base_class) {
  expect_equal(co_await spawn<&Kernel::at>(on(1), Kernel(2), 3), 6);
  const Shifted shifted(2);
  const Kernel& base = shifted;
  expect_mentions(refusal_of([&] { spawn<&Kernel::at>(base, 3); }), {"derived class"});
  expect_mentions(refusal_of([&] { (void)ready<Kernel>(shifted); }), {"derived class"});
  expect_mentions(refusal_of([&] { promise<Kernel>().set_value(shifted); }), {"derived class"});
}

struct Holder {
  Shifted held;
  operator const Kernel&() const { return held; }  // NOLINT(*-explicit-constructor)
};
struct Recipe {
  operator Shifted() const { return Shifted(2); }  // NOLINT(*-explicit-constructor)
};

long kernel_at(long r, const Kernel& kernel) { return kernel.at(r); }

CASE(what_converts_to_a_derived_object_is_not_sent_as_its_base_class) {
  const Kernel plain(2);
  expect_equal(co_await spawn<kernel_at>(3, std::cref(plain)), 6);
  const Holder holder{Shifted(2)};
  const Kernel& base = holder;
  expect_mentions(refusal_of([&] { spawn<kernel_at>(3, std::cref(base)); }), {"derived class"});
  expect_mentions(refusal_of([&] { spawn<kernel_at>(3, holder); }), {"derived class"});
  expect_mentions(refusal_of([&] { spawn<kernel_at>(3, Recipe()); }), {"derived class"});
  expect_mentions(refusal_of([&] { troth::parallel_for<kernel_at>({0, 1}, holder); }), {"derived class"});
}

long inches_of(Length length) { return length.inches; }

CASE(an_argument_is_converted_as_in_a_plain_call) {
  expect_equal(co_await spawn<inches_of>(5), inches_of(5));
}

long first_cell(const View& view, bool /*later*/) { return (*view.cells)[0]; }

CASE(a_buffer_that_a_temporary_only_refers_to_is_not_given_up) {
  const View view{std::make_shared<buffer<long>>(8)};
  long* const out = view.cells->mutable_data();
  promise<bool> later;
  std::vector<future<long>> seen;
  for (long step = 0; step < 4; ++step) {
    std::fill_n(out, 8, step);
    seen.push_back(step < 2 ? spawn<first_cell>(View(view), later.get_future())
                            : spawn<first_cell>(ready(View(view)), later.get_future()));
  }
  later.set_value(true);
  for (long step = 0; step < 4; ++step) expect_equal(co_await seen[step], step);
}

CASE(a_buffer_that_a_hooked_class_owns_is_still_moved) {
  Owner owner;
  owner.parts.push_back(counting(8, 0));
  const long* const memory = owner.parts[0].data();
  const future<Owner> value = ready(std::move(owner));
  expect((co_await value).parts[0].data() == memory);
}

CASE(a_future_that_was_awaited_and_moved_away_is_empty) {
  future<long> value = spawn<add>(2, 3);
  expect_equal(co_await value, 5);
  spawn<same<long>>(std::move(value));
  std::string refusal;
  try {
    co_await value;  // NOLINT(bugprone-use-after-move)
  } catch (const troth::error& error) {
    refusal = error.what();
  }
  expect_mentions(refusal, {"empty future"});
}

CASE(a_future_that_is_assigned_itself_keeps_what_it_gave) {
  future<std::string> value = ready(std::string(100, 'a'));
  const future<std::string> other = ready(std::string(100, 'b'));
  const std::string& given = co_await value;
  value = arguments.size() > 100 ? other : value;
  expect(co_await other != given && given == std::string(100, 'a'));
}

struct Constant {
  const std::vector<double> weights;
  const future<long> next;
};
struct Destructible {  // NOLINT(*-special-member-functions)
  std::vector<double> weights;
  future<long> next;
  ~Destructible() = default;
};

template <class Table>
future<long> follow(const std::vector<Table>& tables) {
  return tables[0].next;
}

template <class Table>
future<long> read_often() {
  const auto tables = ready(std::vector{Table{std::vector<double>(500), ready(1L)}});
  std::vector<future<long>> reads(200);
  for (future<long>& read : reads) read = spawn<follow<Table>>(tables);
  return troth::reduce_futures<add>(reads);
}

// The harness fails a job that leaks.
CASE(a_struct_that_cannot_be_moved_leaks_nothing_when_many_read_it) {
  expect_equal(co_await read_often<Constant>(), 200);
  expect_equal(co_await read_often<Destructible>(), 200);
}

struct Sample {
  long number;
  std::string name;
};

// Each is a better match than Troth's own function of its name.
template <class Sink>
void encode(Sink& /*sink*/, const Sample& /*sample*/) {}
[[maybe_unused]] void finish_with(Sample& /*sample*/) { throw std::logic_error("Troth called finish_with"); }
[[maybe_unused]] void let_go(Sample& /*sample*/) { throw std::logic_error("Troth called let_go"); }

CASE(troth_never_calls_a_function_of_the_program_by_its_name) {
  expect_equal((co_await spawn<same<Sample>>(on(1), Sample{7, "seven"})).name, "seven");
  expect_equal((co_await ready(Sample{8, "eight"})).number, 8);
}

}  // namespace
