#include "keeper/node/launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <thread>

#include "control/process.hpp"
#include "control/variables_file.hpp"
#include "folder/job_inputs.hpp"
#include "folder/log_folder.hpp"
#include "folder/result_file.hpp"
#include "keeper/machine/starvation.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned audit_tries = 10;
constexpr std::chrono::milliseconds audit_retry_pause{200};

void attempt_step(Prepared& prepared, const Action& step) {
  try {
    step();
  } catch (const InputTrouble& trouble) {
    prepared.verdict = trouble.verdict();
  } catch (const NoCopy&) {
    prepared.verdict = {Trouble::no_input, "no machine had the program and inputs"};
  } catch (const std::exception& error) {
    prepared.verdict = {Trouble::unfit, error.what()};
  }
}

void open_listeners(const Machine& machine, Prepared& prepared) {
  const Ports ports = machine.config.ports;
  try {
    prepared.listeners =
        listen_on_several(machine.listen_host, ports, machine.shape.domains, machine.etcd_ports);
  } catch (const std::system_error& error) {
    // Ports that others hold may come free, but a range that is too short stays so.
    const std::size_t needed = std::size_t{machine.config.machines_on_host} * (machine.shape.domains + 1) +
                               machine.etcd_ports.size();
    if (ports.first == 0 || ports.last + 1U >= ports.first + needed) throw;
    prepared.verdict = {Trouble::no_start,
                        fmt::format("{}; give --ports a range of at least {}", error.what(), needed)};
  }
}

// What an audit reads, with the name of each.
std::vector<std::pair<std::string, Blob>> audited(const Submission& submission, const Prepared& prepared,
                                                  Occasion occasion) {
  std::vector<std::pair<std::string, Blob>> blobs{{submission.command.front(), submission.program}};
  // Nodes check their inputs as they read them, except for standard input.
  if (occasion == Occasion::failure || submission.inputs.contains(launch::standard_input) ||
      submission.inputs.contains(beginning_of_input))
    blobs.insert(blobs.end(), submission.inputs.begin(), submission.inputs.end());
  std::erase_if(blobs, [&](const auto& each) { return !prepared.obtained.contains(each.second.hash); });
  return blobs;
}

// The name of the first that is not what the nodes were given, or "". Throws std::system_error.
std::string first_damaged(BlobStore& blobs, const Submission& submission, const Prepared& prepared,
                          Occasion occasion) {
  for (const auto& [name, blob] : audited(submission, prepared, occasion)) {
    if (!blobs.is_intact(blob, prepared.obtained.at(blob.hash))) return name;
  }
  return "";
}

std::vector<launch::Part> parts_for(const Layout& layout, const Machine& machine, const Prepared& prepared) {
  std::vector<launch::Part> all = layout.restore;
  for (const SavedPart& newer : prepared.salvaged) {
    if (newer.domain < all.size()) all[newer.domain].manifest = newer.manifest;
  }
  for (const SavedPart& held : prepared.parts) {
    if (held.domain < all.size()) all[held.domain].own = held.machine == machine.self.name;
  }
  for (const Spread& spread : layout.spreads) {
    // All must load the same manifest, and so none that was salvaged.
    const auto held = std::ranges::find(prepared.parts, spread.part, &SavedPart::domain);
    const auto shares = static_cast<std::uint32_t>(spread.domains.size());
    const std::string manifest = held == prepared.parts.end() ? all[spread.part].manifest : held->manifest;
    all[spread.part] = {spread.domains.front(), manifest, false, 0, shares};
    for (std::uint32_t share = 1; share < shares; ++share)
      all.push_back({spread.domains[share], manifest, false, share, shares});
  }
  std::vector<launch::Part> parts;
  for (const launch::Part& part : all) {
    if (parts.empty() || layout.domains.at(part.domain).machine == machine.self.name) parts.push_back(part);
  }
  return parts;
}

}  // namespace

