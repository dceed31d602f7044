// This machine's copy of the catalog, and the seat that it serves from.
//
// Invariant: a seat is taken only under the name in the current offer, and both taking one and seal() make a
// new offer. So a command that was delayed, repeated or overtaken by another machine's finds no such seat.
#pragma once

#include <memory>
#include <mutex>

#include "catalog/etcd_log.hpp"
#include "catalog/etcd_process.hpp"
#include "catalog/file_seat.hpp"
#include "catalog/ports.hpp"

namespace troth::catalog {

// What a sealed machine has.
struct Inventory {
  Holder offer;
  bool has_etcd = false;
  std::uint64_t era = 0;  // of its copy; 0 if it has none that it can read
  LogPosition position;   // within that era
  bool doubted = false;   // etcd has repeatedly failed to read the copy, so one more failure makes it missing
  bool cut_short = false;              // by damage, so the position is no proof that it held nothing newer
  LogPosition reached{UINT64_MAX, 0};  // if it is cut short: where it would have ended, if that can be told
  std::set<std::uint64_t> damaged_entries;  // and their likely indexes
  std::uint64_t applied = 0;                // the last index that its database has, which a quorum had synced
  std::uintmax_t bytes = 0;                 // of its records on the disk
  // If it has no copy: those that it offered, and is known not to have taken.
  std::set<std::string> unused_seats;
  Layout layout;        // of its copy
  bool is_own = false;  // this process has written that copy, so it is no backup

  [[nodiscard]] auto progress() const { return std::pair(era, position); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory, offer, has_etcd, era, position, doubted, cut_short,
                                                reached, damaged_entries, applied, bytes, unused_seats,
                                                layout, is_own)

// Thread-safe. A command that is refused or fails throws.
// Requires: the threads that call check_seat() live as long as the seat should.
class Replica {
 public:
  Replica(const security::Credentials& credentials, const Options& options, const std::string& contact,
          Network& network, Peers& peers);

  // These do not block.
  [[nodiscard]] View view() const;
  [[nodiscard]] std::shared_ptr<FileSeat> file_seat(const std::string& token) const;  // or null
  [[nodiscard]] std::set<std::uint16_t> etcd_ports() const {
    return {client_port_.port(), peer_port_.port()};
  }
  void note_faltering();
  void note_working();
  void note_loading();  // its etcd is still new, and has just taken more of the records
  void note_doubt(Duration time);
  void note_leaving();
  void note_trouble(const std::string& trouble);

  // None if there is no copy, or it is damaged.
  [[nodiscard]] std::optional<Copy> load() const;
  // The copy's records, as far as they can be read without sealing it.
  [[nodiscard]] Table peek() const;
  [[nodiscard]] bool has_file() const { return file_.exists(); }
  [[nodiscard]] const std::filesystem::path& path() const { return file_.path(); }

  // Brings View::has_etcd and View::full up to date. Only a `thorough` look, which is slow the first time,
  // finds etcd's version.
  void examine(bool thorough);

  // Writes the copy's file again, if the last seat left it here and it has been damaged or deleted.
  void mend();

  // Gives up any seat, so that the copy cannot change. Refused if an era after `era` is known.
  [[nodiscard]] Inventory seal(std::uint64_t era);

  // The same for a newcomer, which fails if the disk cannot be written.
  [[nodiscard]] Inventory volunteer(std::uint64_t era);

  // Those that are intact in the copy's log.
  [[nodiscard]] LogEntries entries_at(const std::set<std::uint64_t>& indexes);

  // Restores what it can of the copy's log, while the `offer` that seal() made still stands.
  [[nodiscard]] Inventory mend_log(const std::string& offer, const LogEntries& entries);

  // The newest layout and records in the copy, while the `offer` that seal() made still stands.
  [[nodiscard]] Copy fetch(const std::string& offer);

  // Gives up any seat. If the copy has nothing that `fork` lacks, View::concedes says so until the next.
  void weigh_against(const Layout& fork);

  // Takes a seat in a new era, or as a learner in the current one. Either replaces the copy.
  void found(const Layout& layout, Table table);
  void enlist(const Layout& layout);

  // Deletes the copy, which two others now have, if the `offer` that seal() made still stands.
  void dismiss(const std::string& offer);

  // Deletes a copy of that era or an earlier one, which others have gone on from. False if that must wait.
  [[nodiscard]] bool clear_up_to(std::uint64_t era);

  // As the second holder of files.
  void mirror(const std::string& token, Version version, const std::vector<Write>& last_writes);

  // Takes up the copy as it is, if no other machine ever held it.
  void resume_alone();

  // Starts a new seat's etcd. Gives up the seat if its etcd has stopped or the layout has moved on.
  // Returns false, having done nothing, while a command is under way.
  [[nodiscard]] bool check_seat();

  // Where the log of `seat` ends, if it ends in damage, or a file is gone, or it is shorter than it was.
  // From one thread.
  [[nodiscard]] std::optional<LogPosition> find_damage_in_log(const std::string& seat);
  // Does nothing if that is no longer its seat.
  void give_up_seat(const std::string& seat, const std::string& why);

  void leave();

 private:
  // These require command_mutex_.
  void take_seat(const Layout& layout, Table table, bool founder);
  void vacate();
  void renew_offer();
  void note_copy(const std::optional<Copy>& copy);
  [[nodiscard]] Inventory take_inventory();
  [[nodiscard]] Copy sealed_copy(const std::string& offer) const;
  void mend_file();
  void drop_if_replaced();  // in case dismiss() never comes
  [[nodiscard]] bool is_held_by_others(const Layout& layout) const;
  void drop();
  [[nodiscard]] std::set<std::string> note_unused_offer();

  const Options& options_;
  Network& network_;
  Peers& peers_;
  const CopyFile file_;
  const CheckedFile offers_file_;  // the seats offered since the last was taken
  const EtcdLauncher launcher_;
  const BoundPort client_port_;
  const BoundPort peer_port_;

  std::mutex command_mutex_;  // held through each command, and taken before state_mutex_
  std::function<std::unique_ptr<ChildProcess>()> start_etcd_;  // set from taking a seat until it is called
  std::unique_ptr<ChildProcess> etcd_;
  int failed_recoveries_ = 0;
  std::string last_seat_;
  std::function<bool()> mend_;  // set by the last seat, and kept when that is given up

  std::pair<std::string, LogPosition> longest_log_;  // and its seat

  mutable std::mutex state_mutex_;
  View view_;
  std::shared_ptr<FileSeat> files_;
  Instant seated_;
  Instant loaded_;
  Instant worked_;
  Instant doubts_until_;
};

}  // namespace troth::catalog
