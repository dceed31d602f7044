// Who is sent new credentials.
//
// A thief of the old ones can take any name, and as the coordinator can say anything of the others. So the
// cluster is never believed about where to send them. An address comes from the user, or from a folder in
// which this host or `troth up` has started that keeper.
//
// Lists of machines have the form that `status` gives, of which "name", "address" and "state" count.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// The machines that `--to` gives, each as HOST:PORT or as the name of a keeper that has its folder in `dir`.
[[nodiscard]] Json stated_recipients(const fs::path& dir, const Names& stated);

// Those of `machines` that were not started from `dir`.
[[nodiscard]] Json not_started_from(const fs::path& dir, const Json& machines);

// Throws unless `strangers` is empty, and asks the user to choose among `machines`.
void refuse_strangers(const Json& strangers, const Json& machines);

// Marks as down those whose keeper has its folder in `dir` and has left that port, which anybody may take.
[[nodiscard]] Json without_vacated(const fs::path& dir, Json machines);

// Keeps `troth up` from giving the new credentials to any machine of `dir` but the `recipients`.
void disown_all_but(const fs::path& dir, const keeper::Tls& tls, const Json& recipients);

// Once the `recipients` have started again, the catalog waits for all of its holders. This forgets one that
// was left out, and returns when there is a coordinator. It throws if the user must decide.
void open_catalog_among(Client& client, const Json& recipients);

}  // namespace troth::cli
