// The inputs that an attempt reads in their places: files of other jobs' results, shared files, and large
// ones of its own. This machine stores nothing of them, so they may be larger than its disk.
#pragma once

#include "keeper/node/input_origins.hpp"

namespace troth::keeper {

// Failures throw InputTrouble. read() is thread-safe.
class PlacedInputs {
 public:
  // `whereabouts` has addresses in place of the holders' names.
  PlacedInputs(Machine& machine, Whereabouts whereabouts)
      : machine_(machine), whereabouts_(std::move(whereabouts)) {}

  void add_own(const std::string& name, const std::string& job, const Blob& blob);
  void add_shared(const std::string& name, const fs::path& path, const launch::InputChecksums& checksums);
  void add_sources(const std::map<std::string, Source>& sources);

  [[nodiscard]] const std::map<std::string, launch::PlacedInput>& list() const { return list_; }
  // Gives the range to `take`, until that returns false.
  void read(const launch::RangeRequest& range, const std::function<bool(std::string_view)>& take);

 private:
  // Some of an input's bytes.
  struct Stretch {
    launch::Extent extent;  // that has them; its segment is a place in `origins_`
    std::uint64_t skipped;  // of that
    std::uint64_t begin;    // in the input
    std::uint64_t end;
  };
  using Input = std::vector<Stretch>;
  struct Recent {
    std::pair<std::uint32_t, std::uint64_t> place;  // an extent's segment and offset
    std::shared_ptr<const std::string> bytes;
  };

  HeldBlob& add_origin(const std::string& job, const Blob& blob);
  void add_result(const std::string& job, const std::map<std::string, std::string>& files);
  void add(const std::string& name, Input input);
  [[nodiscard]] static Input chunks_of(std::size_t origin, const launch::InputChecksums& checksums,
                                       std::uint64_t offset, std::uint64_t bytes);
  void read(const Input& input, std::uint64_t begin, std::uint64_t end,
            const std::function<bool(std::string_view)>& take);
  // They are all of one origin.
  [[nodiscard]] std::shared_ptr<const std::string> fetch(std::span<const launch::Extent> extents,
                                                         bool is_wanted_in_part);

  Machine& machine_;
  const Whereabouts whereabouts_;
  std::vector<std::unique_ptr<InputOrigin>> origins_;
  std::vector<Input> inputs_;
  std::map<std::string, launch::PlacedInput> list_;
  std::mutex mutex_;
  std::deque<Recent> recent_;  // guarded by mutex_; so that many small reads of an extent fetch it once
};

}  // namespace troth::keeper