Prepared take_stock(Machine& machine, const Order& order, bool working) {
  const std::string& job = order.submission.id;
  Prepared prepared{.folder = machine.work_dir() /
                              fmt::format("{}.{}.{}", job, order.attempt, security::random_hex(4))};
  attempt_step(prepared, [&] {
    for (SavedPart& part :
         machine.checkpoints.begin_attempt(job, order.token, order.restore, order.young, order.pending))
      (part.base_epoch == 0 ? prepared.parts : prepared.salvaged).push_back(std::move(part));
    for (const Checkpoint& cut : {order.restore, order.young})
      prepared.withheld[cut] = machine.checkpoints.why_withheld(job, cut);
    prepared.senders = machine.checkpoints.senders(job);
    if (!working) return;
    machine.blobs.require_inodes();
    for (const char* name : {"bin", "output", "result", "scratch"})
      fs::create_directories(prepared.folder / name);
    claim_log_folder(machine.logs_of(job), order.life);
    prepared.output =
        std::make_shared<OutputCapture>(prepared.folder / "output", machine.logs_of(job), order.attempt);
    prepared.trace_bytes = room_for_trace(machine.logs_of(job), machine.shape.domains);
  });
  return prepared;
}

void fetch_files(Machine& machine, const Submission& submission, const Suppliers& suppliers,
                 const std::atomic<bool>& over, Prepared& prepared) {
  const auto obtain = [&](const Blob& blob) {
    if (over) throw std::runtime_error("the attempt is over");
    fs::path path = machine.blobs.obtain(blob, suppliers.relay, suppliers.holders, over);
    prepared.obtained.try_emplace(blob.hash, fingerprint(path).value_or(Fingerprint{}));
    return path;
  };
  prepared.environment = submission.environment;
  attempt_step(prepared, [&] {
    const fs::path program = obtain(submission.program);
    fs::permissions(program, fs::perms::owner_all);  // which a backup may not have kept
    // Run through a link, the nodes have the program's name in ps.
    prepared.program = prepared.folder / "bin" / plain_name(submission.command.at(0));
    if (submission.driven) prepared.sealed.emplace(program, submission.program);
    fs::create_symlink(prepared.sealed ? prepared.sealed->path() : program, prepared.program);
    const auto placed = std::make_shared<PlacedInputs>(machine, suppliers.whereabouts);
    fs::path beginning;
    for (const auto& [name, blob] : submission.inputs) {
      if (name == beginning_of_input) {
        beginning = obtain(blob);
      } else if (name == variables_input) {
        prepared.environment = read_variables(obtain(blob), blob);
        prepared.obtained.erase(blob.hash);  // the nodes never open it
      } else if (submission.shared_inputs.contains(name)) {
        placed->add_shared(name, origin_of(submission, name), Json::parse(read_whole_file(obtain(blob))));
      } else if (name != launch::standard_input && suppliers.whereabouts.holders.contains(blob.hash)) {
        placed->add_own(name, job_of(submission.id), blob);
      } else {
        const fs::path path = obtain(blob);
        prepared.inputs[name] = path;
        prepared.input_checksums[path] = machine.blobs.checksums_of(blob);
      }
    }
    placed->add_sources(submission.sources);
    prepared.placed_inputs = placed->list();
    if (!placed->list().empty())
      prepared.input_server = std::make_shared<InputServer>(placed, suppliers.complain);
    if (submission.lacks_standard_input) prepared.input.use_tripwire(beginning);
    if (const auto sent = prepared.inputs.find(launch::standard_input); sent != prepared.inputs.end())
      prepared.input.use_file(sent->second);
    if (!over) open_listeners(machine, prepared);
  });
}

Verdict audit_files(Machine& machine, const Submission& submission, const Prepared& prepared,
                    Occasion occasion) {
  for (unsigned tries = 1;; ++tries, std::this_thread::sleep_for(audit_retry_pause)) {
    try {
      const std::string name = first_damaged(machine.blobs, submission, prepared, occasion);
      if (name.empty()) return prepared.input.verdict();
      return {Trouble::damaged, fmt::format("its copy of {} was damaged or deleted", name)};
    } catch (const std::system_error& error) {
      // That is then the likely cause of the failure, which must be able to end the job.
      if (occasion == Occasion::failure && error.code() == std::errc::too_many_files_open) return {};
      if (tries == audit_tries)
        return {Trouble::damaged, fmt::format("its copies could not be checked: {}", error.what())};
    }
  }
}

// See journal/recovery/cheap-cuts.md.
double bookkeeping_seconds(const Submission& submission, const Prepared& prepared) {
  constexpr double seconds_each_audited_byte = 0.2e-9;
  double seconds = 4e-3;
  for (const auto& [name, blob] : audited(submission, prepared, Occasion::checkpoint))
    seconds += static_cast<double>(blob.bytes) * seconds_each_audited_byte;
  return seconds;
}

