// A file of blocks that histories no longer keep in memory. Each block is written once, and small writes of
// many histories share a file. A checkpoint *seals* the file, and takes it whole by giving it a second name.
// The first is the domain's own, and goes with the last reference, so the file outlasts a checkpoint that the
// keeper abandons.
//
// While the disk is full, a new spill stays in memory until a checkpoint can write it. If that memory is
// wanted first it is *lost*, and no checkpoint can be taken while any history has it.
#pragma once

#include "runtime/store/saved_image.hpp"

namespace troth::runtime {

// Whether the disk has since gained so much room that it would take all that it refused. Any thread may ask.
[[nodiscard]] bool missing_histories_would_fit(const Domain& domain);

class Spills {
 public:
  explicit Spills(ThreadContext& context) : context_(context), all_(context.domain().histories) {}

  // These four return a spill with a reference. The first two throw if the disk does, and the first also if
  // neither the disk nor the budget has room.
  Spill& write(std::span<Block* const> blocks);
  // One that a checkpoint has kept as `file`.
  Spill& adopt(const BlockName& name, const RecordFile& file);
  // Null unless a spill that still exists has the block.
  Spill* holding(const Block& block);
  Spill& retain(Spill& spill);
  void release(Spill& spill);
  // Once it returns, no spill that existed before will change. Throws if one cannot be written.
  void seal();
  // For the agent.
  void give_up_if_in_the_way();
  [[nodiscard]] bool is_on_disk(const Spill& spill) const;
  [[nodiscard]] bool is_any_lost(std::span<Spill* const> spills) const;

  [[nodiscard]] std::string file_name(std::uint32_t number) const;

 private:
  Spill& add(const BlockName& name);
  void note_refusal();
  [[nodiscard]] bool is_memory_wanted() const;
  void append(Spill& spill, std::span<Block* const> blocks);
  Spill& keep_in_memory(std::span<Block* const> blocks);
  // Returns the first after `number` that is in memory, as begin_writing() does, or null.
  Spill* take_unwritten(std::uint32_t number);
  void leave_memory(Spill& spill, Spill::State state);
  void free_unwritten(SharedVector<Block*> blocks);
  void write_unwritten();
  // Returns a spill with a reference, that only the caller may write until it calls end_writing().
  Spill& begin_writing(bool shares);
  void end_writing(Spill& spill, bool takes_more);

  ThreadContext& context_;
  Histories& all_;
};

}  // namespace troth::runtime
