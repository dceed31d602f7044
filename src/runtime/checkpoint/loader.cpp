#include "runtime/checkpoint/loader.hpp"

#include <bit>

#include "runtime/checkpoint/in_parallel.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

// Such blocks are read one by one as they are wanted. An index of smaller ones would itself take too much of
// the budget, so those are found by reading their files again.
constexpr std::size_t least_indexed_bytes = least_evicted_bytes;
// A long record may be mostly handles, of promises that have no record of their own.
constexpr std::size_t record_bytes_each_cell = 256;

// Each looks at every name, to find those of its share.
constexpr std::size_t most_checking_threads = 16;

bool has(const std::vector<Shards>& homes, const Address& address) {
  return std::ranges::any_of(homes, [&](const Shards& shards) { return shards.has(address); });
}

// Reads the rest of a record, and checks all of it.
Bytes read_rest(RecordReader& in, ByteWriter& room) {
  room.clear();
  const std::size_t size = in.left();
  in.read({room.extend(size), size});
  in.end();
  return room.bytes();
}

}  // namespace

class Loader::ThreadResolver final : public Resolver {
 public:
  ThreadResolver(ThreadContext& context, const Loader& loader) : context_(context), loader_(loader) {}

  Cell& cell(const Address& address) override {
    return loader_.loaded_.cells->resolve_live(context_, address);
  }
  Block& block(const BlockName& name) override {
    Block* const block = loader_.in_memory(name);
    return block != nullptr ? *block : loader_.replays_->blocks().find(context_, name);
  }
  Block& block_or_stub(const BlockName& name) override {
    Block* const block = loader_.in_memory(name);
    return block != nullptr ? *block : loader_.replays_->blocks().find_or_stub(context_, name);
  }

 private:
  ThreadContext& context_;
  const Loader& loader_;
};

// One of a value or a task, as far as its kinds agree.
struct Loader::Record {
  Record(RecordKind of_kind, Bytes bytes, SavedAt at) : kind(of_kind), saved(at), in(bytes) {
    addresses.push_back(in.get<Address>());
    block_names = in.take(in.get<std::uint64_t>() * sizeof(BlockName));
    if (kind != RecordKind::shared_value) return;
    for (auto left = in.get<std::uint64_t>(); left != 0; --left) addresses.push_back(in.get<Address>());
  }

  [[nodiscard]] std::vector<BlockName> blocks() const {
    std::vector<BlockName> names;
    for (ByteReader list(block_names); !list.rest().empty();) names.push_back(list.get<BlockName>());
    return names;
  }

  RecordKind kind;
  SavedAt saved;
  ByteReader in;  // the rest
  boost::container::small_vector<Address, 1> addresses;
  Bytes block_names;
};

// A value must be at its home. A task whose result has its home in another part may be anywhere.
bool Loader::Part::takes(RecordKind kind, const Address& address) const {
  if (kind != RecordKind::shared_value && source.shares == 1) return true;
  if (kind == RecordKind::shared_value || has(all_homes, address)) return has(homes, address);
  return shard_of(address) % source.shares == source.share;
}

void Loader::read_manifest(Part& part, bool first) {
  const auto& [name, share, shares] = part.source;
  Manifest manifest =
      blaming(name, [&] { return Manifest::read(*domain_.attempt.disk, part.source.manifest); });
  // The deal goes on from one space to the next, or the first share would get the odd shard of each.
  std::uint32_t turn = share;
  for (const Shards& whole : manifest.homes) {
    if (const Shards own = whole.share(turn, shares); own.bits != 0) part.homes.push_back(own);
    turn = (turn + shares - std::popcount(whole.bits) % shares) % shares;
  }
  part.all_homes = std::move(manifest.homes);
  loaded_.homes.insert(loaded_.homes.end(), part.homes.begin(), part.homes.end());
  loaded_.wide.insert(loaded_.wide.end(), manifest.wide.begin(), manifest.wide.end());
  for (DataFile& file : manifest.files) {
    archive_.files[++archive_.last_file] = std::move(file);
    files_.push_back({archive_.last_file, &part});
  }
  if (share != 0) return;
  host_.inherit_libraries(manifest.libraries);
  archive_.inherited_tasks += manifest.finished_tasks;
  std::ranges::copy(manifest.bindings, std::back_inserter(loaded_.bindings));
  for (Holding held : manifest.logical_machines) {
    // The domain keeps the logical machine that it had, rather than take that of a part which it adopts.
    if (!first) held.vacant = 1;
    loaded_.logical_machines.push_back(held);
  }
}

