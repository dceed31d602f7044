#include <gtest/gtest.h>

#include <set>

#include "../core/silence.hpp"
#include "runtime/promise/image.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

// Another user comes in the middle of its first link, which then fails.
struct SlowLinks : Disk {
  std::function<void()> meanwhile;
  std::set<std::string> names;

  void append(const std::string& /*name*/, Bytes /*bytes*/) override {}
  std::size_t read(const std::string& /*name*/, std::uint64_t /*offset*/,
                   std::span<std::byte> /*into*/) override {
    return 0;
  }
  void link(const std::string& /*name*/, const std::string& new_name) override {
    if (!meanwhile) return void(names.insert(new_name));
    std::exchange(meanwhile, nullptr)();
    throw std::runtime_error("the disk is full");
  }
  void remove(const std::string& name) override { names.erase(name); }
};

TEST(SavedFiles, NoUserIsGivenOneWhoseLinkThenFails) {
  constexpr std::size_t budget_bytes = 16 << 20;
  const auto disk = std::make_shared<SlowLinks>();
  Attempt attempt{Topology({{}})};
  attempt.disk = disk;
  const SteadyClock clock;
  Silence silence;
  const memory::Mapping mapping(Domain::mapping_bytes(budget_bytes, {}), false);
  ThreadContext context(Domain::create(mapping.bytes(), attempt, 0, budget_bytes, clock, silence));
  BlockStore store(context);
  store.note_saved(1, {"saved"}, std::array{BlockPlace{}}, false);
  StoreFile* file = nullptr;
  disk->meanwhile = [&] { file = store.use_saved(1); };

  EXPECT_THROW(store.use_saved(1), std::runtime_error);
  ASSERT_NE(file, nullptr);
  EXPECT_EQ(disk->names, std::set{Stubs(context).file_name(file->number)});
  Stubs(context).stop_using(*file);
  EXPECT_TRUE(disk->names.empty());
}

// A table's entry, and a task that has begun, hold the program's bytes and some of the runtime's.
TEST(SavedFiles, ARecordMayHoldMoreThanTheLargestValue) {
  constexpr std::size_t budget_bytes = 16 << 20;
  const Attempt attempt{Topology({{}})};
  const SteadyClock clock;
  Silence silence;
  const memory::Mapping mapping(Domain::mapping_bytes(budget_bytes, {}), false);
  ThreadContext context(Domain::create(mapping.bytes(), attempt, 0, budget_bytes, clock, silence));
  Parcel& entry = *context.new_bare_parcel({.body_bytes = detail::max_value_bytes + 45});
  ByteWriter out;
  write_shape(out, entry);
  ByteReader in(out.bytes());
  EXPECT_EQ(read_shape(context, in).total_bytes, entry.total_bytes);
}

}  // namespace
}  // namespace troth::runtime
