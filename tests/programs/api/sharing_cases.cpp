// Readers that share one decoded copy, and last readers that update a buffer in place.
#include <algorithm>
#include <set>
#include <troth/any.hpp>

#include "cases.hpp"

namespace {

using Table = std::map<long, std::string>;

Table table_of(long first) {
  Table table;
  for (long key = 0; key < 200; ++key) table[key] = std::to_string(first + key);
  return table;
}

// Counts how often this process has decoded one.
struct Counted {
  static inline std::atomic<long> loads = 0;
  Table table;
};

}  // namespace

template <>
struct troth::value_traits<Counted> {
  static constexpr bool shareable = true;
  static const Table& save(const Counted& counted) { return counted.table; }
  static Counted load(Table table) {
    ++Counted::loads;
    return {std::move(table)};
  }
};

namespace {

long look_up(const Counted& counted, long key) { return std::stol(counted.table.at(key)); }
long loads_here() { return Counted::loads; }

task<long> await_and_look_up(future<Counted> value, long key) {
  const Counted& counted = co_await value;
  co_return look_up(counted, co_await spawn<same<long>>(key));
}

task<long> look_up_later(const Counted& counted, long key) {
  co_return look_up(counted, co_await spawn<same<long>>(key));
}

template <auto Read>
task<> expect_a_shared_copy() {
  const long before = co_await spawn<loads_here>(on(1));
  const future<Counted> value = ready(Counted{table_of(0)});
  std::vector<future<long>> found;
  for (long i = 0; i < 1000; ++i) found.push_back(spawn<Read>(on(1), value, i % 200));
  expect_equal(co_await spawn<sum>(found), 5 * 199 * 100);
  expect(co_await spawn<loads_here>(on(1)) - before < 50);
}

CASE(readers_by_const_reference_share_a_copy) {
  co_await expect_a_shared_copy<look_up>();
  co_await expect_a_shared_copy<await_and_look_up>();
  co_await expect_a_shared_copy<look_up_later>();
}

struct alignas(64) Wide {
  std::array<long, 8> words;
  friend bool operator==(const Wide&, const Wide&) = default;
};

template <class T>
bool lie_together(const std::vector<T>& one, const std::vector<T>& again, const std::vector<T>& given) {
  const auto is_aligned = [](const std::vector<T>& elements) {
    return reinterpret_cast<std::uintptr_t>(elements.data()) % std::max<std::size_t>(16, alignof(T)) == 0;
  };
  expect(is_aligned(one) && is_aligned(given) && one == given && std::vector<T>(again) == given);
  return one.data() == again.data();
}

CASE(a_large_vector_is_read_in_place) {
  for (const std::size_t count : {1024, 1025, 20'000}) {
    const std::vector<char> letters(count, 'x');
    const std::vector<Wide> wides(count, {{1, 2, 3}});
    const auto read = [count](const auto& vector) {
      const auto value = ready(vector);
      return spawn<lie_together<std::ranges::range_value_t<decltype(vector)>>>(on(count), value, value,
                                                                               vector);
    };
    expect(co_await read(letters) && co_await read(wides));
  }
}

struct Indexed {
  Table table;
  buffer<long> numbers;
  future<long> more;
};

future<long> read_all(const Indexed& value) {
  return spawn<add>(std::stol(value.table.at(0)) + value.numbers[0], value.more);
}

CASE(a_shared_copy_is_never_that_of_an_earlier_value) {
  for (long round = 0; round < 60; ++round) {
    const future<Indexed> value = ready(Indexed{table_of(round), counting(9, round), ready(round)});
    std::vector<future<long>> reads(8);
    for (auto& read : reads) read = spawn<read_all>(on(round), value);
    expect_equal(co_await spawn<sum>(reads), round * 3 * 8);
  }
}

struct Memo {
  Table table;
  mutable long reads = 0;
};

long count_read(const Memo& memo) { return ++memo.reads; }

CASE(a_value_with_a_mutable_member_is_not_shared) {
  const future<Memo> value = ready(Memo{table_of(0)});
  std::vector<future<long>> reads(100);
  for (auto& read : reads) read = spawn<count_read>(on(1), value);
  expect_equal(co_await spawn<sum>(reads), 100);
}

long number_in(const Counted& counted) { return look_up(counted, 7); }
long number_in(const Memo& memo) { return count_read(memo); }
long number_in(const Indexed& value) { return value.numbers[0]; }

struct Numbered {
  long (*number)(const void*);

  template <class Value>
  static constexpr Numbered of() {
    return {[](const void* value) { return number_in(*static_cast<const Value*>(value)); }};
  }
};

struct Scaled {
  troth::any<Numbered> value;
  long factor;
};

long read_scaled(const Scaled& scaled) {
  return scaled.factor * scaled.value.calls().number(scaled.value.get());
}
Scaled copy_scaled(const Scaled& scaled) { return scaled; }

future<long> read_often(const troth::any<Numbered>& held) {
  const future<Scaled> value = spawn<copy_scaled>(on(0), Scaled{held, 2});
  std::vector<future<long>> reads(1000);
  for (auto& read : reads) read = spawn<read_scaled>(on(1), value);
  return spawn<sum>(reads);
}

CASE(an_any_arrives_whole_and_is_shared_only_as_its_value_would_be) {
  using Any = troth::any<Numbered>;
  const long before = co_await spawn<loads_here>(on(1));
  expect_equal(co_await read_often(Any::of(Counted{table_of(0)})), 14'000);
  expect(co_await spawn<loads_here>(on(1)) - before < 50);
  expect_equal(co_await read_often(Any::of(Memo{table_of(0)})), 2000);
  expect_equal(co_await read_often(Any::of(Indexed{table_of(0), counting(9, 5), ready(1L)})), 10'000);
}

struct Tile {
  buffer<long> elements;
  std::uintptr_t address = 0;
  long copies = 0;
};

Tile new_tile() {
  Tile tile{counting(1000, 0)};
  tile.address = reinterpret_cast<std::uintptr_t>(tile.elements.data());
  return tile;
}

Tile increment(Tile tile) {
  tile.elements = troth::writable(std::move(tile.elements));
  for (long& element : std::span(tile.elements.mutable_data(), tile.elements.size())) ++element;
  const auto address = reinterpret_cast<std::uintptr_t>(tile.elements.data());
  tile.copies += std::exchange(tile.address, address) != address ? 1 : 0;
  return tile;
}

// A checkpoint, or a step that starts before the last has quite ended, costs a copy.
CASE(the_last_reader_of_a_buffer_updates_it_in_place) {
  future<Tile> tile = spawn<new_tile>(on(1));
  for (long step = 0; step < 200; ++step) tile = spawn<increment>(on(1), std::move(tile));
  const Tile& last = co_await tile;
  expect(counts_from(last.elements, 200));
  // Handles that the spawner has only just dropped keep a value shared on another machine.
  if (troth::machines() == 1) expect(last.copies < 100, std::to_string(last.copies));
}

future<Tile> forward_tile(future<Tile> tile) { return tile; }
Tile copy_of(const Tile& tile) { return tile; }

CASE(an_update_is_never_seen_by_another_holder) {
  for (long i = 0; i < 30; ++i) {
    const future<Tile> held = spawn<new_tile>(on(i));
    const Tile own = new_tile();
    const std::vector updates{spawn<increment>(on(i), held),
                              spawn<increment>(on(i), spawn<forward_tile>(on(i), held)),
                              spawn<increment>(on(i), spawn<copy_of>(on(i), held)),
                              spawn<increment>(on(i), own), spawn<increment>(on(i), own)};
    for (const future<Tile>& update : updates) expect(counts_from((co_await update).elements, 1));
    expect(counts_from((co_await held).elements, 0) && counts_from(own.elements, 0));
    expect(counts_from((co_await spawn<copy_of>(on(i), held)).elements, 0));
  }
}

}  // namespace
