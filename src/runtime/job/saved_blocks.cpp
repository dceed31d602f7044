#include "runtime/job/saved_blocks.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t least_sweep_bytes = std::size_t{1} << 20;

}  // namespace

void SavedBlocks::add(ThreadContext& context, const BlockName& name, Block& block) {
  const std::lock_guard hold(lock_);
  if (!in_memory_.emplace(name, &block).second) return context.release(block);
  if (!domain_.alone()) SharedBuffers(context).list(block);
}

void SavedBlocks::add_spilled(const BlockName& name, std::uint32_t file_id, const DataFile& file,
                              RecordPlace place) {
  const std::lock_guard hold(lock_);
  const SpillFile& in = spills_.emplace(file.spill, SpillFile{file_id, &file}).first->second;
  spilled_.emplace(name, Spilled{&in, place});
}

Block& SavedBlocks::find(ThreadContext& context, const BlockName& name) {
  std::unique_lock hold(lock_);
  if (const auto found = in_memory_.find(name); found != in_memory_.end())
    return *ThreadContext::retain(*found->second);
  const auto found = spilled_.find(name);
  if (found == spilled_.end()) throw Malformed("it names a block that no file has");
  const SpillFile spill = *found->second.in;
  const RecordPlace place = found->second.place;
  hold.unlock();

  Block& block = *blaming(spill.file->name, [&] {
    RecordReader in(*domain_.attempt.disk, *spill.file, place);
    in.begin();
    if (in.get<RecordKind>() != RecordKind::block || in.get<BlockName>() != name)
      throw Malformed("a block's name is damaged");
    return &read_block_contents(context, in, name);
  });
  if (spill.adopted != nullptr) block.spilled_in.store(spill.adopted->number, std::memory_order_relaxed);
  return keep_borrowed(context, name, block);
}

// Other replays may want the same block for as long as this one keeps it.
Block& SavedBlocks::keep_borrowed(ThreadContext& context, const BlockName& name, Block& block) {
  const std::lock_guard hold(lock_);
  if (const auto [other, is_new] = in_memory_.emplace(name, &block); !is_new) {
    context.release(block);
    return *ThreadContext::retain(*other->second);
  }
  ThreadContext::retain(block);
  borrowed_.push_back(name);
  borrowed_bytes_ += block.size;
  if (borrowed_bytes_ < next_sweep_bytes_) return block;
  std::erase_if(borrowed_, [&](const BlockName& each) {
    Block& kept = *in_memory_.at(each);
    if (kept.references.load() != 1) return false;
    borrowed_bytes_ -= kept.size;
    in_memory_.erase(each);
    context.release(kept);
    return true;
  });
  next_sweep_bytes_ = borrowed_bytes_ + std::max(least_sweep_bytes, borrowed_bytes_ / 16);
  return block;
}

Spill& SavedBlocks::spill(ThreadContext& context, const BlockName& name) {
  const std::lock_guard hold(lock_);
  const auto found = spills_.find(name);
  if (found == spills_.end()) throw Malformed("it names a history that no file has");
  SpillFile& spill = found->second;
  Spills all(context);
  if (spill.adopted != nullptr) return all.retain(*spill.adopted);
  spill.adopted = blaming(spill.file->name, [&] { return &all.adopt(name, *spill.file); });
  spill.adopted->saved_file = spill.id;
  return *spill.adopted;
}

void SavedBlocks::clear(ThreadContext& context) {
  for (const auto& [name, block] : std::exchange(in_memory_, {})) context.release(*block);
  spilled_ = {};
  borrowed_ = {};
}

}  // namespace troth::runtime
