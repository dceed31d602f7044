// The checkpoint files of a simulated job, on all of its machines together.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "runtime/domain/disk.hpp"
#include "sim/settings.hpp"

namespace troth::sim {

class Storage final : public runtime::Disk {
 public:
  explicit Storage(const Settings& settings) : settings_(settings), dice_(mix(settings.seed, 2)) {}

  // These two take simulated time.
  void append(const std::string& name, runtime::Bytes bytes) override;
  std::size_t read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) override;
  void link(const std::string& name, const std::string& new_name) override;
  void remove(const std::string& name) override;

  // The keeper has been told of the file, so it must exist and never change. Returns its size, the first
  // time.
  std::size_t seal(const std::string& name);
  // Deletes every file that `doomed` picks.
  void remove_if(const std::function<bool(const std::string&)>& doomed);
  // Until repair(), the file reads as missing, cut short or with a bit flipped.
  void damage(const std::string& name);
  [[nodiscard]] bool has_damage() const { return !damaged_.empty(); }
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }
  void repair() { damaged_.clear(); }
  [[nodiscard]] bool is_damaged(const std::string& name) const { return damaged_.contains(name); }

 private:
  void take_time(std::size_t bytes) const;

  const Settings& settings_;
  Dice dice_;
  std::uint64_t written_bytes_ = 0;
  std::uint32_t rotten_files_ = 0;
  std::map<std::string, std::vector<std::byte>> files_;
  std::set<std::string> sealed_;
  std::set<std::string> damaged_;
};

}  // namespace troth::sim
