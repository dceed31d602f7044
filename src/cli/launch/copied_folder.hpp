// What becomes of a keeper's folder that was made by copying, once the user has said what it is.
//
// A restore takes its original's place. A copy becomes another cluster: it gets new keys, and an id that
// comes from them, so all the folders that are given one set of keys agree on it without talking.
#pragma once

#include "cli/client.hpp"
#include "folder/own_folder.hpp"

namespace troth::cli {

enum class Origin { untold, restored, copy };

// What a launcher must know of one of its cluster's folders, which may be on another host.
struct FolderFacts {
  std::string path;  // "" if no keeper has used it, or its settings cannot be read
  bool must_be_told = false;
  bool is_own = false;  // its keeper has run in this very folder
  std::string copy;     // as in keeper::Config
  bool uses_site_etcd = false;
  bool has_credentials = false;  // that are sound
  std::uint64_t generation = 0;  // of those
  std::string linked_part;
};
TROTH_JSON(FolderFacts, path, must_be_told, is_own, copy, uses_site_etcd, has_credentials, generation,
           linked_part)

[[nodiscard]] FolderFacts facts_of(const fs::path& folder);

// Throws, and changes nothing, unless `origin` fits the folders of the cluster in `dir`. Then gives a copy's
// `dir` new credentials, unless an earlier command has.
void settle_cluster_origin(const fs::path& dir, Origin origin, const std::vector<FolderFacts>& folders);

// Records `origin` in a keeper's folder. A copy takes the `packed` credentials.
void declare_origin(const fs::path& folder, Origin origin, const std::string& packed);

// Both of those, for a keeper that is started by hand. A copy takes `credentials` if they are given.
void settle_keeper_origin(const fs::path& folder, Origin origin, const fs::path& credentials);

}  // namespace troth::cli
