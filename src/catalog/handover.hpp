// Ends one era and founds the next: to make a catalog, to spread it over more machines, or to revive it.
//
// This is not a vote. It needs *every* voter of the old era, and stops at the first that does not answer:
// 1. Seal them all, which ends the old era. Mend their logs from each other, and take the newest copy.
// 2. If that copy names voters that we did not know of, start again with those too.
// 3. Found the new era on the old voters, and only then on any new machines.
//
// The old voters all stay on, so a later handover that starts from the old layout meets one that knows of the
// new. Two handovers at once are safe, since a machine obeys only the last to seal it, and an era opens only
// with most of the old voters. A voter is left out only on the way to files, which open only with both
// holders: all but the first two if too few can run etcd, or a mirror that is leaving or whose disk is full.
// Or one has died while an era that worked was being ended; see Steward::count_for_handover().
#pragma once

#include "catalog/peers.hpp"
#include "catalog/table.hpp"

namespace troth::catalog {

inline constexpr std::size_t min_etcd_members = 3;
inline constexpr std::size_t max_etcd_members = 5;

// Which `candidates` should join `staying`: to make five or three members of etcd, or else two mirrors.
[[nodiscard]] std::vector<Holder> choose_newcomers(const std::vector<View>& staying,
                                                   const std::vector<View>& candidates);

struct Handover {
  Layout old;                   // of era 0 to make an empty catalog
  std::uint64_t rival_era = 0;  // which the new one is to pass; see Rivalry
  std::vector<Holder> staying;  // its voters, less those that the operator gave up on
  std::vector<Holder> newcomers;
  bool optional = false;    // the old era works, so leave it alone unless every newcomer is ready
  bool overridden = false;  // the operator accepts the loss of writes
  std::size_t excused = 0;  // voters that are not among `staying`, and count as empty disks
  std::string leaving;  // one of two mirrors, which is sealed and read, and gives its place to the newcomer
  std::set<std::string> lost;  // that the operator gave up on, whether voters or not
  std::string splits_from;     // the cluster's id, if the new era is to be of another
  std::function<std::string(const std::vector<Record>&)> digest;  // these three as in Options
  decltype(Options::tidy) tidy;
  decltype(Options::note_lapse) note_lapse;
  // Optional. It sees the records before any copy is replaced, and may throw. With them come sentences on
  // what is lost for other reasons than the absence of `lost`.
  std::function<void(const Table&, std::vector<std::string>)> approve;
};

// Returns the new layout. Throws std::runtime_error, with the reason, if it could not finish.
Layout hand_over(const Handover& plan, Peers& peers);

}  // namespace troth::catalog
