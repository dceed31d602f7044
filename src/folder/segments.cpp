#include "folder/segments.hpp"

#include <future>

namespace troth::keeper {

namespace {

class Scatterer {
 public:
  explicit Scatterer(const Filling& filling) : files_(filling.files), left_(filling.landings) {}

  void take(std::string_view bytes) {
    const std::uint64_t start = std::exchange(taken_, taken_ + bytes.size());
    for (; !left_.empty() && left_.front().extent.offset < taken_; left_ = left_.subspan(1)) {
      const auto& [extent, file, position] = left_.front();
      const std::uint64_t begin = std::max(start, extent.offset);
      const std::uint64_t end = extent.offset + extent.bytes;
      write(file, position + begin - extent.offset, bytes.substr(begin - start, end - begin));
      if (end > taken_) return;
    }
    if (left_.empty()) close();
  }

 private:
  void write(std::size_t file, std::uint64_t position, std::string_view bytes) {
    if (file != file_) close();
    file_ = file;
    if (opened_.get() < 0) opened_ = Descriptor(files_[file], O_WRONLY | only_a_draft);
    if (::lseek(opened_.get(), static_cast<off_t>(position), SEEK_SET) < 0) fail();
    write_all(opened_.get(), bytes, files_[file]);
  }

  // A file server may report a failure only now.
  void close() {
    if (opened_.get() >= 0 && ::close(opened_.release()) != 0) fail();
  }

  [[noreturn]] void fail() const { throw_errno("cannot write to " + files_[file_].parent_path().string()); }

  std::span<const fs::path> files_;
  std::span<const Landing> left_;
  std::uint64_t taken_ = 0;
  std::size_t file_ = 0;
  Descriptor opened_;
};

}  // namespace

Sink Filling::sink() const { return std::bind_front(&Scatterer::take, std::make_shared<Scatterer>(*this)); }

void for_each_filling(const std::vector<Filling>& fillings, std::size_t threads,
                      const std::function<void(const Filling&)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    try {
      for (std::size_t index = next++; index < fillings.size(); index = next++) work(fillings[index]);
    } catch (...) {
      next = fillings.size();
      throw;
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(fillings.size(), threads))
    workers.push_back(std::async(std::launch::async, take_turns));
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace troth::keeper
