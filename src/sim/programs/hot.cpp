#include "sim/programs/hot.hpp"

#include <map>
#include <numeric>

#include "sim/timeline.hpp"
#include "troth/troth.hpp"

namespace troth::sim {
namespace {

using runtime::Topic;
using Order = HotValue::Order;
using Value = buffer<std::uint64_t>;

// Long enough for every reader to attach, on any network worth simulating.
constexpr Duration settling_time = 2s;

struct Record {
  HotValue value;
  std::optional<runtime::Address> address;
  std::map<rma::Peer, HotCounts> by_domain;
  Instant began;
  Instant last_wake;
} record;

void begin_now() { record.began = Timeline::current().now(); }

// Exactly one of the two is valid.
struct Source {
  future<Value> value;
  future<future<Value>> box;
};

Value produce() {
  if (record.value.order != Order::after) spend(settling_time);
  Value value(record.value.bytes / sizeof(std::uint64_t));
  std::uint64_t next = 0;
  for (std::uint64_t& word : std::span(value.mutable_data(), value.size())) word = ++next;
  begin_now();
  return value;
}

std::uint64_t read(const Value& value) {
  record.last_wake = Timeline::current().now();
  std::uint64_t wrong = 0;
  std::uint64_t wanted = 0;
  for (const std::uint64_t word : value) wrong |= word ^ ++wanted;
  expect(wrong == 0 && wanted * sizeof wanted == record.value.bytes, "G1: a read gave a wrong value");
  return 1;
}

task<future<std::uint64_t>> unpack(future<future<Value>> box) {
  const future<Value> inner = co_await box;
  co_return spawn<read>({.pinned = true}, inner);
}

std::uint64_t sum(const std::vector<std::uint64_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

std::uint32_t parts_of(std::uint32_t readers) {
  return record.value.fan_out == 0 ? readers : std::min(readers, record.value.fan_out);
}

std::uint32_t edge(std::uint32_t readers, std::uint32_t part) {
  return static_cast<std::uint32_t>(std::uint64_t{readers} * part / parts_of(readers));
}

future<std::uint64_t> spread(const Source& source, std::uint32_t first, std::uint32_t readers) {
  std::vector<future<std::uint64_t>> counts;
  for (std::uint32_t part = 0; part < parts_of(readers); ++part) {
    const std::uint32_t start = first + edge(readers, part);
    const std::uint32_t share = edge(readers, part + 1) - edge(readers, part);
    const hints wishes{.place = on_machine(start), .pinned = true};
    if (share > 1) {
      counts.push_back(spawn<spread>(wishes, source, start, share));
    } else {
      counts.push_back(source.box.valid() ? spawn<unpack>(wishes, source.box)
                                          : spawn<read>(wishes, source.value));
    }
  }
  return spawn<sum>(counts);
}

std::uint64_t tasks_to_spread(std::uint32_t readers) {
  std::uint64_t tasks = 2;
  for (std::uint32_t part = 0; part < parts_of(readers); ++part) {
    const std::uint32_t share = edge(readers, part + 1) - edge(readers, part);
    tasks += share > 1 ? tasks_to_spread(share) : record.value.order == Order::nested ? 2 : 1;
  }
  return tasks;
}

void await_set(const Value& /*value*/) {}

task<std::uint64_t> root(std::vector<std::string> /*arguments*/) {
  const HotValue& hot = record.value;
  const hints at_home{.place = on_machine(machines() / 3), .pinned = true};
  Source source;
  source.value = spawn<produce>(at_home);
  record.address = detail::Access::cell(source.value)->address;
  if (hot.order == Order::nested) source.box = ready(std::exchange(source.value, {}));

  const std::uint32_t early = hot.order == Order::after   ? 0
                              : hot.order == Order::mixed ? hot.readers / 2
                                                          : hot.readers;
  std::vector<future<std::uint64_t>> counts;
  if (early != 0) counts.push_back(spawn<spread>(source, 0U, early));
  if (early != hot.readers) {
    const future<void> set = spawn<await_set>(at_home, source.value);
    co_await set;
    if (early == 0) begin_now();
    counts.push_back(spawn<spread>(source, early, hot.readers - early));
  }
  source = {};
  const future<std::uint64_t> total = spawn<sum>(counts);
  co_return co_await total;
}

Duration count_message(const Sighting& seen) {
  const bool leaves_relay = seen.topic == Topic::relay_unused && record.address &&
                            seen.subject == runtime::WindowId::at_relay(*record.address, seen.to).slot;
  if (!leaves_relay && (!seen.about || seen.about != record.address)) return {};
  if (seen.is_copy()) {
    ++record.by_domain[seen.from].copies_sent;
    ++record.by_domain[seen.to].copies_received;
  } else {
    ++record.by_domain[seen.to].messages_served;
  }
  return {};
}

}  // namespace

Program hot_program(const HotValue& value) {
  record = {value};
  const std::uint32_t half = value.readers / 2;
  const std::uint64_t spreading = value.order == Order::mixed
                                      ? tasks_to_spread(half) + tasks_to_spread(value.readers - half)
                                      : tasks_to_spread(value.readers);
  const bool waits_for_set = value.order == Order::mixed || value.order == Order::after;
  return {.entry = &detail::enter<root>,
          .result = std::to_string(value.readers),
          .tasks = spreading + (waits_for_set ? 4 : 3),
          .watch = count_message};
}

HotCounts hot_counts() {
  HotCounts most{.last_wake = record.last_wake - record.began};
  for (const auto& [domain, counts] : record.by_domain) {
    most.copies_sent = std::max(most.copies_sent, counts.copies_sent);
    most.copies_received = std::max(most.copies_received, counts.copies_received);
    most.messages_served = std::max(most.messages_served, counts.messages_served);
  }
  return most;
}

}  // namespace troth::sim
