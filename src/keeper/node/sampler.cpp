#include "keeper/node/sampler.hpp"

#include <fmt/format.h>

#include <csignal>
#include <ctime>
#include <iterator>
#include <sstream>

#include "control/policy.hpp"
#include "control/process.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration stop_patience = 2s;

struct Node {
  int pid = 0;
  std::uint32_t index = 0;
  double cpu_seconds = 0;
  double system_seconds = 0;
  std::optional<std::pair<double, double>> early;  // those two, when it was first examined
  Duration stopped_for{};
};
using Domains = std::map<std::uint32_t, std::vector<Node>>;  // by first node

std::uint64_t field_bytes(const std::string& status, const std::string& name) {
  const std::size_t start = status.find(name);
  return start == std::string::npos ? 0 : std::stoull(status.substr(start + name.size())) * 1024;
}

Names stat_fields(const Node& node) {
  const std::string stat = read_text(fmt::format("/proc/{}/stat", node.pid)).value_or("");
  std::istringstream after_name(stat.substr(stat.rfind(')') + 1));
  return {std::istream_iterator<std::string>(after_name), {}};
}

bool has_begun_to_exit(const Node& node) {
  constexpr std::size_t flags_field = 6;
  constexpr std::uint64_t exiting = 4;  // the kernel's PF_EXITING
  const Names fields = stat_fields(node);
  return fields.size() <= flags_field || (std::stoull(fields[flags_field]) & exiting) != 0;
}

// A killed process is seen here long before waitpid() has it, since that waits for its memory to be freed.
Verdict examine(Node& node, const Node& first, Duration interval) {
  const Names fields = stat_fields(node);
  constexpr std::size_t exit_code_field = 49;
  constexpr std::size_t user_ticks_field = 11;
  constexpr std::size_t system_ticks_field = 12;
  if (fields.size() <= exit_code_field) return {};
  const auto seconds_in = [&](std::size_t field) {
    return std::stod(fields[field]) / static_cast<double>(::sysconf(_SC_CLK_TCK));
  };
  node.system_seconds = seconds_in(system_ticks_field);
  if (!node.early) node.early = {seconds_in(user_ticks_field) + node.system_seconds, node.system_seconds};
  if (fields[exit_code_field] == std::to_string(SIGKILL)) {
    // However a domain's first node ends, the kernel kills the others. That is no kill from outside.
    if (&node != &first && has_begun_to_exit(first)) return {};
    return {Trouble::exited, fmt::format("node {} {}", node.index, describe_exit(SIGKILL)), signalled};
  }
  node.stopped_for = fields.front() == "T" ? node.stopped_for + interval : 0s;
  if (node.stopped_for > stop_patience)
    return {Trouble::stalled, fmt::format("node {} is stopped", node.index), signalled};
  return {};
}

Usage measure(Domains& domains) {
  Usage usage;
  std::uint64_t program_bytes = 0;
  for (auto& [first, nodes] : domains) {
    std::uint64_t most_touched = 0;
    for (Node& node : nodes) {
      clockid_t clock{};
      if (timespec time{};
          ::clock_getcpuclockid(node.pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0) {
        node.cpu_seconds = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
      }
      const std::string status = read_text(fmt::format("/proc/{}/status", node.pid)).value_or("");
      const std::uint64_t shared = field_bytes(status, "\nRssShmem:");
      usage.cpu_seconds += node.cpu_seconds;
      usage.system_seconds += std::min(node.system_seconds, node.cpu_seconds);
      usage.early_cpu_seconds += node.early ? node.early->first : 0;
      usage.early_system_seconds += node.early ? node.early->second : 0;
      usage.private_bytes += field_bytes(status, "\nRssAnon:");
      usage.most_shared_bytes += shared;
      most_touched = std::max(most_touched, shared);
      program_bytes = std::max(program_bytes, field_bytes(status, "\nRssFile:"));
    }
    usage.least_shared_bytes += most_touched;
  }
  usage.private_bytes += program_bytes;
  return usage;
}

}  // namespace

struct Sampler::State {
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<std::vector<Node>> added;
  Usage usage;
  std::function<void(Usage)> then;
  bool closed = false;

  void run(const std::function<void(Verdict)>& on_trouble) {
    Domains domains;
    std::size_t nodes = 0;
    std::unique_lock lock(mutex);
    for (unsigned round = 0; !closed; ++round) {
      const Duration interval = std::max<Duration>(50ms, nodes * 1ms);
      changed.wait_for(lock, interval, [&] { return closed || then; });
      for (std::vector<Node>& domain : std::exchange(added, {})) {
        if (domain.empty()) continue;
        std::vector<Node>& known = domains[domain.front().index];
        nodes += domain.size() - known.size();
        known = std::move(domain);
      }
      const std::function<void(Usage)> last = then;
      lock.unlock();
      const bool due = last || interval > 200ms || round % 5 == 0;
      const Usage sample = due ? measure(domains) : Usage{};
      if (!last) report_trouble(domains, interval, on_trouble);
      lock.lock();
      usage = {std::max(usage.cpu_seconds, sample.cpu_seconds),
               std::max(usage.system_seconds, sample.system_seconds),
               std::max(usage.early_cpu_seconds, sample.early_cpu_seconds),
               std::max(usage.early_system_seconds, sample.early_system_seconds),
               std::max(usage.private_bytes, sample.private_bytes),
               std::max(usage.least_shared_bytes, sample.least_shared_bytes),
               std::max(usage.most_shared_bytes, sample.most_shared_bytes)};
      if (last) return last(usage);
    }
  }

  static void report_trouble(Domains& domains, Duration interval,
                             const std::function<void(Verdict)>& on_trouble) {
    for (auto& [first, domain] : domains) {
      for (Node& node : domain) {
        if (const Verdict verdict = examine(node, domain.front(), interval); verdict.trouble != Trouble::none)
          return on_trouble(verdict);
      }
    }
  }
};

Sampler::Sampler(std::function<void(Verdict)> on_trouble) : state_(std::make_shared<State>()) {
  in_background([state = state_, on_trouble = std::move(on_trouble)] { state->run(on_trouble); });
}

Sampler::~Sampler() {
  const std::lock_guard lock(state_->mutex);
  state_->closed = true;
  state_->changed.notify_one();
}

void Sampler::add_domain(const std::vector<int>& pids, std::uint32_t first_node) {
  const std::lock_guard lock(state_->mutex);
  std::vector<Node>& nodes = state_->added.emplace_back();
  for (const int pid : pids) nodes.push_back({.pid = pid, .index = first_node++});
}

Usage Sampler::usage() const {
  const std::lock_guard lock(state_->mutex);
  return state_->usage;
}

void Sampler::finish(std::function<void(Usage)> then) {
  const std::lock_guard lock(state_->mutex);
  state_->then = std::move(then);
  state_->changed.notify_one();
}

}  // namespace troth::keeper
