// Which releases of etcd may hold a catalog.
#pragma once

#include <filesystem>
#include <string>

namespace troth::catalog {

// What the program says of itself, or "unknown". It writes a passing file in `scratch`.
[[nodiscard]] std::string etcd_version(const std::filesystem::path& program,
                                       const std::filesystem::path& scratch);

// "", or a sentence on why that version must not be given any write.
[[nodiscard]] std::string objection_to_etcd(const std::string& version);

// The name that this version has for an option which was experimental until 3.6. The old one went in 3.7.
[[nodiscard]] std::string once_experimental(const std::string& option, const std::string& version);

}  // namespace troth::catalog
