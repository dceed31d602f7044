// A file of blocks that histories no longer keep in memory. Each block is written once, and a checkpoint
// takes the whole file by giving it a second name. The first is the domain's own, and goes with the last
// reference, so the file outlasts a checkpoint that the keeper abandons.
#pragma once

#include "runtime/promise/saved_image.hpp"

namespace troth::runtime {

struct Spill {
  BlockName name;
  std::uint64_t seed = 0;
  std::uint64_t bytes = 0;
  std::uint32_t records = 0;
  std::uint32_t number = 0;      // in this domain; see Block::spilled_in
  std::uint32_t saved_file = 0;  // the saver's: as SavedAt::file
  std::uint32_t references = 1;  // this and the link are guarded by Histories::lock
  Spill* older = nullptr;
};

class Spills {
 public:
  explicit Spills(ThreadContext& context) : context_(context), all_(context.domain().histories) {}

  // These four return a spill with a reference. The first two throw if the disk does, and the first also if
  // histories have had their share of it.
  Spill& write(std::span<Block* const> blocks);
  // One that a checkpoint has kept as `file`.
  Spill& adopt(const BlockName& name, const RecordFile& file);
  // Null unless a spill that still exists has the block.
  Spill* holding(const Block& block);
  Spill& retain(Spill& spill);
  void release(Spill& spill);

  [[nodiscard]] std::string file_name(std::uint32_t number) const;

 private:
  Spill& add(std::uint32_t number, const BlockName& name, const RecordFile& file);

  ThreadContext& context_;
  Histories& all_;
};

}  // namespace troth::runtime
