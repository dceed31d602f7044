// The folder in which `troth dashboard` keeps what must outlast it. Whatever is missing is made.
// Failures throw std::runtime_error.
#pragma once

#include <filesystem>

#include "security/certificate.hpp"

namespace troth::dashboard {

inline constexpr const char* certificate_file = "certificate.pem";
inline constexpr const char* token_file = "token";

[[nodiscard]] std::string new_token();

// Requires: `folder` exists, and no other account can write to it.
[[nodiscard]] security::Identity identity_kept_in(const std::filesystem::path& folder);
[[nodiscard]] std::string token_kept_in(const std::filesystem::path& folder);

// Returns the private file that then has it.
std::filesystem::path keep_link_in(const std::filesystem::path& folder, const std::string& link);

}  // namespace troth::dashboard
