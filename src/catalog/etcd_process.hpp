// Running etcd, and what Troth keeps in it.
//
// All keys of an era begin with its token. Under it are "records/", "receipts/" and "layout". The layout is
// written last when the era is founded, so its presence says that the records are all there.
#pragma once

#include <memory>
#include <mutex>

#include "catalog/child_process.hpp"
#include "catalog/copy.hpp"
#include "catalog/etcd_history.hpp"
#include "catalog/etcd_store.hpp"
#include "catalog/service.hpp"

namespace troth::catalog {

inline constexpr const char* layout_key = "layout";
inline constexpr const char* records_folder = "records/";

// An etcd sets aside two log files of 64 MB.
inline constexpr std::uintmax_t etcd_log_bytes = std::uintmax_t{128} << 20;
inline constexpr std::uintmax_t etcd_room_bytes = std::uintmax_t{160} << 20;

// The keys of `layout`'s era, with etcd's own revisions as versions.
[[nodiscard]] EtcdStore::Place whole_era(const Layout& layout, const std::string& user,
                                         EtcdStore::Endpoints endpoints);

// Requires: `stored` is the record under layout_key.
[[nodiscard]] Layout layout_in(const Record& stored);

// A founder asks the others, in order of address, whether the cluster has begun, and answers nobody
// meanwhile. Started together, each would wait a second for each of the others. So the rest let the first go
// ahead.
void await_first_founder(const Layout& layout, const Holder& own, Network& network);

class EtcdLauncher {
 public:
  EtcdLauncher(const security::Credentials& credentials, const Options& options);

  // Whether a new member could run: there is an etcd, with room, and objection() has found nothing.
  [[nodiscard]] bool available() const;
  // "", or why this etcd must not be a member. It may run the program.
  [[nodiscard]] std::string objection() const;
  // Whether the disk refuses what a log needs. It tries, since a quota shows in no figure.
  [[nodiscard]] bool is_full() const;

  [[nodiscard]] std::filesystem::path data_dir(const std::string& seat) const;

  // Starts a member with an empty disk: one of the era's founders, or else a learner that has been added.
  [[nodiscard]] std::unique_ptr<ChildProcess> start(const Layout& layout, const Holder& own,
                                                    bool founder) const;

  // etcd reads its certificate and key at every handshake. Writes them again if they are damaged or gone, and
  // returns whether it did. Requires: no member is being started or recovered.
  bool mend_identity() const;

  // The last thing that etcd printed.
  [[nodiscard]] std::string last_words() const;

  // The layout and the records at the end of a stopped member's log, which stays as it is. Throws on failure,
  // but damaged records are only listed.
  [[nodiscard]] Copy recover(const Copy& copy, Network& network) const;

  // The same with no etcd, and no check of the database. None on failure.
  [[nodiscard]] std::optional<Copy> peek(const Copy& copy) const;

  // Those with that extension, among the logs of all seats.
  [[nodiscard]] std::vector<std::filesystem::path> log_files(std::string_view extension) const;

  // Deletes the folders of every other seat.
  void keep_only(const std::string& seat) const;

 private:
  // Of the program. It is asked again once it has been replaced, as by an upgrade under a running keeper.
  [[nodiscard]] std::string version() const;
  // These give none if that fails. The first has etcd read the copy, unless there is no room for that.
  [[nodiscard]] std::optional<Copy> read_back(const Copy& copy, Network& network, bool with_database) const;
  [[nodiscard]] std::optional<Contents> read_with_etcd(const Copy& copy, Network& network,
                                                       bool with_database) const;
  [[nodiscard]] std::unique_ptr<ChildProcess> run(const Holder& own, std::vector<std::string> flags) const;

  std::string program_;
  std::filesystem::path dir_;
  std::string address_;
  std::string translated_to_;
  security::Credentials credentials_;
  mutable std::map<std::filesystem::path, std::string> issued_;  // with their contents
  mutable std::mutex version_lock_;
  mutable std::pair<std::filesystem::file_time_type, std::string> version_;
  mutable std::atomic<bool> refused_ = false;
};

}  // namespace troth::catalog
