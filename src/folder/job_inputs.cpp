#include "folder/job_inputs.hpp"

#include <sys/stat.h>

#include "control/variables_file.hpp"
#include "launch/file_names.hpp"
#include "launch/launch.hpp"

namespace troth::keeper {

namespace {

fs::path noted_origin(const Submission& submission, const char* key) {
  return launch::decode_name(submission.origins.value(key, Json("")));
}

Blob identify_pin(const fs::path& file) {
  Checksum checksum;
  checksum.add(pin_of(file));
  return checksum.blob();
}

bool has_moved_to(const fs::path& file, const std::multimap<std::string, fs::path>& inputs,
                  Blob (&blob_of)(const fs::path&)) {
  const auto [first, end] = inputs.equal_range(blob_of(file).hash);
  return std::any_of(first, end, [&](const auto& input) {
    std::error_code absent;
    return !fs::is_regular_file(input.second, absent) || blob_of(input.second).hash != input.first;
  });
}

}  // namespace

JobInputs::JobInputs(const Json& list) {
  for (const Json& input : list) {
    const fs::path path = launch::decode_name(input.at("path"));
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0)
      present_.emplace(std::pair(status.st_dev, status.st_ino), path);
    std::error_code unseen;
    by_last_name_.emplace(fs::weakly_canonical(path, unseen).filename(), path);
    by_last_name_.emplace(path.filename(), path);
    const Blob blob = input.at("blob");
    (input.value("shared", false) ? shared_ : by_size_[blob.bytes]).emplace(blob.hash, path);
  }
}

JobInputs JobInputs::unknown() {
  JobInputs inputs;
  inputs.are_unknown_ = true;
  return inputs;
}

bool JobInputs::contains(const fs::path& file) const {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return false;
  const auto is_among = [&](const auto& candidates) {
    return std::any_of(candidates.first, candidates.second, [&](const auto& input) {
      std::error_code absent;
      return fs::equivalent(file, input.second, absent);
    });
  };
  if (are_unknown_ || is_among(present_.equal_range({status.st_dev, status.st_ino})) ||
      is_among(by_last_name_.equal_range(file.filename())))
    return true;
  if (status.st_size == 0) return false;
  const auto alike = by_size_.find(static_cast<std::uint64_t>(status.st_size));
  return (alike != by_size_.end() && has_moved_to(file, alike->second, identify)) ||
         (!shared_.empty() && has_moved_to(file, shared_, identify_pin));
}

std::string pin_of(const fs::path& file) { return to_text(survey(file).checksums); }

bool has_content(const fs::path& file, const Blob& blob) {
  return fs::file_size(file) == blob.bytes && begins_with(file, blob);
}

bool begins_with(const fs::path& file, const Blob& start) {
  Checksum checksum;
  read_start({file, O_RDONLY | O_NONBLOCK}, file, start.bytes, std::bind_front(&Checksum::add, &checksum));
  return checksum.blob().hash == start.hash;
}

void read_start(const Descriptor& file, const fs::path& path, std::uint64_t bytes, const Sink& sink) {
  std::string chunk(std::min<std::uint64_t>(bytes, 128 << 10), '\0');
  for (std::uint64_t done = 0; done < bytes;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pread(file.get(), chunk.data(), std::min(chunk.size(), bytes - done), static_cast<off_t>(done)));
    if (count < 0) throw_errno("cannot read " + path.string());
    if (count == 0) return;
    sink({chunk.data(), static_cast<std::size_t>(count)});
    done += count;
  }
}

Json origins_here(const fs::path& program) {
  std::error_code none;
  Json origins{{"folder", launch::encode_name(fs::current_path(none))},
               {"mode", new_file_mode()},
               {"program", launch::encode_name(fs::absolute(program, none))}};
  if (const fs::path input = fs::canonical("/proc/self/fd/0", none); fs::is_regular_file(input, none))
    origins["standard_input"] = launch::encode_name(input);
  return origins;
}

void note_origin(Submission& submission, const std::string& name, const fs::path& path) {
  submission.origins["named"][name] = launch::encode_name(path.empty() ? path : fs::absolute(path));
}

void note_spared(Submission& submission, const fs::path& path) {
  submission.origins["spared"].push_back(launch::encode_name(fs::absolute(path)));
}

fs::path origin_of(const Submission& submission, const std::string& name) {
  if (const auto named = submission.origins.find("named");
      named != submission.origins.end() && named->contains(name))
    return launch::decode_name(named->at(name));
  if (name == variables_input || name == beginning_of_input) return {};
  return name == launch::standard_input ? noted_origin(submission, "standard_input")
                                        : noted_origin(submission, "folder") / name;
}

Json list_inputs(const Submission& submission) {
  Json list = Json::array();
  const auto add = [&](const fs::path& path, const Blob& blob, bool is_shared) {
    if (path.empty()) return;
    list.push_back({{"path", launch::encode_name(path)}, {"blob", blob}});
    if (is_shared) list.back()["shared"] = true;
  };
  add(noted_origin(submission, "program"), submission.program, false);
  for (const auto& [name, blob] : submission.inputs)
    add(origin_of(submission, name), blob, submission.shared_inputs.contains(name));
  for (const Json& path : submission.origins.value("spared", Json::array()))
    add(launch::decode_name(path), {}, false);
  return list;
}

}  // namespace troth::keeper
