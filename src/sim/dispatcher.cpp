#include "sim/dispatcher.hpp"

#include <cmath>

namespace troth::sim {

void Bundles::append(const std::string& name, runtime::Bytes bytes) {
  files[name].append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

std::size_t Bundles::read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) {
  return files.at(name).copy(reinterpret_cast<char*>(into.data()), into.size(), offset);
}

Settings Dispatcher::settings_for(const launch::GroupRequest& request) {
  Settings own = settings_;
  own.seed = dice_.any();
  own.domains = std::max(1U, static_cast<std::uint32_t>(std::lround(request.share * settings_.domains)));
  own.groups = false;
  own.loss = {};
  own.faults.ended_attempts = dice_.between(0, std::min(settings_.faults.ended_attempts, 2U));
  return own;
}

Instant Dispatcher::occupy(std::uint32_t machines, Duration time, Instant now) {
  std::ranges::sort(free_at_);
  const Instant end = std::max(now, free_at_.at(machines - 1)) + time;
  std::fill_n(free_at_.begin(), machines, end);
  return end;
}

std::optional<std::vector<Dispatcher::Answer>> Dispatcher::answer(
    std::span<const launch::GroupRequest> requests, Instant now) {
  std::vector<Answer> answers;
  while (!requests.empty()) {
    const auto batch = requests.first(settings_.uneven ? 1 + dice_.below(requests.size()) : 1);
    requests = requests.subspan(batch.size());
    launch::GroupResult result{.file = std::to_string(batch.front().serial) + ".result"};
    std::vector<std::string> files;
    std::string contents;
    for (const launch::GroupRequest& request : batch) {
      result.serials.push_back(request.serial);
      files.insert(files.end(), {request.tasks, request.values});
      contents += bundles_.files.at(request.tasks) + bundles_.files.at(request.values);
    }
    if (results_.contains(contents) && !(settings_.uneven && dice_.one_in(4))) {
      ++probes_[Probe::groups_kept];
    } else {
      const Settings own = settings_for(batch.front());
      const std::optional<Duration> time = run_(own, files);
      if (!time) return std::nullopt;
      ++probes_[Probe::groups_run];
      results_[contents] = {occupy(own.domains, *time, now), bundles_.files.at(launch::group_result_file)};
    }
    const auto& [at, bytes] = results_.at(contents);
    bundles_.files[result.file] = bytes;
    answers.push_back({std::max(at, now), std::move(result)});
  }
  return answers;
}

}  // namespace troth::sim
