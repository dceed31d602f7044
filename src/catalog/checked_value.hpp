// A checksum around each value in etcd, which checks its log but not the database that it answers from.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace troth::catalog {

[[nodiscard]] std::uint64_t checksum_of(const std::string& key, const std::string& value);
[[nodiscard]] std::string add_checksum(const std::string& key, const std::string& value);

// The value, or none if it is damaged. With `may_be_bare`, one that bears no trace of a checksum passes as it
// is, since 0.1.0 and 0.2.0 wrote none.
[[nodiscard]] std::optional<std::string> strip_checksum(const std::string& key, std::string stored,
                                                        bool may_be_bare);

}  // namespace troth::catalog