Verdict take_segments(Machine& machine, Prepared& prepared) {
  try {
    for (const fs::path& file : read_folder(prepared.folder / "result")) {
      if (const std::string name = file.filename(); name.starts_with(launch::segment_prefix))
        machine.blobs.adopt(file, prepared.segments.emplace_back(name.substr(launch::segment_prefix.size())));
    }
    return {};
  } catch (const std::exception& error) {
    return {Trouble::unfit, fmt::format("cannot store the result: {}", error.what())};
  }
}

std::vector<DomainSlot> slots_in(const Layout& layout, const Machine& machine) {
  std::vector<DomainSlot> slots;
  std::uint32_t node = 0;
  for (std::uint32_t index = 0; index < layout.domains.size(); ++index) {
    const launch::Domain& domain = layout.domains[index];
    if (domain.machine == machine.self.name) slots.push_back({index, node, domain.nodes});
    node += domain.nodes;
  }
  return slots;
}

Launcher::Launcher(Machine& machine, const Order& order, const Layout& layout,
                   std::shared_ptr<Prepared> prepared)
    : machine_(machine),
      submission_(order.submission),
      attempt_(order.attempt),
      prepared_(std::move(prepared)) {
  Json common = launch::Launch{
      .protocol = launch::protocol,
      .job = submission_.id,
      .attempt = layout.attempt,
      .key = layout.key,
      .domains = layout.domains,
      .control_fd = 3,
      .listener_fd = 4,
      .memory_bytes = machine.shape.domain_memory_bytes - std::min(order.bytes_taken / machine.shape.domains,
                                                                   machine.shape.domain_memory_bytes / 8 * 7),
      .share_bytes = machine.shape.domain_share_bytes,
      .crowded = machine.shape.crowded,
      .inputs = prepared_->inputs,
      .input_checksums = prepared_->input_checksums,
      .placed_inputs = prepared_->placed_inputs,
      .input_socket = prepared_->input_server ? prepared_->input_server->name() : "",
      .result_dir = prepared_->folder / "result",
      .segment_line = submission_.whole_result ? "" : segment_line(order),
      .log_dir = prepared_->folder / "output",
      .trace_bytes = prepared_->trace_bytes,
      .checkpoint_dir = submission_.checkpoints ? machine.checkpoints.files_of(submission_.id) : "",
      .restore = parts_for(layout, machine, *prepared_),
      .is_trunk = order.is_trunk,
      .inherits_groups = order.inherits_groups,
      .job_width = order.job_width,
      .bundles = order.bundles};
  common.erase("domain");
  common.erase("control_inode");
  common_ = to_text(common).substr(1);
}

Started Launcher::start(std::size_t local, const DomainSlot& slot) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("cannot make a socket");
  Descriptor control(ends[0]);
  const Descriptor nodes_end(ends[1]);
  struct stat socket {};
  if (::fstat(nodes_end.get(), &socket) != 0) throw_errno("cannot make a socket");
  const fs::path launch_file = prepared_->folder / fmt::format("launch-{}.json", slot.domain);
  replace_file(launch_file,
               fmt::format(R"({{"domain":{},"control_inode":{},{})", slot.domain, socket.st_ino, common_));
  const Descriptor listener = std::move(prepared_->listeners.at(local).socket);
  const int input = prepared_->input.open_for(slot.domain);
  const Descriptor log(prepared_->output->add(slot.first_node), O_WRONLY);
  for (std::uint32_t node = 1; node < slot.nodes; ++node) prepared_->output->add(slot.first_node + node);

  Spawn request{.program = prepared_->program,
                .arguments = submission_.command,
                .environment = environment_for_node(prepared_->environment, own_environment()),
                .directory = prepared_->folder / "scratch",
                .descriptors = {input, log.get(), log.get(), nodes_end.get(), listener.get()},
                .signaller = prepared_->input.new_trigger(slot.domain)};
  request.environment[launch::launch_variable] = launch_file;
  if (submission_.trace)
    request.environment["TROTH_TRACE"] =
        (machine_.logs_of(submission_.id) / launch::log_name(attempt_, slot.first_node))
            .replace_extension(".trace");
  request.family_home = machine_.groups.home();
  const int pid = spawn(request);
  machine_.groups.add(pid);
  share_cores(pid, machine_.self.nodes * machine_.self.workers, machine_.self.cores);
  Descriptor exit = watch_exit(pid);
  if (exit.get() < 0) {
    const int cause = errno;
    machine_.groups.reap(pid);
    throw std::system_error(cause, std::generic_category(), "cannot watch a node");
  }
  return {pid, std::move(control), std::move(exit)};
}

}  // namespace troth::keeper