void Loader::read(const std::vector<PartToLoad>& parts) {
  for (const PartToLoad& source : parts) parts_.push_back({source, {}, {}});
  for (Part& part : parts_) read_manifest(part, &part == &parts_.front());
  archive_.last_committed_file = archive_.last_file;
  ThreadContext context(domain_);
  loaded_.cells = &RestoredCells::create(context, loaded_.homes);
  replays_ = new (context.allocate(sizeof(Replays))) Replays(*loaded_.cells);
  in_parallel(host_, files_.size(), [&](std::size_t index) { survey(files_[index]); });
  const std::size_t shares = std::min<std::size_t>(domain_.scheduler.workers(), most_checking_threads);
  in_parallel(host_, shares, [&](std::size_t share) { check_unnamed_blocks(share, shares); });
  for (File& file : files_) {
    file.named = decltype(file.named)();
    file.unchecked = decltype(file.unchecked)();
  }
}

// `visit` ends each record.
void Loader::each_live_record(const File& file,
                              const std::function<void(RecordReader&, RecordKind, RecordPlace)>& visit) {
  const DataFile& data = archive_.files.at(file.id);
  blaming(data.name, [&] {
    RecordReader in(*domain_.attempt.disk, data);
    for (std::uint32_t index = 0; index < data.records; ++index) {
      const RecordPlace place = in.place();
      in.begin();
      data.is_live(index) ? visit(in, in.get<RecordKind>(), place) : in.skip();
    }
  });
}

void Loader::survey(File& file) {
  const DataFile& data = archive_.files.at(file.id);
  ThreadContext context(domain_);
  ByteWriter room;
  std::vector<BlockPlace> places;
  file.taken.resize(data.is_spill() ? 0 : data.records);
  each_live_record(file, [&](RecordReader& in, RecordKind kind, RecordPlace place) {
    if (kind == RecordKind::block) {
      const auto name = in.get<BlockName>();
      const std::size_t bytes = in.left();
      const bool may_stay_cold = !data.is_spill() && bytes >= least_indexed_bytes;
      may_stay_cold ? in.skip() : in.end();
      if (!data.is_spill() && !may_stay_cold) {
        file.has_small_blocks = true;
        return;
      }
      if (may_stay_cold) {
        places.push_back(block_place(place));
        file.unchecked.emplace_back(name, place);
      }
      const std::lock_guard hold(lock_);
      return replays_->blocks().add(context, name, file.id, data, place, bytes);
    }
    const Record record(kind, read_rest(in, room), {});
    std::ranges::copy(record.blocks(), std::back_inserter(file.named));
    if (std::ranges::none_of(record.addresses,
                             [&](const Address& address) { return file.part->takes(kind, address); }))
      return;
    file.taken.at(place.index) = true;
    file.cells += record.addresses.size() + room.size() / record_bytes_each_cell;
    if (kind == RecordKind::coroutine) {
      file.has_coroutines = true;
      std::ranges::copy(record.blocks(), std::back_inserter(file.of_histories));
    } else if (file.part->source.shares != 1) {
      std::ranges::copy(record.blocks(), std::back_inserter(file.needed));
    }
  });
  BlockStore(context).note_saved(file.id, data, places, true);
}

// The survey has taken the kind and the name of each large block on trust. A damaged name would hide the
// block, and a damaged kind would hide a value or a task. Either way, no sound record names it, or another
// block has that name too.
void Loader::check_unnamed_blocks(std::size_t share, std::size_t shares) const {
  const auto is_own = [=](const BlockName& name) {
    return DiskBlocks::run_of(name) * shares / DiskBlocks::runs == share;
  };
  boost::unordered_flat_set<BlockName> unnamed;
  std::vector<BlockName> repeated;
  for (const File& file : files_) {
    for (const auto& [name, place] : file.unchecked) {
      if (is_own(name) && !unnamed.insert(name).second) repeated.push_back(name);
    }
  }
  for (const File& file : files_) {
    for (const BlockName& name : file.named) {
      if (is_own(name)) unnamed.erase(name);
    }
  }
  unnamed.insert(repeated.begin(), repeated.end());
  if (unnamed.empty()) return;
  for (const File& file : files_) {
    const DataFile& data = archive_.files.at(file.id);
    for (const auto& block : file.unchecked) {
      if (!unnamed.contains(block.first)) continue;
      blaming(data.name, [&] {
        RecordReader in(*domain_.attempt.disk, data, block.second);
        // It may have been only the first reading that went wrong.
        begin_block_record(in, block.first);
        in.end();
      });
    }
  }
}

