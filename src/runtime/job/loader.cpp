#include "runtime/job/loader.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t least_deferred_bytes = std::size_t{256} << 10;

}  // namespace

class Loader::ThreadResolver final : public Resolver {
 public:
  ThreadResolver(ThreadContext& context, const Loader& loader) : context_(context), loader_(loader) {}

  Cell& cell(const Address& address) override { return loader_.replays_->cell(context_, address); }
  Block& block(const BlockName& name) override {
    Block* const block = loader_.in_memory(name);
    return block != nullptr ? *block : loader_.replays_->blocks().find(context_, name);
  }

 private:
  ThreadContext& context_;
  const Loader& loader_;
};

// A task may run anywhere, but a value must be at its home.
bool Loader::Part::takes(RecordKind kind, const Address& address) const {
  if (kind != RecordKind::value) return shard_of(address) % source.shares == source.share;
  return source.shares == 1 ||
         std::ranges::any_of(homes, [&](const Shards& own) { return own.has(address); });
}

void Loader::read_manifest(Part& part, bool first) {
  const auto& [name, share, shares] = part.source;
  Manifest manifest =
      blaming(name, [&] { return Manifest::read(*domain_.attempt.disk, part.source.manifest); });
  for (const Shards& whole : manifest.homes) {
    if (const Shards own = whole.share(share, shares); own.bits != 0) part.homes.push_back(own);
  }
  loaded_.homes.insert(loaded_.homes.end(), part.homes.begin(), part.homes.end());
  loaded_.wide.insert(loaded_.wide.end(), manifest.wide.begin(), manifest.wide.end());
  for (DataFile& file : manifest.files) {
    archive_.files[++archive_.last_file] = std::move(file);
    files_.push_back({archive_.last_file, &part});
  }
  if (share != 0) return;
  host_.inherit_libraries(manifest.libraries);
  archive_.inherited_tasks += manifest.finished_tasks;
  for (Holding held : manifest.logical_machines) {
    // The domain keeps the logical machine that it had, rather than take that of a part which it adopts.
    if (!first) held.vacant = 1;
    loaded_.logical_machines.push_back(held);
  }
}

// Throws the first exception, once every thread has stopped.
void Loader::in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::atomic<bool> stopped{false};
  std::exception_ptr problem;
  host_.in_parallel(count, [&](std::size_t index) {
    try {
      if (!stopped.load()) work(index);
    } catch (...) {
      if (!stopped.exchange(true)) problem = std::current_exception();
    }
  });
  if (problem) std::rethrow_exception(problem);
}

void Loader::read(const std::vector<PartToLoad>& parts) {
  for (const PartToLoad& source : parts) parts_.push_back({source, {}});
  for (Part& part : parts_) read_manifest(part, &part == &parts_.front());
  archive_.last_committed_file = archive_.last_file;
  ThreadContext context(domain_);
  replays_ = context.create<Replays>();
  for (const Shards& shards : loaded_.homes) replays_->add_home(context, shards);

  // Of a part that is shared out, the records must first say which blocks they need.
  const auto is_whole = [](const File& file) { return file.part->source.shares == 1; };
  in_parallel(files_.size(), [&](std::size_t index) {
    File& file = files_[index];
    read_file(file, true, [&](const BlockName&) { return is_whole(file); });
  });
  boost::unordered_flat_set<BlockName> needed;
  for (File& file : files_) {
    for (const BlockName& name : std::exchange(file.needed, {})) needed.insert(name);
  }
  if (needed.empty()) return;
  in_parallel(files_.size(), [&](std::size_t index) {
    File& file = files_[index];
    if (is_whole(file) || archive_.files.at(file.id).is_spill()) return;
    read_file(file, false, [&](const BlockName& name) { return needed.contains(name); });
  });
}

void Loader::read_file(File& file, bool reads_records,
                       const std::function<bool(const BlockName&)>& wants_block) {
  const DataFile& data = archive_.files.at(file.id);
  ThreadContext context(domain_);
  ByteWriter record;
  blaming(data.name, [&] {
    RecordReader in(*domain_.attempt.disk, data);
    for (std::uint32_t index = 0; index < data.records; ++index) {
      const RecordPlace place = in.place();
      in.begin();
      if (!data.is_live(index)) {
        in.skip();
        continue;
      }
      const auto kind = in.get<RecordKind>();
      if (kind == RecordKind::block) {
        const auto name = in.get<BlockName>();
        const bool is_deferred = data.is_spill() || in.left() >= least_deferred_bytes;
        if (!is_deferred && wants_block(name)) {
          Block& block = read_block_contents(context, in, name);
          block.saved = {file.id, index};
          keep_in_memory(context, name, block);
          continue;
        }
        // Even a block that is never wanted is checked, since a damaged name would hide it.
        in.end();
        const std::lock_guard hold(lock_);
        if (is_deferred && reads_records) replays_->blocks().add(context, name, file.id, data, place);
        continue;
      }
      record.clear();
      record.put(kind);
      const std::size_t size = in.left();
      in.read({record.extend(size), size});
      in.end();
      ByteReader head(record.bytes().subspan(sizeof kind));
      if (!reads_records || !file.part->takes(kind, head.get<Address>())) continue;
      file.records.put(index);
      file.records.put_all(record.bytes());
      if (file.part->source.shares == 1) continue;
      for (const BlockName& name : head.get_all<std::vector<BlockName>>()) file.needed.push_back(name);
    }
  });
}

