#include "runtime/job/restorer.hpp"

#include "runtime/job/cut.hpp"

namespace troth::runtime {
namespace {

// A row of the table is a space or a logical machine, and ends in the domain that has it. Only a logical
// machine has nodes.
std::uint64_t row_of(Space space, DomainIndex domain) { return std::uint64_t{space} << 32 | domain; }
std::uint64_t row_of(const Holding& held, DomainIndex domain) {
  return std::uint64_t{held.vacant} << 48 | std::uint64_t{held.logical} << 32 |
         std::uint64_t{held.nodes} << 16 | domain;
}
Holding holding_in(std::uint64_t row) {
  const auto field = [row](int shift) { return static_cast<std::uint16_t>(row >> shift); };
  return {.logical = field(32), .nodes = field(16), .vacant = field(48), .domain = field(0)};
}

}  // namespace

void Restorer::start(std::vector<std::string> manifests, std::function<void()> then) {
  then_ = std::move(then);
  restoring_ = true;
  Waves& waves = parts_.waves;
  waves.on(Inquiry::spaces, {.answer = [this] { return when_loaded(); }});
  waves.on(Inquiry::claim, {.begin = [this](const Words& table) { learn(table); }});
  waves.on(Inquiry::claimed, {[this](const Words& question) {
                                if (question.at(0) != 0) parts_.directory.claim_all();
                              },
                              [this] {
                                return Answer{{parts_.messenger.sent(), parts_.messenger.received()}};
                              }});
  waves.on(Inquiry::begin, {.begin = [this](const Words&) { begin(); }});

  reading_.store(true);
  parts_.host.in_background([this, manifests = std::move(manifests)] {
    read(manifests);
    reading_.store(false);
  });
  if (parts_.domain.index != 0) return;
  waves.ask(Inquiry::spaces, {}, [this](const Answer& found) {
    restored_tasks_ = found.sums[0];
    parts_.waves.ask(Inquiry::claim, found.items,
                     [this](const Answer&) { wait_for_claims(true, std::nullopt); });
  });
}

void Restorer::read(const std::vector<std::string>& manifests) {
  for (const std::string& name : manifests) {
    try {
      Manifest manifest = Manifest::decode(*parts_.host.disk().read(name));
      archive_.inherited_tasks += manifest.finished_tasks;
      spaces_.insert(spaces_.end(), manifest.spaces.begin(), manifest.spaces.end());
      wide_.insert(wide_.end(), manifest.wide.begin(), manifest.wide.end());
      // The domain keeps the logical machine that it had, rather than take that of a machine whose part it
      // adopts.
      if (name != manifests.front()) {
        for (Holding& held : manifest.logical_machines) held.vacant = 1;
      }
      logical_machines_.insert(logical_machines_.end(), manifest.logical_machines.begin(),
                               manifest.logical_machines.end());
      for (DataFile& file : manifest.files) files_.push_back({std::move(file), {}, {}});
    } catch (const std::exception& problem) {
      files_ = {{{.name = name}, {}, problem.what()}};
      return;
    }
  }
  parts_.host.in_parallel(files_.size(), [this](std::size_t index) { read_file(files_[index]); });
}

void Restorer::read_file(File& file) {
  ThreadContext context(parts_.domain);
  try {
    read_records(*parts_.host.disk().read(file.description.name), file.description,
                 [&](std::uint32_t index, Bytes bytes) {
                   Block* const copy = context.new_block(bytes.size());
                   std::ranges::copy(bytes, copy->data());
                   file.records.push_back({index, copy});
                 });
  } catch (const std::exception& problem) {
    file.error = problem.what();
  }
}

void Restorer::tend() {
  if (!restoring_ || rebuilt_ || broken_ || reading_.load()) return;
  for (const File& file : files_) {
    if (file.error.empty()) continue;
    broken_ = true;
    return parts_.host.restore_failed(file.description.name, file.error);
  }
  parts_.directory.forget_spaces();
  for (const Space space : spaces_) parts_.directory.assign(space, parts_.domain.index);
  if (parts_.domain.index == 0) supervisor_.hold_root();

  const Worker::Scope scope(parts_.context);
  for (File& file : std::exchange(files_, {})) {
    archive_.files[++archive_.last_file] = std::move(file.description);
    for (const Loaded& loaded : file.records) {
      if (parts_.domain.has_failed()) return;
      rebuild(*loaded.bytes, {archive_.last_file, loaded.record});
      parts_.context.release(*loaded.bytes);
    }
  }
  for (const Address& address : std::exchange(wide_, {})) parts_.directory.widen(address);
  archive_.last_committed_file = archive_.last_file;
  rebuilt_ = true;
}

std::optional<Answer> Restorer::when_loaded() {
  if (!rebuilt_) return std::nullopt;
  Answer answer{{archive_.inherited_tasks}};
  for (const Space space : spaces_) answer.items.push_back(row_of(space, parts_.domain.index));
  for (const Holding& held : logical_machines_) answer.items.push_back(row_of(held, parts_.domain.index));
  return answer;
}

void Restorer::learn(const Words& table) {
  std::vector<Holding> holdings;
  for (const std::uint64_t row : table) {
    if (const Holding held = holding_in(row); held.nodes != 0) {
      holdings.push_back(held);
    } else {
      parts_.directory.assign(static_cast<Space>(row >> 32), static_cast<DomainIndex>(row));
    }
  }
  parts_.domain.logical_machines.inherit(std::move(holdings));
  parts_.directory.begin_claims();
}

void Restorer::rebuild(Block& record, SavedAt saved) {
  Worker& context = parts_.context;
  const Resolver resolve = [this](const Address& address) -> Cell& {
    return parts_.directory.resolve(address);
  };
  ByteReader in({record.data(), record.size});
  const auto kind = in.get<RecordKind>();
  Cell& cell = resolve(in.get<Address>());
  if (kind == RecordKind::value) {
    context.set(cell, read_saved(context, in, &record, resolve), parts_.domain.cut.epoch.load(), 0);
    cell.saved = saved;
    cell.has_extras = true;
    return values_.push_back(&cell);
  }

  const auto spec = in.get<TaskSpec>();
  const auto effects = kind == RecordKind::coroutine ? in.get<std::uint64_t>() : 0;
  Task& task = context.new_task(spec, kind == RecordKind::task
                                          ? read_saved(context, in, &record, resolve)
                                          : Recorder::read_arguments(context, in.rest(), resolve));
  task.result = &cell;
  task.saved = saved;
  tasks_.push_back(&task);
  if (kind == RecordKind::task) return;
  task.coroutine = context.create<Coroutine>();
  task.coroutine->history.effects = effects;
  std::ranges::copy(in.rest(), task.coroutine->history.events.extend(context, in.rest().size()));
  if (!context.replay(task, resolve)) {
    parts_.domain.fail(
        describe(spec) +
        " cannot be recovered: its coroutine behaved differently when it was replayed; a task must "
        "depend only on its arguments and on what it awaits");
  }
}

// A claim can cause another, so the counts must balance twice at the same number.
void Restorer::wait_for_claims(bool first, std::optional<std::uint64_t> balanced_at) {
  parts_.waves.ask(Inquiry::claimed, {first ? 1U : 0U}, [this, balanced_at](const Answer& counts) {
    if (counts.sums[0] != counts.sums[1]) return wait_for_claims(false, std::nullopt);
    if (balanced_at != counts.sums[0]) return wait_for_claims(false, counts.sums[0]);
    parts_.waves.ask(Inquiry::begin, {}, [this](const Answer&) {
      parts_.host.restored(restored_tasks_);
      supervisor_.start(restored_tasks_);
      then_();
    });
  });
}

void Restorer::begin() {
  Worker& context = parts_.context;
  parts_.directory.end_claims();
  for (Cell* const cell : std::exchange(values_, {})) context.release(*cell);
  for (Task* const task : std::exchange(tasks_, {})) {
    if (task->coroutine != nullptr) {
      context.resume_replayed(*task);
    } else {
      // The replay of its parent may have taken the credit.
      for (const Handle& handle : task->arguments->handles()) {
        if (handle.role == Role::promise && handle.cell != nullptr) task->hold(*handle.cell->origin);
      }
      context.route(*task);
      context.submit(*task, parts_.domain.cut.epoch.load());
    }
  }
  restoring_ = false;
}

}  // namespace troth::runtime
