// A job's result has a *head*, which is one file: a line of JSON, then the text, then each of its files.
//
//   {"format": 1, "job": ID, "life": LIFE, "text_bytes": N, "files": [{"name": NAME, "bytes": N}, ...],
//    "inputs": INPUTS, "files_emitted": N, "mail": {"emitted": {NAME: HASH, ...}, "sent": {...}}}
//
// "sources" is the digest of the other jobs' results that it reads, or "". Older results may not say.
//
// launch/file_names.hpp has the form of NAME, and job_inputs.hpp that of INPUTS, which older results lack,
// as they do "mail". The count of emitted files is left out if it is 0. No key may sort before "files", by
// which a head is known.
//
// For a small result that is all. In a large one, each domain writes the pieces that it has to a *segment*,
// which is an annex. The head then has format 2, "segments": [BLOB, ...], and its attempt's "token", which
// the segments' first lines repeat. It has only the first "bytes" of each file, whose entry also counts its
// "extents". A table of all those follows the files.
#pragma once

#include <deque>

#include "folder/job_inputs.hpp"
#include "folder/segments.hpp"

namespace troth::keeper {

// The hashes of a job's letters when its result was made, by name. A life can have other letters too: those
// that were never confirmed, and those of a past that a restored catalog has lost.
struct ResultMail {
  std::map<std::string, std::string> emitted;
  std::map<std::string, std::string> sent;

  // A message that the result does not name was not needed for it.
  [[nodiscard]] bool agrees_with(bool is_emitted, const std::string& name, const std::string& hash) const {
    const auto& hashes = is_emitted ? emitted : sent;
    const auto own = hashes.find(name);
    return own == hashes.end() ? !is_emitted : own->second == hash;
  }
};
TROTH_JSON(ResultMail, emitted, sent)

// Of the other jobs' results that an attempt reads, or "" if it reads none. Those jobs can end in another way
// after the catalog has gone back.
[[nodiscard]] std::string digest_of_sources(const Whereabouts& whereabouts);

// The first line of each segment that the attempt writes.
[[nodiscard]] std::string segment_line(const Order& order);

// `done` is the node's message, whose files are in `folder`. Throws if one is not as the message says.
void pack_result(const Order& order, const Json& done, const fs::path& folder, const ResultMail& mail,
                 const Sink& sink);
// The same result under another hash: its first line ends in one more space. Returns what it has read.
[[nodiscard]] Blob repack_result(const fs::path& head, const Sink& sink);

struct Unpacked {
  std::string text;
  std::vector<fs::path> files;
  JobInputs inputs;
  Names spared;  // a message for each file that is not under its own name
  std::set<fs::path> spare_names;
  std::string life;  // of its job, or ""
  std::size_t emitted_files = 0;
  std::optional<ResultMail> mail;
  std::string sources;  // their digest
};

// By this a file is known again.
struct Contents {
  std::uint64_t bytes = 0;
  Blob start;         // all of it, unless other machines have filled it from segments
  std::string whole;  // a hash that equal files share, if they were made of the same pieces

  Contents() = default;
  explicit(false) Contents(const Blob& all) : bytes(all.bytes), start(all), whole(all.hash) {}
  Contents(std::uint64_t size, Blob first, std::string hash)
      : bytes(size), start(std::move(first)), whole(std::move(hash)) {}
  bool operator==(const Contents& other) const { return whole == other.whole; }
};

struct Staged {
  fs::path file;
  Contents contents;
};

// How files wait for their names.
struct Staging {
  fs::path drafts;                              // or else each lies beside its file
  std::function<void()> require_leave = [] {};  // throws if the user's folder may no longer be changed
  std::optional<fs::perms> mode{};              // or else that of any new file
  // Hears of each file before it has its name.
  std::function<void(std::span<const Staged>)> announce = [](auto) {};

  // The last step before a rename.
  void release(const fs::path& draft) const;
};

// Takes a result apart as it arrives, so that it needs no room but its files' own. Those get their names only
// at publish(), once all are synced, and are removed if it never comes.
class ResultReader {
 public:
  // Without a `folder` it keeps only the text.
  explicit ResultReader(std::optional<fs::path> folder, Staging staging = {})
      : folder_(std::move(folder)), staging_(std::move(staging)) {}

  // Throws nothing, since the bytes may yet turn out to be damaged. publish() throws what went wrong.
  void append(std::string_view bytes);
  // Requires: the bytes have passed their checksum.
  [[nodiscard]] Unpacked publish(const Filler& filler);

 private:
  void read_header();
  void close_file();
  void next_file();
  void fill_from_segments(const Filler& filler) const;
  [[nodiscard]] std::vector<Staged> stage();

  std::optional<fs::path> folder_;
  Staging staging_;
  std::string line_;
  bool has_header_ = false;
  std::vector<std::uint64_t> sizes_;  // of result_.files
  std::deque<Draft> drafts_;          // of those that have begun; none while the text arrives
  std::uint64_t left_ = 0;            // of the text or the last draft
  std::vector<Blob> segments_;
  std::vector<std::uint64_t> extent_counts_;  // of result_.files
  std::string table_;
  Unpacked result_;
  std::exception_ptr failure_;
};

struct ResultIndex {
  struct File {
    std::uint64_t offset = 0;  // of its first bytes, in the head
    std::uint64_t bytes = 0;
    std::vector<launch::Extent> extents;
  };
  std::map<std::string, File> files;
  std::vector<Blob> segments;
};
// `read` gives so many bytes of the head from an offset, or as many as there are.
[[nodiscard]] ResultIndex index_result(const std::function<std::string(std::uint64_t, std::uint64_t)>& read);

// Checks the text against `text_hash`, or if that is "", the whole file against `whole`. None if it is
// damaged.
[[nodiscard]] std::optional<std::string> read_result_text(const fs::path& file, const Blob& whole,
                                                          const std::string& text_hash);

// Writes the result's files into `folder`, if one is given. The file must have passed its checksum.
Unpacked unpack_result(const fs::path& file, const std::optional<fs::path>& folder,
                       const Filler& filler = {});

}  // namespace troth::keeper
