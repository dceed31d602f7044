#include "runtime/task/fetch_ahead.hpp"

#include <algorithm>

#include "runtime/promise/export.hpp"
#include "runtime/promise/foresight.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {

void fetch_to(Dataflow& flow, Peer to, std::span<Cell* const> cells, std::int64_t priority) {
  const Peer here = flow.domain().index;
  flow.domain().stop_guessing();
  const auto lies_elsewhere = [&](const Cell* cell) {
    return cell != nullptr && may_come(flow.domain(), *cell) &&
           (cell->away ? cell->locator.domain : here) != to;
  };
  if (to == here) {
    for (Cell* const cell : cells) {
      if (cell != nullptr) fetch_ahead(flow, *cell, priority);
    }
    return;
  }
  const auto count = static_cast<std::uint32_t>(std::ranges::count_if(cells, lies_elsewhere));
  if (count == 0) return;
  Outlet& outlet = flow.outlet();
  const std::uint64_t seed = outlet.random();
  ByteWriter& head = outlet.begin_head();
  head.put(seed);
  head.put(priority);
  head.put(count);
  Directory directory(flow);
  Shares shares(seed);
  for (Cell* const cell : cells) {
    if (lies_elsewhere(cell)) directory.write_handle(head, {cell}, shares, to);
  }
  send_image(flow, to, Topic::fetch_ahead, head.bytes(), nullptr, outlet.paced(priority));
  Publisher(flow).catch_up();
}

void on_fetch_ahead(Dataflow& flow, Message& message) {
  Shares shares(message.in.get<std::uint64_t>());
  const auto priority = message.in.get<std::int64_t>();
  Directory directory(flow);
  for (auto left = message.in.get<std::uint32_t>(); left != 0; --left) {
    Cell& cell = directory.read_handle(message.in, shares);
    fetch_ahead(flow, cell, priority);
    flow.release(cell);
  }
}

}  // namespace troth::runtime
