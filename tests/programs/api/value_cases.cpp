// What may be a value, and buffers.
#include <algorithm>
#include <bit>
#include <limits>
#include <map>
#include <set>

#include "cases.hpp"

namespace {

enum class Colour : std::uint8_t { red, green = 200 };

struct Padded {
  char small;
  double large;
  bool flag;
  bool operator==(const Padded&) const = default;
};

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Record {
  std::string name;
  std::vector<Padded> rows;
  std::optional<std::variant<Colour, std::string, std::vector<int>>> choice;
  std::array<std::pair<short, std::string>, 2> pairs;
  std::tuple<std::complex<double>, Nothing, std::uint64_t> rest;
  bool operator==(const Record&) const = default;
};

template <class T>
void expect_same(const T& arrived, const T& sent) {
  expect(arrived == sent, std::source_location::current().function_name());
}

template <class... Types>
std::vector<future<void>> round_trips(const Types&... values) {
  return {spawn<expect_same<Types>>(on(0), spawn<same<Types>>(on(1), values), values)...};
}

CASE(every_kind_of_value_survives_a_trip) {
  const Record full{std::string("a\0b\xff", 4),
                    {{'x', 1.5, true}, {'y', -2, false}},
                    Colour::green,
                    {{{1, "one"}, {2, ""}}},
                    {{1, -1}, {}, UINT64_MAX}};
  const auto trips = round_trips(
      'c', true, -1.25F, 1e300L, Colour::green, Nothing(), std::string(),
      std::vector<bool>{true, false, true}, std::vector<std::vector<std::string>>{{}, {"", "x"}},
      std::array<int, 0>(), std::optional<int>(), std::optional<std::optional<int>>(std::optional<int>()),
      std::variant<int, int>(std::in_place_index<1>, 5), std::variant<std::monostate, long>(), std::tuple<>(),
      std::vector<Nothing>(3), Record(), full, std::vector<Record>(100, full), std::string(3 << 20, 'z'));
  for (const auto& trip : trips) co_await trip;
}

struct Bits {
  int small : 3;
  unsigned large : 21;
  bool operator==(const Bits&) const = default;
};

struct [[gnu::packed]] Packed {
  char tag;
  long wide;
  short narrow : 5;
  bool operator==(const Packed&) const = default;
};

struct Fixed {
  const int number;
  bool operator==(const Fixed&) const = default;
};

struct Preset {
  const int number = 7;
  bool operator==(const Preset&) const = default;
};

CASE(bit_fields_and_packed_or_constant_members_survive_a_trip) {
  const auto trips = round_trips(Bits{-3, 1234567}, Packed{'p', 1L << 40, -7}, Fixed{9},
                                 std::vector<Bits>{{1, 2}, {3, 4}}, std::vector<Fixed>{{1}, {2}});
  for (const auto& trip : trips) co_await trip;
}

CASE(preset_constants_and_long_doubles_survive_a_trip) {
  const auto trips = round_trips(std::vector<Preset>{{1}, {}}, std::vector{1.0L / 3, -1e4000L},
                                 std::complex(1.0L / 7, 1e-4000L));
  for (const auto& trip : trips) co_await trip;
}

CASE(maps_and_sets_survive_a_trip) {
  const auto trips = round_trips(std::map<std::string, std::set<int>>{{"a", {3, 1}}, {"b", {}}},
                                 std::set<int, std::greater<>>{1, 2, 3}, std::map<int, int>(),
                                 std::multimap<int, char>{{1, 'z'}, {1, 'a'}, {0, 'm'}});
  for (const auto& trip : trips) co_await trip;
}

void set_to_keys(std::map<long, troth::promise<long>> promises) {
  for (auto& [key, promised] : promises) promised.set_value(key);
}

CASE(a_map_carries_promises) {
  std::map<long, troth::promise<long>> promises;
  const auto seven = promises[7].get_future();
  spawn<set_to_keys>(on(1), std::move(promises));
  expect_equal(co_await seven, 7L);
}

CASE(floating_point_bits_are_kept) {
  for (const std::uint64_t bits : {0x8000000000000000UL, 0x7ff8000000001234UL, 1UL}) {
    const double back = co_await spawn<same<double>>(on(1), std::bit_cast<double>(bits));
    expect_equal(std::bit_cast<std::uint64_t>(back), bits);
  }
}

struct Tree {
  long weight;
  std::vector<future<Tree>> children;
};

Tree grow(int depth) {
  Tree tree{1, {}};
  for (int child = 0; child < depth; ++child)
    tree.children.push_back(spawn<grow>(on(depth + child), depth - 1));
  return tree;
}

future<long> weigh(const Tree& tree) {
  std::vector<future<long>> weights(1, ready(tree.weight));
  for (const auto& child : tree.children) weights.push_back(spawn<weigh>(on(weights.size()), child));
  return spawn<sum>(weights);
}

CASE(a_struct_may_hold_futures_of_itself) {
  expect_equal(co_await spawn<weigh>(spawn<grow>(5)), 1 + 5 + 20 + 60 + 120 + 120);
}

long scribble(std::vector<long> mine) {
  for (long& element : mine) ++element;
  return sum(mine);
}

CASE(each_reader_has_its_own_copy_of_a_vector) {
  const auto shared = ready(std::vector<long>(100, 1));
  std::vector<future<long>> sums(20);
  for (auto& one : sums) one = spawn<scribble>(shared);
  expect_equal(co_await spawn<sum>(sums), 20 * 200);
}

template <class T>
std::uintptr_t address_of(const buffer<T>& elements) {
  return reinterpret_cast<std::uintptr_t>(elements.data());
}

void expect_aligned(const std::string& /*odd_prefix*/, const std::vector<buffer<long>>& buffers) {
  for (const auto& one : buffers)
    expect(address_of(one) % 64 == 0 && counts_from(one, static_cast<long>(one.size())));
}

CASE(buffers_are_aligned_and_intact_on_every_node) {
  std::vector<buffer<long>> buffers;
  for (const long size : {1, 0, 3, 8, 9, 1001, 70'000, 1'200'000}) buffers.push_back(counting(size, size));
  expect_aligned("", buffers);
  for (std::uint32_t node = 0; node < std::min(troth::nodes(), 4U); ++node) {
    co_await spawn<expect_aligned>(on(node), "odd", buffers);
    co_await spawn<expect_aligned>(on(node), "odd", ready(buffers));
  }
}

CASE(a_buffer_reads_like_a_container) {
  const buffer<long> three = counting(3, 7);
  expect(three.size() == 3 && !three.empty() && three[2] == 9 && three.end() - three.begin() == 3);
  expect(three.span().data() == three.data() && three.span().size() == 3);
  const buffer<long> none = co_await spawn<same<buffer<long>>>(on(1), buffer<long>());
  expect(none.empty() && none.begin() == none.end() && buffer<long>(0).empty());
}

CASE(a_buffer_that_is_moved_is_never_copied_inside_a_machine) {
  buffer<long> made = counting(5000, 0);
  const std::uintptr_t built_at = address_of(made);
  const future<buffer<long>> value = ready(std::move(made));
  const buffer<long>& read = co_await value;
  expect_equal(address_of(read), built_at);
  expect_equal(address_of(buffer<long>(read)), built_at);
  const std::uint32_t neighbour = troth::machines() == 1 ? troth::nodes() - 1 : troth::this_node();
  expect_equal(co_await spawn<address_of<long>>(on(neighbour), read), built_at);
  expect_equal(co_await spawn<address_of<long>>(on(neighbour), value), built_at);

  std::vector<buffer<long>> nested(1);
  nested[0] = counting(5000, 0);
  const std::uintptr_t nested_at = address_of(nested[0]);
  const auto back = co_await spawn<same<std::vector<buffer<long>>>>(on(neighbour), std::move(nested));
  expect_equal(address_of(back[0]), nested_at);
}

CASE(a_buffer_that_is_sent_often_unchanged_is_copied_once) {
  const buffer<long> made = counting(5000, 0);
  const std::uintptr_t first = address_of(buffer<long>(made));
  expect_equal(co_await spawn<address_of<long>>(on(troth::this_node()), made), first);
  expect_equal(address_of(co_await ready(made)), first);
}

long last_of(const buffer<long>& elements) { return elements[elements.size() - 1]; }
long last_inside(const std::optional<buffer<long>>& held) { return last_of(*held); }

CASE(a_reader_sees_a_buffer_as_it_was_sent) {
  std::optional<buffer<long>> scratch(std::in_place, 1000);
  const std::span out(scratch->mutable_data(), scratch->size());
  std::vector<future<long>> seen;
  std::vector<long> wanted;
  const auto refill = [&] { std::ranges::fill(out, wanted.emplace_back(wanted.size() % 3)); };
  for (long i = 0; i < 50; ++i) {
    refill();
    seen.push_back(spawn<last_of>(on(i), *scratch));
    refill();
    seen.push_back(spawn<last_inside>(on(i), scratch));
    refill();
    seen.push_back(spawn<last_of>(on(i), ready(*scratch)));
    refill();
    promise<buffer<long>> later;
    later.set_value(*scratch);
    seen.push_back(spawn<last_of>(on(i), later.get_future()));
    refill();
    seen.push_back(spawn<last_of>(on(i), buffer<long>(*scratch)));
  }
  expect(co_await spawn<same<std::vector<long>>>(seen) == wanted);
}

// Its destructor is a loop, so that only the runtime's recursion is tested.
class Nest {
 public:
  explicit Nest(std::vector<Nest> inner = {}) : inner_(std::move(inner)) {}
  Nest(Nest&&) = default;
  Nest& operator=(Nest&&) = default;
  ~Nest() {
    while (!inner_.empty()) inner_ = std::vector(std::move(inner_[0].inner_));
  }
  [[nodiscard]] const std::vector<Nest>& inner() const { return inner_; }

 private:
  std::vector<Nest> inner_;
};

}  // namespace

template <>
struct troth::value_traits<Nest> {
  static const std::vector<Nest>& save(const Nest& nest) { return nest.inner(); }
  static Nest load(std::vector<Nest> inner) { return Nest(std::move(inner)); }
};

namespace {

Nest nested(long depth) {
  Nest nest;
  for (; depth > 0; --depth) {
    std::vector<Nest> inner;
    inner.push_back(std::move(nest));
    nest = Nest(std::move(inner));
  }
  return nest;
}

long depth_of(const Nest& nest) {
  long depth = 0;
  for (const Nest* at = &nest; !at->inner().empty(); at = at->inner().data()) ++depth;
  return depth;
}

// Sanitizers cannot follow a change of stack.
SPECIAL_CASE(a_value_may_nest_deeper_than_any_stack) {
  expect_equal(co_await spawn<depth_of>(on(1), spawn<nested>(on(0), 3'000'000L)), 3'000'000);
}

CASE(a_buffer_is_frozen_once_copied_set_or_sent) {
  const auto frozen = [](buffer<long>& one) {
    return !refusal_of([&] { (void)one.mutable_data(); }).empty();
  };
  buffer<long> original(4);
  buffer<long> moved = std::move(original);
  expect(!frozen(moved));
  buffer<long> copy = moved;
  expect(frozen(moved) && frozen(copy));

  buffer<long> set = counting(4, 0);
  promise<buffer<long>>().set_value(set);
  expect(frozen(set));
  buffer<long> sent = counting(4, 0);
  buffer<long> received = co_await spawn<same<buffer<long>>>(on(1), sent);
  expect(frozen(sent) && frozen(received));
}

constexpr std::size_t limit = std::size_t{2} << 30;

// Nothing here touches the memory, so these need only address space.
buffer<char> too_large() { return buffer<char>(limit + 1); }
std::vector<buffer<char>> too_many() { return std::vector<buffer<char>>(3, buffer<char>(limit / 2)); }
future<void> too_much_to_pass() {
  return spawn<expect_aligned>("", std::vector<buffer<long>>(3, buffer<long>(limit / 16)));
}

CASE(more_than_the_size_limit_is_refused) {
  const std::string one = co_await spawn<error_of<buffer<char>>>(spawn<too_large>());
  expect_mentions(one, {"2 GiB"});
  const std::string several = co_await spawn<error_of<std::vector<buffer<char>>>>(spawn<too_many>());
  expect_mentions(several, {"2 GiB"});
  const std::string passed = co_await spawn<error_of<void>>(spawn<too_much_to_pass>());
  expect_mentions(passed, {"2 GiB"});
  expect_mentions(refusal_of([] { buffer<double> overflowing(SIZE_MAX / 4); }), {"2 GiB"});
}

buffer<char> largest() {
  buffer<char> bytes(limit);
  bytes.mutable_data()[0] = 'a';
  bytes.mutable_data()[limit - 1] = 'z';
  return bytes;
}

bool is_largest(const buffer<char>& bytes) {
  return bytes.size() == limit && bytes[0] == 'a' && bytes[limit - 1] == 'z';
}

SPECIAL_CASE(a_value_of_the_size_limit_arrives) {
  expect(co_await spawn<is_largest>(on(1), spawn<largest>(on(0))));
}

}  // namespace
