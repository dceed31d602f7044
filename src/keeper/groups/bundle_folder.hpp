// A folder of one job's bundles, each named by its content. Nothing in it need outlast the keeper.
// Every method may block and throw, and may be called from any thread.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

class BundleFolder {
 public:
  // A machine may have both for one job.
  enum class Owner : std::uint8_t { dispatcher, hand };

  BundleFolder(const Machine& machine, std::string life, Owner owner);

  // Moves in a file that a node has written.
  [[nodiscard]] Blob take(const fs::path& file) const;
  // Unless it is here, it comes from the other kind of owner at `address`. A foreman at `relay`, unless
  // that is "", fetches it once for all who ask, and spares the dispatcher a handshake with each machine.
  [[nodiscard]] fs::path obtain(const Blob& blob, const std::string& address, const std::string& relay) const;
  [[nodiscard]] fs::path path_of(const Blob& blob) const { return folder_ / plain_name(blob.hash); }
  // Files that are newer than `as_of` stay too.
  void keep_only(const std::set<std::string>& hashes, fs::file_time_type as_of) const;
  // A foreman relays only between these two.
  void create() const { fs::create_directories(folder_); }
  void remove() const { discard(folder_); }

  // The other end of obtain().
  static void serve(const Machine& machine, Connection& asker, const Json& request);

 private:
  // `request` says whose folder there has it.
  void download(const Blob& blob, const std::string& address, Json request) const;

  const Machine& machine_;
  std::string life_;
  Owner owner_;
  fs::path folder_;
};

}  // namespace troth::keeper
