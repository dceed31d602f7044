// `troth run` starts its job again under another id if the program wants more of its standard input, or if a
// resumed job cannot keep the files that it has emitted.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

// ID-input, and then ID-input2 and so on.
[[nodiscard]] std::string id_of_next_start(const std::string& id);
[[nodiscard]] bool is_start_of(const std::string& id, const std::string& first_id);

[[nodiscard]] bool needs_next_start(const Json& job);

// Makes the parcel that of the job which follows the `ended` one, with its messages. Returns false if none
// does.
[[nodiscard]] bool prepare_next_start(Parcel& parcel, Client& client, const Json& ended,
                                      const std::function<void()>& check = {});

}  // namespace troth::cli
