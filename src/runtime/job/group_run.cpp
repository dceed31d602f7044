#include "runtime/job/group_run.hpp"

#include "launch/groups.hpp"
#include "runtime/place/route.hpp"
#include "runtime/store/damaged_file.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_unread_texts = 3;

// Adds the results that the trunk reads to `outputs`, each with a reference.
void spawn_bundled(Worker& worker, const std::string& tasks_file, const std::vector<Cell*>& values,
                   std::vector<Cell*>& outputs) {
  Domain& domain = worker.domain();
  const Epoch epoch = worker.thread().epoch.load();
  std::vector<Cell*> cells = values;
  BundleReader in(worker, tasks_file);
  const auto tasks = in.record().get_all<std::vector<BundledTask>>();
  std::size_t number = cells.size();
  while (cells.size() < number + tasks.size()) cells.push_back(&worker.new_cell(domain.index, 2));
  for (const auto& [spec, is_read] : tasks) {
    Task& task = worker.new_task(spec, in.parcel(cells));
    task.result = cells[number++];
    if (is_read != 0) ThreadContext::retain(*outputs.emplace_back(task.result));
    if (spec.has_given_priority()) domain.peer_loads.note_priority();
    route(worker, task);
    worker.submit(task, epoch);
  }
  for (Cell* const cell : std::span(cells).subspan(values.size())) worker.release(*cell);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): it is an Entry
future<report> enter_group(std::vector<std::string> files) {
  Worker& worker = *Worker::current();
  worker.forbid_passing();
  std::vector<Cell*> outputs;
  try {
    std::map<std::string, std::vector<Cell*>> values;  // by file, which bundles may share
    for (std::size_t index = 0; index < files.size(); index += 2) {
      const auto [entry, is_new] = values.try_emplace(files.at(index + 1));
      if (is_new) entry->second = BundleReader(worker, entry->first).values(worker.thread().epoch.load());
      spawn_bundled(worker, files[index], entry->second, outputs);
    }
    for (const auto& [file, cells] : values) {
      for (Cell* const cell : cells) worker.release(*cell);
    }
  } catch (const std::exception& problem) {
    // No checkpoint may hold a group that is half made.
    worker.domain().fail(std::string("a bundle cannot be read: ") + problem.what());
    throw;
  }
  Parcel& list = *worker.new_parcel({.handles = outputs.size()});
  std::ranges::transform(outputs, list.handles().begin(), [](Cell* cell) { return Handle{cell}; });
  // Only GroupEnding reads it.
  return detail::Access::adopt<future<report>>(worker.new_ready(list));
}

}  // namespace

ByteWriter GroupAccount::encode() const {
  ByteWriter out;
  out.put(std::array{totals.tasks, totals.leaked_promises, totals.network_bytes, totals.network_packets,
                     totals.unread_errors.count});
  // The work before a restore is known only by its tasks.
  const double whole =
      std::max<double>(1, totals.tasks) / std::max<double>(1, totals.tasks - totals.restored_tasks);
  out.put(std::array{std::chrono::duration_cast<Duration>(totals.work * whole).count(), totals.path.count()});
  out.put(totals.operations);
  out.put(totals.evictions);
  out.put_all(totals.profile);
  out.put(std::uint64_t{totals.unread_errors.first.size()});
  for (const std::string& text : totals.unread_errors.first) out.put_all(text);
  out.put_all(unread_failures);
  libraries.encode(out);
  return out;
}

GroupAccount GroupAccount::decode(ByteReader in) {
  GroupAccount account;
  Totals& totals = account.totals;
  for (std::uint64_t* const count : {&totals.tasks, &totals.leaked_promises, &totals.network_bytes,
                                     &totals.network_packets, &totals.unread_errors.count})
    *count = in.get<std::uint64_t>();
  for (Duration* const time : {&totals.work, &totals.path}) *time = Duration(in.get<Duration::rep>());
  totals.operations = in.get<RemoteOperations>();
  totals.evictions = in.get<Evictions>();
  totals.profile = in.get_all<std::vector<std::uint64_t>>();
  totals.unread_errors.first.resize(in.get<std::uint64_t>());
  for (std::string& text : totals.unread_errors.first) text = in.get_all<std::string>();
  account.unread_failures = in.get_all<std::vector<std::uint64_t>>();
  account.libraries = OpenedLibraries::decode(in);
  return account;
}

void add_up(Totals& into, const Totals& more) {
  for (const auto count : {&Totals::leaked_promises, &Totals::network_bytes, &Totals::network_packets})
    into.*count += more.*count;
  into.operations += more.operations;
  into.evictions += more.evictions;
  into.path = std::max(into.path, more.path);
  into.profile.resize(std::max(into.profile.size(), more.profile.size()));
  for (std::size_t index = 0; index < more.profile.size(); ++index)
    into.profile[index] += more.profile[index];
  UnreadErrors& unread = into.unread_errors;
  unread.count += more.unread_errors.count;
  for (const std::string& text : more.unread_errors.first) {
    if (unread.first.size() < most_unread_texts) unread.first.push_back(text);
  }
}

void make_group(Attempt& attempt, std::vector<std::string> files) {
  attempt.kind = Attempt::Kind::group;
  attempt.entry = enter_group;
  attempt.arguments = std::move(files);
}

bool GroupEnding::or_fail(const std::function<void()>& step) {
  try {
    if (!is_spoilt_) step();
  } catch (const DamagedFile&) {
    is_spoilt_ = true;  // the store ends the attempt, and the next may do better
  } catch (const std::system_error& problem) {
    is_spoilt_ = true;
    host_.value_lost(std::string("its disk does not take a group's result: ") + problem.what());
  } catch (const std::exception& problem) {
    flow_.domain().fail(std::string("a group's result cannot be written: ") + problem.what());
  }
  return !is_spoilt_ && !flow_.domain().has_failed();
}

bool GroupEnding::write_values(Cell& root) {
  const Reach reach(flow_, std::array{&root}, flow_.domain().attempt.arguments.size() / 2);
  if (gathering_.ask(flow_, reach)) {
    gathering_.end_round();
    return false;
  }
  return or_fail([&] {
    if (!reach.missing().empty() || !reach.can_travel()) throw std::runtime_error("it is too large");
    Domain& domain = flow_.domain();
    BundleWriter& out = out_.emplace(flow_, launch::group_result_file, true);
    ByteWriter head;
    head.put(reach.bytes());
    out.put(head);
    out.put(reach);
    for (Parcel* const value : reach.values()) {
      if (value->failed) domain.errors.hand_over(flow_, *value, unread_failures_);
      path_ = std::max(path_, Duration(value->path_nanoseconds));
    }
  });
}

void GroupEnding::finish(Totals totals, const OpenedLibraries& libraries) {
  --totals.tasks;  // enter_group is none of the job's
  totals.path = path_;
  const bool written = or_fail([&] {
    out_->put(GroupAccount{totals, unread_failures_, libraries}.encode());
    out_->flush();
  });
  if (written) host_.finished({}, totals);
}

}  // namespace troth::runtime
