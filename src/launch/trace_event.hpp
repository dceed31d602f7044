// A task as an event of the JSON traces that Perfetto opens.
#pragma once

#include <fmt/compile.h>

#include <array>

#include "launch/trace.hpp"

namespace troth::launch {

struct Microseconds {
  std::int64_t nanoseconds;  // not negative
};

}  // namespace troth::launch

template <>
struct fmt::formatter<troth::launch::Microseconds> {
  static constexpr auto parse(format_parse_context& context) { return context.begin(); }
  template <class Context>
  auto format(troth::launch::Microseconds time, Context& context) const {
    return fmt::format_to(context.out(), FMT_COMPILE("{}.{:03}"), time.nanoseconds / 1000,
                          time.nanoseconds % 1000);
  }
};

namespace troth::launch {

inline constexpr std::array arrival_names{"spawned here", "sent", "stolen"};

struct EventPlace {
  std::uint32_t node = 0;
  std::uint32_t thread = 0;
  bool critical = false;
};

// `name` is a JSON string, with its quotes.
template <class Output>
void write_event(Output out, const TraceRecord& record, std::string_view name, EventPlace place) {
  fmt::format_to(out,
                 FMT_COMPILE(R"({{"ph":"X","name":{},"cat":"{}","ts":{},"dur":{},"pid":{},"tid":{},"args":{{)"
                             R"("task":"{:x}","parent":"{:x}","after":"{:x}","queued_us":{},"priority":{},)"
                             R"("came":"{}","received_bytes":{}}}}})"),
                 name, place.critical ? "critical" : "task", Microseconds{record.start},
                 Microseconds{record.duration}, place.node, place.thread, record.task, record.parent,
                 record.after, record.queued_us, record.priority, arrival_names.at(record.arrival),
                 record.received_bytes);
}

}  // namespace troth::launch
