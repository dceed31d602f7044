// The id of a cluster that no founder named (see identity.hpp).
//
// In a site's etcd the id is a record, which every keeper reads for itself. A cluster of 0.2.0 or earlier is
// named after the last era of its catalog, which each keeper finds on its own disk. One that missed that era
// comes to an older id, and takes the newer only if that cluster's catalog shows that it belongs.
#pragma once

#include "catalog/service.hpp"
#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// For a keeper that last ran under 0.2.0 or earlier. not_yet_joined if its disk knows of no catalog.
[[nodiscard]] std::string inherited_id(const security::Credentials& credentials, const fs::path& catalog_dir);

// Takes the id that the site's etcd holds, drawing one if there is none. Returns false if that must be tried
// again, and throws Expelled if the catalog is not this keeper's.
[[nodiscard]] bool agree_with_site(ClusterIdentity& identity, catalog::Store& store);
// Whether it still holds that id. An etcd that has lost it would list no job, and must not be believed.
[[nodiscard]] bool site_has_id(const ClusterIdentity& identity, catalog::Store& store);

// Asks the keeper at `address`, which has another id, whether this one merely missed an era of its cluster.
// Returns whether it has now taken that id.
[[nodiscard]] bool rejoin_through(const std::string& address, Machine& machine,
                                  const catalog::Service& catalog);
// The other side of that: whether the cluster with `own_id` knows the asker.
[[nodiscard]] bool recognizes(const Json& request, const std::string& own_id, catalog::Service& catalog);

}  // namespace troth::keeper
