// How two sets of credentials are related, as far as the names of their authorities tell. Anybody who dials a
// keeper is shown that name, so it proves nothing.
//
// A *family* is a cluster's first set and those that `troth rekey` has made from it. A copy of the cluster
// begins another.
#pragma once

#include "security/credentials.hpp"

namespace troth::security {

[[nodiscard]] std::string name_authority(const std::string& family, std::uint64_t generation);

// The cluster's id, unless they are a copy's. Earlier releases did not mark a copy's.
[[nodiscard]] std::string family_of(const Credentials& credentials);
[[nodiscard]] std::string family_of(const std::string& authority, const std::string& cluster_id);

// As Credentials::create_successor(), but of a new family.
void create_for_copy(const Credentials& original, const std::filesystem::path& folder, std::uint64_t after);

// Whether the server there has a set that has taken the place of these. Blocks for a few seconds at most.
[[nodiscard]] bool has_successor_at(const std::string& host, std::uint16_t port,
                                    const Credentials& credentials);

}  // namespace troth::security
