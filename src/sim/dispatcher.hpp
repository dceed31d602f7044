// Stands in for the keeper that runs a job's groups. Each is simulated apart, with faults of its own, and its
// result comes as much later as it took. Results outlast the trunk's attempts, and are known by content.
#pragma once

#include "launch/groups.hpp"
#include "sim/storage.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {

// Reading and writing take no time, since the housekeeper does both.
class Bundles final : public runtime::Disk {
 public:
  void append(const std::string& name, runtime::Bytes bytes) override;
  std::size_t read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) override;
  void link(const std::string& name, const std::string& new_name) override {
    files[new_name] = files.at(name);
  }
  void remove(const std::string& name) override { files.erase(name); }

  std::map<std::string, std::string> files;
};

class Dispatcher {
 public:
  struct Answer {
    Instant at;
    launch::GroupResult result;
  };
  // Runs a group on some files of `bundles`, and returns how long that took, or nothing if it failed.
  using Run = std::function<std::optional<Duration>(const Settings&, const std::vector<std::string>& files)>;

  Dispatcher(const Settings& settings, Probes& probes, Bundles& bundles, Run run)
      : settings_(settings), probes_(probes), bundles_(bundles), run_(std::move(run)) {}

  // Nothing if a group failed.
  std::optional<std::vector<Answer>> answer(std::span<const launch::GroupRequest> requests, Instant now);

 private:
  [[nodiscard]] Settings settings_for(const launch::GroupRequest& request);
  // Gives the group the machines that are free first, and returns when it ends.
  Instant occupy(std::uint32_t machines, Duration time, Instant now);

  const Settings& settings_;
  Probes& probes_;
  Bundles& bundles_;
  const Run run_;
  Dice dice_{mix(settings_.seed, 5)};
  std::vector<Instant> free_at_ = std::vector<Instant>(settings_.domains);
  std::map<std::string, std::pair<Instant, std::string>> results_;  // by the contents of their requests
};

}  // namespace troth::sim
