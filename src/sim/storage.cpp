#include "sim/storage.hpp"

#include "launch/launch.hpp"
#include "sim/timeline.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {

using runtime::Bytes;

namespace {

bool is_of_evicted_values(const std::string& name) {
  return name.find(launch::evicted_mark) != std::string::npos;
}

}  // namespace

void Storage::take_time(std::size_t bytes) const {
  spend(20us + Duration(static_cast<std::int64_t>(static_cast<double>(bytes) /
                                                  settings_.disk_bytes_per_nanosecond)));
}

void Storage::append(const std::string& name, Bytes bytes) {
  take_time(bytes.size());
  expect(!sealed_.contains(name), "a checkpoint file was written after the keeper had been told of it");
  const bool full = dice_.one_in(settings_.faults.full_disk_one_in) ||
                    (settings_.faults.refuses_spills && name.ends_with(".spill"));
  if (full) bytes = bytes.first(dice_.below(bytes.size()));
  std::vector<std::byte>& file = files_[name];
  if (file.empty() && is_of_evicted_values(name) && rotten_files_ < settings_.faults.rotten_files &&
      dice_.one_in(4)) {
    ++rotten_files_;
    damage(name);
  }
  file.insert(file.end(), bytes.begin(), bytes.end());
  written_bytes_ += bytes.size();
  if (full) throw std::runtime_error("No space left on device");
}

std::size_t Storage::read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) {
  const auto found = files_.find(name);
  if (found == files_.end() || (is_damaged(name) && dice_.one_in(5)))
    throw std::runtime_error("No such file");
  const Bytes rest = Bytes(found->second).subspan(std::min(offset, found->second.size()));
  std::size_t size = std::min(rest.size(), into.size());
  std::ranges::copy(rest.first(size), into.begin());
  if (is_damaged(name) && size != 0) {
    const std::size_t at = dice_.below(size);
    dice_.one_in(3) ? void(size = at) : void(into[at] ^= std::byte{1} << dice_.below(8));
  }
  take_time(size);
  return size;
}

void Storage::link(const std::string& name, const std::string& new_name) {
  if (is_of_evicted_values(new_name) && !files_.contains(name)) throw std::runtime_error("No such file");
  if ((is_of_evicted_values(name) || is_of_evicted_values(new_name)) && is_damaged(name)) damage(new_name);
  expect(files_.contains(name), "G4: a history's file was removed while it was needed");
  files_[new_name] = files_[name];
}

void Storage::remove(const std::string& name) { files_.erase(name); }

std::size_t Storage::seal(const std::string& name) {
  if (!files_.contains(name)) violation("G4: a checkpoint lists " + name + ", which does not exist");
  return sealed_.insert(name).second ? files_[name].size() : 0;
}

void Storage::remove_if(const std::function<bool(const std::string&)>& doomed) {
  std::erase_if(files_, [&](const auto& entry) { return doomed(entry.first); });
}

void Storage::damage(const std::string& name) { damaged_.insert(name); }

}  // namespace troth::sim