boost::unordered_flat_set<BlockName> Loader::take_names(std::vector<BlockName> File::*list) {
  boost::unordered_flat_set<BlockName> names;
  for (File& file : files_) {
    for (const BlockName& name : std::exchange(file.*list, {})) names.insert(name);
  }
  return names;
}

void Loader::read_small_blocks(const std::function<bool(const File&, const BlockName&)>& wants) {
  in_parallel(host_, files_.size(), [&](std::size_t index) {
    const File& file = files_[index];
    if (!file.has_small_blocks) return;
    ThreadContext context(domain_);
    each_live_record(file, [&](RecordReader& in, RecordKind kind, RecordPlace place) {
      if (kind != RecordKind::block) return in.skip();
      const auto name = in.get<BlockName>();
      if (in.left() >= least_indexed_bytes || !wants(file, name)) return in.skip();
      Block& block = read_block_contents(context, in, name);
      block.saved = {file.id, place.index};
      keep_in_memory(context, name, block);
    });
  });
}

void Loader::keep_in_memory(ThreadContext& context, const BlockName& name, Block& block) {
  const std::lock_guard hold(lock_);
  if (!in_memory_.emplace(name, &block).second) context.release(block);
}

Block* Loader::in_memory(const BlockName& name) const {
  const auto found = in_memory_.find(name);
  return found != in_memory_.end() ? ThreadContext::retain(*found->second) : nullptr;
}

void Loader::rebuild() {
  ThreadContext context(domain_);
  if (const auto names = take_names(&File::of_histories); !names.empty())
    read_small_blocks([&](const File& /*file*/, const BlockName& name) { return names.contains(name); });
  replays_->blocks().sort_spills(context);
  in_parallel(host_, DiskBlocks::runs, [this](std::size_t run) {
    replays_->blocks().sort(run, [this](const BlockName& name) { return in_memory(name); });
  });
  std::size_t cells = 0;
  for (const File& file : files_) cells += file.cells;
  loaded_.cells->expect(context, cells);
  if (std::ranges::any_of(files_, &File::has_coroutines)) {
    each_record([this](Worker& worker, Resolver& resolver, Record& record, File& file) {
      if (record.kind == RecordKind::coroutine)
        return rebuild_coroutine(worker, resolver, record, *file.part);
      // So that replays find them. A proxy would go again at once.
      for (const Address& address : record.addresses) {
        if (has(file.part->homes, address)) worker.release(resolver.cell(address));
      }
    });
    replay(context);
    loaded_.cells->keep_linked(context);
  }
  // A block that a spill has too is taken from there, since a replay may have kept that copy.
  read_small_blocks([this, needed = take_names(&File::needed)](const File& file, const BlockName& name) {
    return (file.part->source.shares == 1 || needed.contains(name)) && !replays_->blocks().has(name);
  });
  each_record([this](Worker& worker, Resolver& resolver, Record& record, File& file) {
    if (record.kind == RecordKind::coroutine) return;
    if (record.kind != RecordKind::task) return rebuild_value(worker, resolver, record, *file.part);
    const auto spec = record.in.get<TaskSpec>();
    const std::uint32_t node = spec.is_pinned_to_spawner() ? record.in.get<std::uint32_t>() : any_node;
    Task& task = worker.new_task(spec, read_saved(worker, record.in, resolver));
    task.result = &resolver.cell(record.addresses.front());
    task.node = node;
    task.saved = record.saved;
    file.tasks.push_back(&task);
  });
  if (domain_.has_failed()) return;
  for (const File& file : std::exchange(files_, {})) {
    std::ranges::copy(
        file.tasks, std::back_inserter(file.part->source.shares == 1 ? loaded_.tasks : loaded_.spread_tasks));
  }
  for (const auto& [name, block] : std::exchange(in_memory_, {})) context.release(*block);
  in_parallel(host_, DiskBlocks::runs, [this](std::size_t run) {
    ThreadContext own(domain_);
    replays_->blocks().release(own, run);
  });
  std::exchange(replays_, nullptr)->destroy(context);
}

