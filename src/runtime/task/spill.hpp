// A file of blocks that histories no longer keep in memory. Each block is written once, and small writes of
// many histories share a file. A checkpoint *seals* the file, and takes it whole by giving it a second name.
// The first is the domain's own, and goes with the last reference, so the file outlasts a checkpoint that the
// keeper abandons.
#pragma once

#include "runtime/promise/saved_image.hpp"

namespace troth::runtime {

class Spills {
 public:
  explicit Spills(ThreadContext& context) : context_(context), all_(context.domain().histories) {}

  // These four return a spill with a reference. The first two throw if the disk does, and the first also if
  // it would leave no room for a checkpoint.
  Spill& write(std::span<Block* const> blocks);
  // One that a checkpoint has kept as `file`.
  Spill& adopt(const BlockName& name, const RecordFile& file);
  // Null unless a spill that still exists has the block.
  Spill* holding(const Block& block);
  Spill& retain(Spill& spill);
  void release(Spill& spill);
  // Once it returns, no spill that existed before will change.
  void seal();

  [[nodiscard]] std::string file_name(std::uint32_t number) const;

 private:
  Spill& add(const BlockName& name);
  // Returns a spill with a reference, that only the caller may write until it calls end_writing().
  Spill& begin_writing(bool shares);
  void end_writing(Spill& spill, bool takes_more);

  ThreadContext& context_;
  Histories& all_;
};

}  // namespace troth::runtime
