#include "runtime/task/saved_segment.hpp"

namespace troth::runtime {
namespace {

void write_event(ThreadContext& context, ByteWriter& events, History::Event event, Parcel& parcel) {
  ByteWriter image;
  write_saved(context, image, parcel);
  events.put(History::Header{event, static_cast<std::uint32_t>(image.size())});
  events.append(image.bytes());
}

}  // namespace

SavedSegment::SavedSegment(ThreadContext& context, const Bookmark& mark) : context_(context), mark_(mark) {
  const Task& running = *mark.task;
  task_.spec = running.spec;
  task_.result = running.result;
  task_.node = running.node;
  unknown_origin_ = {.name = running.spec.name, .maker = running.spec.kind, .site = running.spec.site};
  const bool is_begun = mark.done.effects != 0;
  if (!mark.is_resumed) list_arguments();
  if (is_begun) list_deeds();
  if (mark.is_resumed) {
    if (is_begun) make_parcel({});
    rewind_history();
    return;
  }
  make_parcel(*running.arguments);
  task_.arguments = parcel_;
  if (is_begun) task_.spec.flags |= TaskSpec::begun;
}

SavedSegment::~SavedSegment() {
  if (parcel_ != nullptr) context_.release(*parcel_);
  coroutine_.history.events.free(context_);
  store_.blocks.free(context_);
}

Handle SavedSegment::handle_for(const Address& address, Role role, const Origin* origin) {
  Cell& cell = cells_.emplace_back();
  cell.address = address;
  cell.references.store(2, relaxed);  // so that the parcel never frees it
  // NOLINTNEXTLINE(*-const-cast): it is only read
  cell.origin = origin != nullptr ? const_cast<Origin*>(origin) : &unknown_origin_;
  return {&cell, role};
}

// The task leaves its inputs in its arguments, and every handle's role.
void SavedSegment::list_arguments() {
  const std::span<Handle> all = mark_.task->arguments->handles();
  const Bookmark::Given* given = mark_.handles.items().data();
  for (const Handle& handle : all.first(mark_.task->input_count + mark_.handles.size())) {
    if (handle.role == Role::input) {
      handles_.push_back(handle_for(handle.cell->address, Role::input));
      continue;
    }
    handles_.push_back(given->is_empty ? Handle{} : handle_for(given->address, handle.role, given->origin));
    ++given;
  }
  for (const Slice& slice : mark_.buffers.items()) {
    if (buffers_.emplace_back(slice).owner != nullptr) ThreadContext::retain(*slice.owner);
  }
}

void SavedSegment::list_deeds() {
  for (const Address& address : mark_.made.items().first(mark_.done.made))
    handles_.push_back(handle_for(address, Role::future));
  ByteWriter notes;
  notes.put(mark_.done);
  notes.append(std::as_bytes(mark_.facts.items().first(mark_.done.facts)));
  Block* const block = context_.new_block(notes.size());
  std::ranges::copy(notes.bytes(), block->data());
  buffers_.push_back({block, block->data(), block->size});
}

void SavedSegment::make_parcel(const Parcel& model) {
  std::size_t buffer_bytes = 0;
  for (const Slice& slice : buffers_) buffer_bytes += slice.size;
  parcel_ = context_.new_bare_parcel({handles_.size(), buffers_.size(), model.body_bytes, buffer_bytes});
  std::ranges::copy(handles_, parcel_->handles().begin());
  std::ranges::copy(buffers_, parcel_->buffers().begin());
  ThreadContext::copy_body(model, *parcel_);
}

// It has not spilled since, so it has only grown at its end.
void SavedSegment::rewind_history() {
  const History& present = mark_.task->coroutine->history;
  const Bookmark::Resumption& then = mark_.resumption;
  History& history = (task_.coroutine = &coroutine_)->history;
  history = {{}, then.effects_hash, then.buffers_hash, then.taken_bytes, &store_};
  if (present.store != nullptr) store_ = {.spills = present.store->spills, .chunks = present.store->chunks};
  const auto add_block = [&](Block& block) { *store_.blocks.extend(context_) = &block; };
  for (Block* const block : present.blocks().first(then.blocks)) add_block(*block);
  ByteWriter begun;
  if (parcel_ != nullptr) {
    write_event(context_, begun, History::Event::begun, *parcel_);
    visit_named_blocks(*parcel_, add_block);
  }
  std::byte* const room = history.events.extend(context_, then.events + begun.size());
  std::ranges::copy(begun.bytes(), std::copy_n(present.events.items().begin(), then.events, room));
}

}  // namespace troth::runtime