void Loader::keep_in_memory(ThreadContext& context, const BlockName& name, Block& block) {
  const std::lock_guard hold(lock_);
  if (!in_memory_.emplace(name, &block).second) return context.release(block);
  if (!domain_.alone()) SharedBuffers(context).list(block);
}

Block* Loader::in_memory(const BlockName& name) const {
  const auto found = in_memory_.find(name);
  return found != in_memory_.end() ? ThreadContext::retain(*found->second) : nullptr;
}

void Loader::rebuild() {
  ThreadContext context(domain_);
  replays_->blocks().sort([this](const BlockName& name) { return in_memory(name); });
  rebuild_records(true);
  replay(context);
  rebuild_records(false);
  if (domain_.has_failed()) return;
  for (const File& file : std::exchange(files_, {})) {
    loaded_.values.insert(loaded_.values.end(), file.values.begin(), file.values.end());
    loaded_.tasks.insert(loaded_.tasks.end(), file.tasks.begin(), file.tasks.end());
  }
  for (const auto& [name, block] : std::exchange(in_memory_, {})) context.release(*block);
  std::exchange(replays_, nullptr)->destroy(context);
}

void Loader::rebuild_records(bool coroutines) {
  in_parallel(files_.size(), [&](std::size_t index) {
    File& file = files_[index];
    // None of this touches the state of the thread that the worker is made for.
    Worker worker(domain_, domain_.scheduler.workers());
    ThreadResolver resolver(worker, *this);
    blaming(archive_.files.at(file.id).name, [&] {
      for (ByteReader in(file.records.bytes()); !in.rest().empty() && !domain_.has_failed();) {
        const SavedAt saved{file.id, in.get<std::uint32_t>()};
        const Bytes record = in.take(in.get<std::uint64_t>());
        if ((ByteReader(record).get<RecordKind>() == RecordKind::coroutine) == coroutines)
          rebuild_record(worker, resolver, record, saved, file);
      }
    });
    if (!coroutines) file.records = {};
  });
}

void Loader::rebuild_record(Worker& worker, Resolver& resolver, Bytes record, SavedAt saved, File& file) {
  ByteReader in(record);
  const auto kind = in.get<RecordKind>();
  Cell& cell = resolver.cell(in.get<Address>());
  if (kind == RecordKind::coroutine) {
    const auto blocks = in.get_all<std::vector<BlockName>>();
    const Replays::Suspended suspended{
        in.get<TaskSpec>(),         &cell,
        worker.create<Coroutine>(), saved,
        in.get<std::uint32_t>(),    static_cast<std::uint32_t>(file.part - parts_.data())};
    restore_history(worker, resolver, in, blocks, suspended.coroutine->history);
    const std::lock_guard hold(lock_);
    return replays_->add(worker, suspended);
  }
  in.take(in.get<std::uint64_t>() * sizeof(BlockName));
  if (kind == RecordKind::value) {
    worker.set(cell, read_saved(worker, in, resolver), domain_.cut.epoch.load(), 0);
    cell.saved = saved;
    cell.has_extras = true;
    return file.values.push_back(&cell);
  }
  const auto spec = in.get<TaskSpec>();
  Task& task = worker.new_task(spec, read_saved(worker, in, resolver));
  task.result = &cell;
  task.saved = saved;
  file.tasks.push_back(&task);
}

void Loader::restore_history(ThreadContext& context, Resolver& resolver, ByteReader& in,
                             const std::vector<BlockName>& blocks, History& history) {
  history.effects = in.get<std::uint64_t>();
  history.buffers = in.get<std::uint64_t>();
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
      odd != all.end()) {
    return domain_.fail(
        describe(odd->spec) +
        " cannot be recovered: its coroutine behaved differently when it was replayed; a task must "
        "depend only on its arguments and on what it awaits");
  }
  for (const Replays::Suspended& coroutine : all) {
    // The program may well be right, so the job goes back to its root rather than fail.
    if (coroutine.outcome == Replayed::other_buffers) {
      throw DamagedFile(manifests.at(coroutine.part),
                        describe(coroutine.spec) + " passed on other bytes when it was replayed");
    }
    loaded_.tasks.push_back(coroutine.task);
  }
  replays_->blocks().sweep(context);
}

}  // namespace troth::runtime
