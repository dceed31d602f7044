#include "runtime/task/input_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/own_connect.hpp"
#include "base/socket_transfer.hpp"
#include "base/whole_file.hpp"
#include "runtime/domain/direct_inputs.hpp"

namespace troth::runtime {

InputFile::InputFile(const Attempt& attempt, std::string name) : attempt_(attempt), name_(std::move(name)) {
  if (const auto found = attempt.placed_inputs.find(name_); found != attempt.placed_inputs.end()) {
    placed_ = &found->second;
    size_ = placed_->bytes;
    return;
  }
  if (attempt.inputs && !attempt.inputs->contains(name_)) {
    throw error(
        fmt::format("input '{}' was not found when the job was submitted; give it with --input", name_));
  }
  path_ = attempt.inputs ? attempt.inputs->at(name_) : name_;
  if (attempt.direct_inputs) attempt.direct_inputs->add(path_);
  if (const auto found = attempt.input_checksums.find(path_); found != attempt.input_checksums.end()) {
    checksums_ = &found->second;
    size_ = checksums_->bytes;
    return;
  }
  if (has_no_true_size(path_)) {
    size_ = contents_.emplace(read_whole_file(path_)).size();
    return;
  }
  std::error_code problem;
  size_ = std::filesystem::file_size(path_, problem);
  if (problem) throw error(fmt::format("cannot read input '{}': {}", name_, problem.message()));
}

void InputFile::give_up() const {
  (void)std::fprintf(stderr, "troth: this machine's copy of input '%s' is damaged or cannot be read\n",
                     name_.c_str());
  ::_exit(EXIT_FAILURE);
}

void InputFile::read_placed(std::uint64_t offset, std::span<char> into) const {
  const launch::RangeRequest request{placed_->number, offset, into.size()};
  const sockaddr_un address = launch::input_address(attempt_.input_socket);
  const int keeper = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (TEMP_FAILURE_RETRY(own_connect(keeper, &address, sizeof address)) != 0 ||
      !transfer(::send, keeper, &request, 1) || !transfer(::recv, keeper, into.data(), into.size()))
    give_up();
  ::close(keeper);
}

void InputFile::read(std::uint64_t offset, std::span<char> into) const {
  if (placed_ != nullptr) return read_placed(offset, into);
  if (contents_) return (void)contents_->copy(into.data(), into.size(), offset);
  std::ifstream file(path_, std::ios::binary);
  const auto read_at = [&](std::uint64_t start, std::span<char> room) {
    return file.seekg(static_cast<std::streamoff>(start)).read(room.data(), std::ssize(room)).good();
  };
  if (checksums_ == nullptr) {
    if (!read_at(offset, into)) throw error(fmt::format("cannot read input '{}'", name_));
    return;
  }
  constexpr std::uint64_t chunk_bytes = launch::InputChecksums::chunk_bytes;
  std::string edge;  // a chunk of which only a part is wanted
  while (!into.empty()) {
    const std::uint64_t skipped = offset % chunk_bytes;
    const std::size_t length = std::min(chunk_bytes, size_ - (offset - skipped));
    const std::size_t wanted = std::min(length - skipped, into.size());
    edge.resize(wanted == length ? 0 : length);
    const std::span<char> chunk = edge.empty() ? into.first(length) : std::span(edge);
    if (!read_at(offset - skipped, chunk) || launch::InputChecksums::of({chunk.data(), chunk.size()}) !=
                                                 checksums_->chunks.at(offset / chunk_bytes)) {
      give_up();
    }
    if (!edge.empty()) edge.copy(into.data(), wanted, skipped);
    into = into.subspan(wanted);
    offset += wanted;
  }
}

}  // namespace troth::runtime
