// The files in which placed inputs lie. Whatever they give has passed its checksums. Thread-safe.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

class InputTrouble : public std::runtime_error {
 public:
  InputTrouble(Trouble trouble, const std::string& text) : std::runtime_error(text), trouble_(trouble) {}
  [[nodiscard]] Verdict verdict() const { return {trouble_, what()}; }

 private:
  Trouble trouble_;
};

class InputOrigin {
 public:
  virtual ~InputOrigin() = default;
  // Their bytes, one after another. Throws InputTrouble.
  [[nodiscard]] virtual std::string read(std::span<const launch::Extent> extents) = 0;
  // Otherwise what has been read need not be read again.
  [[nodiscard]] virtual bool may_change() const = 0;
};

// A file that every machine sees, which the user may change at any time.
class SharedFile final : public InputOrigin {
 public:
  SharedFile(fs::path path, std::uint64_t bytes) : path_(std::move(path)), bytes_(bytes) {}
  [[nodiscard]] std::string read(std::span<const launch::Extent> extents) override;
  [[nodiscard]] bool may_change() const override { return true; }

 private:
  fs::path path_;
  std::uint64_t bytes_;
};

// A blob that is kept for `job`, here or by keepers at those addresses. If none gives it, the coordinator is
// asked where it has gone.
class HeldBlob final : public InputOrigin {
 public:
  HeldBlob(Machine& machine, std::string job, Blob blob, Names addresses);
  [[nodiscard]] std::string read(std::span<const launch::Extent> extents) override;
  [[nodiscard]] bool may_change() const override { return false; }
  [[nodiscard]] launch::InputChecksums checksums();

  // The holder's end of read().
  static void serve(Machine& machine, Connection& asker, const Json& request);

 private:
  // Calls `ask` until a holder has answered.
  void ask_holders(const std::function<void(Connection&)>& ask);
  // Returns "", or why none did.
  [[nodiscard]] std::string ask_each(Names addresses, const std::function<void(Connection&)>& ask);

  Machine& machine_;
  std::string job_;
  Blob blob_;
  std::mutex mutex_;
  Names addresses_;                     // guarded by mutex_
  std::atomic<std::size_t> preferred_;  // the one that last answered
};

}  // namespace troth::keeper
