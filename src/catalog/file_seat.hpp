// A seat in an era of files, where the first holder answers and the second, if any, mirrors it.
//
// Invariants:
// 1. The first holder answers only when the mirror has just confirmed that it is in this era and has synced
//    every write that the answer shows. So whatever anyone has seen is on both disks, and either disk alone
//    can found the next era.
// 2. The mirror is never ahead, and at most one write behind.
#pragma once

#include <mutex>

#include "catalog/copy.hpp"
#include "catalog/peers.hpp"

namespace troth::catalog {

// Thread-safe. Throws if the disk fails.
class FileSeat {
 public:
  FileSeat(Copy copy, const CopyFile& file, Peers& peers)
      : file_(file), peers_(peers), token_(copy.layout.token), copy_(std::move(copy)) {}

  [[nodiscard]] const std::string& token() const { return token_; }

  // On the first holder. One try each.
  [[nodiscard]] Listing read(const std::string& key, bool as_prefix, Instant deadline);
  [[nodiscard]] Outcome write(const Transaction& transaction, Instant deadline);

  // On the second.
  void mirror(Version version, const std::vector<Write>& last_writes);
  [[nodiscard]] bool is_at(Version version);

  // Writes the file again from memory if it is damaged, old or gone, and returns whether it did.
  bool mend();

  // Once this returns, nothing more is answered, and no record changes.
  void close();

 private:
  // These require mutex_.
  [[nodiscard]] bool confirm(Instant deadline);
  Table::Replaced save(const std::vector<Write>& writes);

  const CopyFile& file_;
  Peers& peers_;
  const std::string token_;

  std::timed_mutex mutex_;
  bool closed_ = false;
  Copy copy_;
  std::vector<Write> unconfirmed_;
  Table::Replaced replaced_;  // by those
};

}  // namespace troth::catalog
