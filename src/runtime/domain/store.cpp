#include "runtime/domain/store.hpp"

#include <fmt/format.h>

#include "launch/launch.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t stub_bytes = sizeof(Block) + sizeof(Stored);

}  // namespace

Stubs::Stubs(ThreadContext& context) : context_(context), store_(context.domain().store) {}

std::string Stubs::file_name(std::uint32_t number) const {
  return fmt::format("{:08x}{}{}.spill", context_.domain().space, launch::evicted_mark, number);
}

void Stubs::enter(Stored& stored, StoreFile& file, BlockPlace place) {
  stored.file = &file;
  stored.place = place;
  ++file.users;
  file.stubs.push_back(stored);
  file.live_bytes += stored.stub().size;
  if (file.saved_id == 0) store_.own_live_bytes.fetch_add(stored.stub().size, relaxed);
}

StoreFile& Stubs::leave(Stored& stored) {
  StoreFile& file = *stored.file;
  file.stubs.erase(file.stubs.iterator_to(stored));
  file.live_bytes -= stored.stub().size;
  if (file.saved_id == 0) store_.own_live_bytes.fetch_sub(stored.stub().size, relaxed);
  return file;
}

Block& Stubs::create(const BlockName& name, std::size_t bytes, StoreFile& file, BlockPlace place) {
  Block& stub = *new (context_.allocate(stub_bytes))
                    Block{.space = static_cast<Space>(name.space), .size = bytes, .serial = name.serial};
  stub.stub.store(&stub, relaxed);
  if (!store_.is_used.load(relaxed)) store_.is_used.store(true, relaxed);
  const std::lock_guard hold(store_.lock);
  enter(*new (stub.data()) Stored, file, place);
  store_.cold_bytes.fetch_add(bytes, relaxed);
  return stub;
}

void Stubs::attach(Block& block, StoreFile& file, BlockPlace place) {
  Block& stub = create(context_.name_of(block), block.size, file, place);
  stub.saved = std::atomic_ref(block.saved).load(relaxed);
  const std::lock_guard hold(store_.lock);
  Stored::of(stub).block = &block;
  store_.cold_bytes.fetch_sub(block.size, relaxed);
  block.stub.store(&stub, std::memory_order_release);
}

void Stubs::move(Block& stub, StoreFile& file, BlockPlace place) {
  std::unique_lock hold(store_.lock);
  StoreFile& old = leave(Stored::of(stub));
  enter(Stored::of(stub), file, place);
  hold.unlock();
  stop_using(old);
}

Block& Stubs::detach(Block& block) {
  Block& stub = *block.stub.exchange(nullptr, relaxed);
  // A checkpoint may have saved either of the two since they met.
  const SavedAt saved = std::atomic_ref(block.saved).load(relaxed);
  if (const std::atomic_ref theirs(stub.saved); saved.file > theirs.load(relaxed).file)
    theirs.store(saved, relaxed);
  if (Stored& stored = Stored::of(stub); stored.block == &block) {
    stored.block = nullptr;
    store_.cold_bytes.fetch_add(block.size, relaxed);
  }
  return stub;
}

void Stubs::make_exclusive(Block& block) {
  if (block.stub.load(relaxed) == nullptr) return;
  std::unique_lock hold(store_.lock);
  if (block.references.load(std::memory_order_acquire) != 1) return;
  Block& stub = detach(block);
  hold.unlock();
  context_.release(stub);
}

void Stubs::destroy(Block& block) {
  std::unique_lock hold(store_.lock);
  if (is_stub(block)) {
    StoreFile& file = leave(Stored::of(block));
    store_.cold_bytes.fetch_sub(block.size, relaxed);
    hold.unlock();
    context_.deallocate(&block, stub_bytes);
    return stop_using(file);
  }
  Block& stub = detach(block);
  if (stub.references.load(relaxed) != 1) store_.evicted_bytes.fetch_add(block.size, relaxed);
  hold.unlock();
  context_.deallocate(&block, sizeof(Block) + block.size);
  context_.release(stub);
}

void Stubs::free(StoreFile& file) {
  file.places.free(context_);
  context_.deallocate(&file, sizeof file);
}

void Stubs::stop_using(StoreFile& file) {
  std::unique_lock hold(store_.lock);
  if (--file.users != 0) return;
  const std::uint32_t number = file.number;
  const bool is_own = file.saved_id == 0;
  if (is_own) {
    store_.own_files.erase(store_.own_files.iterator_to(file));
    store_.own_bytes.fetch_sub(file.bytes, relaxed);
  }
  hold.unlock();
  context_.domain().attempt.disk->remove(file_name(number));
  if (is_own) free(file);
}

void Stubs::forget_saved(std::uint32_t id) {
  std::unique_lock hold(store_.lock);
  StoreFile& file = *store_.saved_files.find(id);
  store_.saved_files.erase(id);
  file.saved_id = 0;
  if (file.users == 0) {
    hold.unlock();
    return free(file);
  }
  store_.own_files.push_back(file);
  store_.own_bytes.fetch_add(file.bytes, relaxed);
  store_.own_live_bytes.fetch_add(file.live_bytes, relaxed);
}

}  // namespace troth::runtime
