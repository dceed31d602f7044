#include "runtime/promise/carried.hpp"

namespace troth::runtime {
namespace {

// A reader pays for each of these whether or not it reads them.
constexpr std::size_t most_carried_bytes = 1024;
constexpr std::size_t most_carried_handles = 16;

// Comes before each value: which handle of which parcel it is for. The carrier is parcel 0.
struct Holder {
  std::uint8_t parcel;
  std::uint8_t handle;
};
constexpr std::uint8_t end_of_carried = UINT8_MAX;

bool is_tiny_and_set(const Cell& cell, Epoch epoch) {
  if (!cell.is_set() || cell.link.subscriber != 0 || cell.value_epoch.load(std::memory_order_relaxed) > epoch)
    return false;
  return !cell.value->failed && is_tiny(*cell.value);
}

}  // namespace

Carried write_carrying(Directory& directory, ByteWriter& out, Parcel& parcel, const NamedBuffers& names,
                       Shares& shares, Peer to, Epoch epoch) {
  // Writing a parcel adds to this, in the order of its handles.
  const std::vector<Cell*>& homes = directory.context().outlet().newly_shared;
  std::size_t next_home = homes.size();
  directory.write_parcel(out, parcel, names, shares, to);
  Carried carried;
  if (parcel.handle_count == 0) return carried;
  std::size_t bytes = 0;
  std::size_t handles = 0;
  for (std::size_t holder = 0; holder <= carried.size(); ++holder) {
    const std::span<Handle> held = (holder == 0 ? parcel : *carried[holder - 1]).handles();
    for (std::size_t index = 0; index < held.size() && next_home < homes.size(); ++index) {
      if (held[index].cell != homes[next_home]) continue;
      const Cell& cell = *homes[next_home++];
      if (index > UINT8_MAX || carried.size() == most_carried || !is_tiny_and_set(cell, epoch)) continue;
      Parcel& value = *cell.value;
      if (bytes + shape_bytes(value) > most_carried_bytes ||
          handles + value.handle_count > most_carried_handles)
        continue;
      bytes += shape_bytes(value);
      handles += value.handle_count;
      carried.push_back(&value);
      out.put(Holder{static_cast<std::uint8_t>(holder), static_cast<std::uint8_t>(index)});
      directory.write_head(out, value, shares, to);
    }
  }
  out.put(end_of_carried);
  return carried;
}

std::size_t read_carried(Dataflow& flow, ByteReader& in, Parcel& parcel, Shares& shares,
                         std::uint32_t further) {
  if (parcel.handle_count == 0) return 0;
  Directory directory(flow);
  boost::container::static_vector<std::pair<Cell*, Parcel*>, most_carried> arrived;
  for (auto holder = in.get<std::uint8_t>(); holder != end_of_carried; holder = in.get<std::uint8_t>()) {
    if (holder > arrived.size() || arrived.size() == most_carried)
      throw Malformed("an image carries too much");
    const std::span<Handle> held = (holder == 0 ? parcel : *arrived[holder - 1].second).handles();
    const auto index = in.get<std::uint8_t>();
    if (index >= held.size() || held[index].cell == nullptr)
      throw Malformed("an image carries a value that it does not hold");
    arrived.emplace_back(held[index].cell, &directory.read_head(in, shares, further));
  }
  // The furthest first, so that no reader finds a gap and attaches, and each cell is still held.
  for (std::size_t index = arrived.size(); index-- > 0;) {
    const auto [cell, value] = arrived[index];
    // An offer that is taken back is read at the home.
    if (!cell->away) {
      flow.release(*value);
      continue;
    }
    if (value->handle_count != 0) directory.lock(*cell)->is_passing = true;
    flow.fill(*cell, *value, false);
  }
  return arrived.size();
}

}  // namespace troth::runtime
