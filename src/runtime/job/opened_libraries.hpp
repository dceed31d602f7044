// The shared libraries that a job's tasks have opened. The list goes with each checkpoint, and up the waves
// that end a checkpoint and the job.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "runtime/domain/bytes.hpp"

namespace troth::launch {
struct LibraryCopy;
}  // namespace troth::launch

namespace troth::runtime {

// A call of dlopen().
struct LibraryRequest {
  std::string name;
  std::string opener;  // the path of the library that made it, or "" for the program

  auto operator<=>(const LibraryRequest&) const = default;
};

class OpenedLibraries {
 public:
  // Copies that have one `build` round alike.
  void add(const std::string& path, const std::string& build, const std::string& machine);
  void add(const LibraryRequest& request) { requests_.insert(request); }
  void merge(const OpenedLibraries& more);
  // For one machine's list. Two files of one name there are two libraries, and not two copies of one.
  void mark_namesakes();
  // The job's error if two copies of a library differ, or else "".
  [[nodiscard]] std::string conflict() const;
  [[nodiscard]] std::vector<launch::LibraryCopy> list() const;
  // Each is a path and a build.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> copies() const;
  [[nodiscard]] const std::set<LibraryRequest>& requests() const { return requests_; }

  // It comes last, since an empty list takes no bytes.
  void encode(ByteWriter& out) const;
  static OpenedLibraries decode(ByteReader& in);

 private:
  struct Use {
    std::string machine;  // one of those that opened it
    bool has_namesake = false;
  };

  std::map<std::pair<std::string, std::string>, Use> uses_;  // by path and build
  std::set<LibraryRequest> requests_;
};

}  // namespace troth::runtime
