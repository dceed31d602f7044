#include "runtime/store/evictor.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/promise/cold_window.hpp"
#include "runtime/store/saved_image.hpp"

namespace troth::runtime {
namespace {

// A search keeps the older half of what it finds. By the time that has gone, the rest may be the newest.
constexpr std::size_t least_kept_victims = 64;

// A checkpoint copies a shorter slice from memory.
bool may_turn_cold(const Slice& slice) {
  return !is_cold(slice) && slice.size > copied_slice_bytes && slice.owner->size >= least_evicted_bytes;
}

// Requires: the value is pinned.
std::vector<Block*> open_window(ThreadContext& context, Cell& home, Parcel& value) {
  const LockedLink link(home);
  ColdWindow window(context, *link);
  if (window.is_open()) return {};
  std::vector<Block*> stubs = window.follow(value);
  window.open();
  return stubs;
}

void release_all(ThreadContext& context, const std::vector<Block*>& blocks) {
  for (Block* const block : blocks) context.release(*block);
}

}  // namespace

template <class Visit>
bool Evictor::inspect(ThreadContext& context, std::uint32_t slot, const RestingParcel& resting,
                      const Visit& visit) {
  bool frees = false;
  if (resting.is_value() && !domain_.alone()) {
    const LockedLink link(*domain_.cells.at(slot));
    const ColdWindow window(context, *link);
    if (window.is_being_read()) {
      met_readers_ = true;
      return false;
    }
    // Its parcel may have turned cold as another promise's value.
    frees = window.is_open() && is_cold(*resting);
  }
  const ParcelLock hold(*resting);
  if (hold.is_pinned()) return false;
  visit_bulk(*resting, [&](std::size_t /*offset*/, const Slice& slice) {
    if (!may_turn_cold(slice)) return;
    frees = true;
    visit(*slice.owner);
  });
  return frees;
}

void Evictor::search(ThreadContext& context) {
  victims_.clear();
  for (auto slot = static_cast<std::uint32_t>(domain_.cells.touched().size()); slot-- > 0;) {
    const RestingParcel resting(domain_.store, slot);
    if (resting && inspect(context, slot, resting, [](Block& /*block*/) {}))
      victims_.push_back({slot, Rest::of(*resting).used_at.load(relaxed)});
  }
  const std::uint32_t now = domain_.store.turnover.load(relaxed);
  std::ranges::stable_sort(victims_, {}, [now](const Victim& victim) { return now - victim.used_at; });
  if (victims_.size() > least_kept_victims)
    victims_.erase(victims_.begin(), victims_.begin() + std::ssize(victims_) / 2);
}

bool Evictor::cool(ThreadContext& context, Victim victim, Block* common) {
  const auto stub_for = [common](const Slice& slice) {
    return common != nullptr ? common : slice.owner->stub.load(relaxed);
  };
  std::vector<Block*> freed;
  {
    const RestingParcel resting(domain_.store, victim.slot);
    if (!resting) return false;
    const LockedLink link(*domain_.cells.at(victim.slot));
    ColdWindow window(context, *link);
    ParcelLock hold(*resting);
    if (hold.is_pinned()) return false;
    bool is_written = true;
    visit_bulk(*resting, [&](std::size_t /*offset*/, const Slice& slice) {
      is_written = is_written && (!may_turn_cold(slice) || stub_for(slice) != nullptr);
    });
    // The slot may have another parcel by now.
    if (!is_written || bulk_bytes(*resting) == 0) return false;
    if (resting.is_value() && !window.shut()) {
      met_readers_ = true;
      return false;
    }
    rebind_slices(*resting, [&](std::size_t /*offset*/, Slice& slice) {
      if (!may_turn_cold(slice)) return;
      Block* const stub = ThreadContext::retain(*stub_for(slice));
      slice.data = pointer_into(*stub, offset_in_block(slice));
      freed.push_back(std::exchange(slice.owner, stub));
      hold.set_cold(true);
    });
    if (resting.is_value()) std::ranges::copy(window.follow(*resting), std::back_inserter(freed));
  }
  release_all(context, freed);
  return !freed.empty();
}

// Only the blocks are held while they are written, so their parcels may be read or freed meanwhile.
bool Evictor::evict_victims(ThreadContext& context, std::size_t bytes, std::uint32_t least_age) {
  std::vector<Victim> chosen;
  std::vector<Block*> blocks;
  boost::unordered_flat_set<const Block*> seen;
  const std::uint32_t now = domain_.store.turnover.load(relaxed);
  for (std::size_t found = 0;
       found < bytes && !victims_.empty() && now - victims_.back().used_at >= least_age;
       victims_.pop_back()) {
    const Victim victim = victims_.back();
    const RestingParcel resting(domain_.store, victim.slot);
    const auto take = [&](Block& block) {
      if (!seen.insert(&block).second) return;
      blocks.push_back(ThreadContext::retain(block));
      found += block.size;
    };
    if (resting && Rest::of(*resting).used_at.load(relaxed) == victim.used_at &&
        inspect(context, victim.slot, resting, take))
      chosen.push_back(victim);
  }
  const bool is_written = BlockStore(context).write(blocks);
  bool any = false;
  for (const Victim victim : chosen) any = cool(context, victim) || any;
  release_all(context, blocks);
  context.trim();
  // Those that were pinned or freed meanwhile say nothing about the rest.
  return any || (is_written && !chosen.empty());
}

Evictor::Outcome Evictor::evict(ThreadContext& context, std::size_t bytes, std::uint32_t least_age) {
  if (domain_.attempt.disk->is_in_memory()) return Outcome::futile;
  bytes = std::min(bytes, BlockStore(context).batch_bytes());
  if (evict_victims(context, bytes, least_age)) return Outcome::evicted;
  met_readers_ = false;
  search(context);
  if (evict_victims(context, bytes, least_age)) return Outcome::evicted;
  return met_readers_ ? Outcome::must_wait : Outcome::futile;
}

void Evictor::discard_all(ThreadContext& context) {
  domain_.store.is_used.store(false);  // so nothing is read ahead
  Block& nowhere = *context.new_block(0);
  nowhere.stub.store(&nowhere);
  for (std::uint32_t slot = 0; slot < domain_.cells.touched().size(); ++slot)
    cool(context, {slot, 0}, &nowhere);
}

bool Evictor::open(ThreadContext& context, Cell& home) {
  Parcel& value = *home.value;
  if (!BlockStore(context).pin(value)) return false;
  release_all(context, open_window(context, home, value));
  context.release(value);
  return true;
}

bool Evictor::read_back(ThreadContext& context, std::uint32_t slot, std::size_t room_bytes) {
  // To hold the parcel would keep its task from taking the handles and buffers out of it.
  std::vector<Block*> held;
  if (const RestingParcel resting(domain_.store, slot); resting) {
    if (cold_bytes_of(domain_.store, std::array{&*resting}) > room_bytes) return true;
    const ParcelLock hold(*resting);
    if (hold.is_cold()) {
      visit_bulk(*resting, [&](std::size_t /*offset*/, const Slice& slice) {
        if (is_cold(slice)) held.push_back(ThreadContext::retain(*slice.owner));
      });
    }
  }
  try {
    for (std::size_t index = 0, stubs = held.size(); index < stubs; ++index)
      held.push_back(&BlockStore(context).read(*held[index]));
  } catch (const std::exception&) {
    release_all(context, held);
    return false;
  }
  // Its blocks are all in memory, so this does not wait for the disk.
  if (const RestingParcel resting(domain_.store, slot);
      resting && cold_bytes_of(domain_.store, std::array{&*resting}) <= 1 &&
      BlockStore(context).pin(*resting)) {
    if (resting.is_value())
      std::ranges::copy(open_window(context, *domain_.cells.at(slot), *resting), std::back_inserter(held));
    context.release(*resting);
  }
  release_all(context, held);
  return true;
}

}  // namespace troth::runtime