void Loader::each_record(const Rebuild& rebuild) {
  in_parallel(host_, files_.size(), [&](std::size_t number) {
    File& file = files_[number];
    if (file.cells == 0) return;
    // None of this touches the state of the thread that the worker is made for.
    Worker worker(domain_, domain_.scheduler.workers());
    ThreadResolver resolver(worker, *this);
    const DataFile& data = archive_.files.at(file.id);
    ByteWriter room;
    blaming(data.name, [&] {
      RecordReader in(*domain_.attempt.disk, data);
      for (std::uint32_t index = 0; index < data.records && !domain_.has_failed(); ++index) {
        in.begin();
        if (!file.taken[index]) {
          in.skip();
          continue;
        }
        const auto kind = in.get<RecordKind>();
        Record record(kind, read_rest(in, room), {file.id, index});
        rebuild(worker, resolver, record, file);
      }
    });
  });
}

void Loader::rebuild_value(Worker& worker, Resolver& resolver, Record& record, const Part& part) const {
  const auto is_taken = [&](const Address& address) { return part.takes(record.kind, address); };
  Parcel& value = read_saved_head(worker, record.in, resolver);
  const bool shares_with_replay = std::ranges::any_of(record.addresses, [&](const Address& address) {
    return SharedBuffers(worker).bind_aliases(address, value);
  });
  read_saved_bulk(worker, record.in, resolver, value,
                  std::ranges::count(record.addresses, root_address) == 0);
  // If two domains kept one record, a third that came to load both their parts would find it twice. And a
  // replay's blocks may not be those that the record names.
  const bool keeps_record = std::ranges::all_of(record.addresses, is_taken) && !shares_with_replay;
  for (const Address& address : record.addresses) {
    if (!is_taken(address)) continue;
    Cell& cell = resolver.cell(address);
    worker.set(cell, *ThreadContext::retain(value), domain_.cut.epoch.load(), 0);
    if (keeps_record) cell.saved = record.saved;
    cell.has_extras = true;
    worker.release(cell);
  }
  worker.release(value);
}

void Loader::rebuild_coroutine(Worker& worker, Resolver& resolver, Record& record, const Part& part) {
  ByteReader& in = record.in;
  const Replays::Suspended suspended{
      in.get<TaskSpec>(),         &resolver.cell(record.addresses.front()),
      worker.create<Coroutine>(), record.saved,
      in.get<std::uint32_t>(),    static_cast<std::uint32_t>(&part - parts_.data())};
  restore_history(worker, resolver, in, record.blocks(), suspended.coroutine->history);
  const std::lock_guard hold(lock_);
  replays_->add(worker, suspended);
}

void Loader::restore_history(ThreadContext& context, Resolver& resolver, ByteReader& in,
                             const std::vector<BlockName>& blocks, History& history) {
  history.effects = in.get<std::uint64_t>();
  history.buffers = in.get<std::uint64_t>();
  history.taken_bytes = in.get<std::uint64_t>();
  const auto chunks = in.get_all<std::vector<BlockName>>();
  const auto spills = in.get_all<std::vector<BlockName>>();
  if (!in.rest().empty()) std::ranges::copy(in.rest(), history.events.extend(context, in.rest().size()));
  if (blocks.empty() && spills.empty()) return;
  History::Store& store = *(history.store = context.create<History::Store>());
  for (const BlockName& name : chunks) *store.chunks.extend(context) = name;
  for (const BlockName& name : spills)
    *store.spills.extend(context) = &replays_->blocks().spill(context, name);
  for (const BlockName& name : blocks) {
    Block& block = resolver.block(name);
    *store.blocks.extend(context) = &block;
    store.block_bytes += block.size;
  }
}

void Loader::replay(ThreadContext& context) {
  std::vector<std::string> manifests;
  for (const Part& part : parts_) manifests.push_back(part.source.manifest);
  const std::span<const Replays::Suspended> all = replays_->run(context, manifests);
  if (const auto odd = std::ranges::find(all, Replayed::different, &Replays::Suspended::outcome);
      odd != all.end() && !domain_.histories.has_other_facts.load()) {
    return domain_.fail(
        describe(odd->spec) +
        " cannot be recovered: its coroutine behaved differently when it was replayed; a task must "
        "depend only on its arguments and on what it awaits");
  }
  for (const Replays::Suspended& coroutine : all) {
    // The program may well be right, so the job goes back to its root rather than fail.
    if (coroutine.outcome != Replayed::same) {
      const char* const deed = coroutine.outcome == Replayed::other_buffers
                                   ? " passed on other bytes"
                                   : " acted on other facts about the cluster";
      throw DamagedFile(manifests.at(coroutine.part),
                        describe(coroutine.spec) + deed + " when it was replayed");
    }
    loaded_.tasks.push_back(coroutine.task);
  }
  replays_->blocks().sweep(context, domain_.budget.limit());
  replays_->blocks().prefer_made();
}

}  // namespace troth::runtime
