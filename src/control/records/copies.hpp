// Where the files that a job keeps lie.
#pragma once

#include <algorithm>
#include <compare>

#include "control/records/basics.hpp"

namespace troth::keeper {

struct Copy {
  std::string machine;
  std::uint32_t node = 0;
  std::string path;
  bool operator==(const Copy&) const = default;
};
TROTH_JSON(Copy, machine, node, path)

inline Names machines_of(const std::vector<Copy>& copies) {
  Names machines;
  std::ranges::transform(copies, std::back_inserter(machines), &Copy::machine);
  return machines;
}

// Blobs of one job that the same machines hold.
struct KeptFile {
  std::vector<Blob> blobs;
  std::vector<Copy> copies;
  Names lacking;  // those machines of `copies` that have been found without theirs
};
TROTH_JSON(KeptFile, blobs, copies, lacking)

// A job's "result_copies". A `path` is a file only if that has the whole result, so that nobody saves a head
// in its place.
inline Json list_result_copies(const std::vector<Copy>& copies, bool is_segmented) {
  Json list = copies;
  if (!is_segmented) return list;
  for (Json& copy : list) {
    const std::string head = copy.at("path");
    copy.update({{"head", head}, {"path", head.substr(0, head.rfind('/'))}});
  }
  return list;
}

// A job's "result_segments", as clients get them.
inline Json list_segments(const std::vector<KeptFile>& segments) {
  Json list = Json::array();
  for (const KeptFile& segment : segments)
    list.emplace_back(segment.blobs.front())["machines"] = machines_of(segment.copies);
  return list;
}

// Orders the requests that keep and release files, across coordinators.
struct Stamp {
  std::uint64_t term = 0;
  std::uint64_t serial = 0;
  auto operator<=>(const Stamp&) const = default;
};
TROTH_JSON(Stamp, term, serial)

// Asks a machine to keep blobs of a job. See BlobReplicator::Charge for the marks.
struct KeepRequest {
  std::string job;
  std::string life;
  std::vector<Blob> blobs;
  Names sources;  // addresses
  std::string timeline;
  Stamp stamp;
  unsigned copies = 1;  // on that machine
  bool is_result = false;
  bool provisional = false;      // a result whose job the catalog does not have as done
  bool was_confirmed = false;    // but a lost catalog had, so that its copies get no mark
  bool accepted = true;          // the catalog has the job
  std::vector<Blob> unrecorded;  // letters that the catalog lacks
  bool reread = false;           // copies that it has count only once they have been read
};
TROTH_JSON(KeepRequest, job, life, blobs, sources, timeline, stamp, copies, is_result, provisional,
           was_confirmed, accepted, unrecorded, reread)

}  // namespace troth::keeper
