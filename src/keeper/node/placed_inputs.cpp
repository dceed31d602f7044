#include "keeper/node/placed_inputs.hpp"

#include <fmt/format.h>

#include "folder/result_file.hpp"
#include "folder/set_aside.hpp"

namespace troth::keeper {

namespace {

constexpr std::uint64_t bytes_fetched_together = std::uint64_t{2} << 20;
constexpr std::size_t recent_extents = 64;

}  // namespace

HeldBlob& PlacedInputs::add_origin(const std::string& job, const Blob& blob) {
  auto origin = std::make_unique<HeldBlob>(machine_, job, blob, whereabouts_.holders.at(blob.hash));
  HeldBlob& added = *origin;
  origins_.push_back(std::move(origin));
  return added;
}

void PlacedInputs::add(const std::string& name, Input input) {
  list_[name] = {inputs_.size(), input.empty() ? 0 : input.back().end};
  inputs_.push_back(std::move(input));
}

PlacedInputs::Input PlacedInputs::chunks_of(std::size_t origin, const launch::InputChecksums& checksums,
                                            std::uint64_t offset, std::uint64_t bytes) {
  constexpr std::uint64_t chunk_bytes = launch::InputChecksums::chunk_bytes;
  Input input;
  for (std::uint64_t begin = 0; begin < bytes; begin = input.back().end) {
    const std::uint64_t chunk = (offset + begin) / chunk_bytes;
    const std::uint64_t skipped = (offset + begin) % chunk_bytes;
    const std::uint64_t length = std::min(chunk_bytes, checksums.bytes - chunk * chunk_bytes);
    const launch::Extent extent{chunk * chunk_bytes, checksums.chunks.at(chunk),
                                static_cast<std::uint32_t>(origin), static_cast<std::uint32_t>(length)};
    input.push_back({extent, skipped, begin, std::min(bytes, begin + length - skipped)});
  }
  return input;
}

void PlacedInputs::add_own(const std::string& name, const std::string& job, const Blob& blob) {
  const launch::InputChecksums checksums = add_origin(job, blob).checksums();
  add(name, chunks_of(origins_.size() - 1, checksums, 0, blob.bytes));
}

void PlacedInputs::add_shared(const std::string& name, const fs::path& path,
                              const launch::InputChecksums& checksums) {
  (void)origins_.emplace_back(std::make_unique<SharedFile>(path, checksums.bytes))->read({});
  add(name, chunks_of(origins_.size() - 1, checksums, 0, checksums.bytes));
}

void PlacedInputs::add_sources(const std::map<std::string, Source>& sources) {
  std::map<std::string, std::map<std::string, std::string>> by_job;
  for (const auto& [name, source] : sources) by_job[source.job][name] = source.file;
  for (const auto& [job, files] : by_job) add_result(job, files);
}

// `files` are by the names of the inputs.
void PlacedInputs::add_result(const std::string& job, const std::map<std::string, std::string>& files) {
  const std::string id = JobName(job).id;
  const std::size_t head = origins_.size();
  const launch::InputChecksums checksums = add_origin(id, whereabouts_.results.at(job)).checksums();
  const Input whole = chunks_of(head, checksums, 0, checksums.bytes);
  const ResultIndex index = index_result([&](std::uint64_t offset, std::uint64_t bytes) {
    std::string found;
    read(whole, offset, std::min(offset + bytes, checksums.bytes), [&](std::string_view some) {
      found += some;
      return true;
    });
    return found;
  });
  for (const Blob& segment : index.segments) add_origin(id, segment);
  for (const auto& [name, file] : files) {
    const auto found = index.files.find(file);
    if (found == index.files.end()) {
      throw InputTrouble(
          Trouble::failed,
          fmt::format("the promise input(\"{}\") cannot be set: the result of job {} has no file {}", name,
                      job, file));
    }
    Input input = chunks_of(head, checksums, found->second.offset, found->second.bytes);
    for (std::uint64_t size = found->second.bytes; launch::Extent extent : found->second.extents) {
      extent.segment += static_cast<std::uint32_t>(head + 1);
      input.push_back({extent, 0, size, size + extent.bytes});
      size += extent.bytes;
    }
    add(name, std::move(input));
  }
}

void PlacedInputs::read(const launch::RangeRequest& range,
                        const std::function<bool(std::string_view)>& take) {
  read(inputs_.at(range.input), range.offset, range.offset + range.bytes, take);
}

void PlacedInputs::read(const Input& input, std::uint64_t begin, std::uint64_t end,
                        const std::function<bool(std::string_view)>& take) {
  auto next = std::ranges::upper_bound(input, begin, {}, &Stretch::end);
  const auto last = std::ranges::lower_bound(input, end, {}, &Stretch::begin);
  while (next < last) {
    const bool is_wanted_in_part = next + 1 == last && end < next->end;
    // Small extents may alternate between origins, and each origin is asked once for all of its own.
    std::map<std::uint32_t, std::vector<launch::Extent>> wanted;
    auto beyond = next;
    for (std::uint64_t bytes = 0; beyond != last && bytes < bytes_fetched_together;
         bytes += beyond++->extent.bytes)
      wanted[beyond->extent.segment].push_back(beyond->extent);
    std::vector<std::shared_ptr<const std::string>> fetched;
    fetched.reserve(wanted.size());
    std::map<std::uint32_t, std::string_view> unread;
    for (const auto& [origin, extents] : wanted)
      unread[origin] = *fetched.emplace_back(fetch(extents, is_wanted_in_part));
    for (; next != beyond; ++next) {
      std::string_view& rest = unread[next->extent.segment];
      const std::uint64_t from = std::max(begin, next->begin);
      if (!take(rest.substr(next->skipped + from - next->begin, std::min(end, next->end) - from))) return;
      rest.remove_prefix(next->extent.bytes);
    }
  }
}

std::shared_ptr<const std::string> PlacedInputs::fetch(std::span<const launch::Extent> extents,
                                                       bool is_wanted_in_part) {
  InputOrigin& origin = *origins_.at(extents.front().segment);
  if (!is_wanted_in_part || origin.may_change()) return std::make_shared<std::string>(origin.read(extents));
  const std::pair place(extents.front().segment, extents.front().offset);
  std::unique_lock lock(mutex_);
  if (const auto found = std::ranges::find(recent_, place, &Recent::place); found != recent_.end())
    return found->bytes;
  lock.unlock();
  auto bytes = std::make_shared<const std::string>(origin.read(extents));
  lock.lock();
  recent_.push_front({place, bytes});
  recent_.resize(std::min(recent_.size(), recent_extents));
  return bytes;
}

}  // namespace troth::keeper
