#include "dashboard/secrets.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "base/whole_file.hpp"
#include "security/credentials.hpp"
#include "security/ownership.hpp"

namespace troth::dashboard {

namespace {

namespace fs = std::filesystem;

constexpr const char* key_file = "key.pem";
constexpr std::size_t token_bytes = 16;
constexpr std::size_t shortest_token = 16;

// Dashboards that start together must end with the same files.
class Turn {
 public:
  explicit Turn(const fs::path& folder) : lock_(folder / "lock", O_RDWR | O_CREAT) {
    ::flock(lock_.descriptor(), LOCK_EX);
  }

 private:
  OpenFile lock_;
};

std::string read_secret(const fs::path& file) {
  security::require_own(file);
  if ((fs::status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw std::runtime_error(fmt::format(
        "every user can open {}; run chmod 600 on it, or 640 to let in its group", file.string()));
  }
  return read_whole_file(file);
}

}  // namespace

std::string new_token() { return security::random_hex(token_bytes); }

security::Identity identity_kept_in(const fs::path& folder) {
  const Turn turn(folder);
  if (!fs::exists(folder / certificate_file)) {
    const security::Identity made = security::make_loopback_server("troth dashboard");
    replace_whole_file(folder / key_file, made.key);
    replace_whole_file(folder / certificate_file, made.certificate);
  }
  security::Identity identity{read_whole_file(folder / certificate_file), read_secret(folder / key_file)};
  try {
    security::verify(identity, identity.certificate);
  } catch (const std::runtime_error& problem) {
    throw std::runtime_error(fmt::format("cannot use {}: {}; delete it to have another made",
                                         (folder / certificate_file).string(), problem.what()));
  }
  return identity;
}

fs::path keep_link_in(const fs::path& folder, const std::string& link) {
  const Turn turn(folder);
  replace_whole_file(folder / "link", link + "\n");
  return folder / "link";
}

std::string token_kept_in(const fs::path& folder) {
  const Turn turn(folder);
  const fs::path file = folder / token_file;
  if (!fs::exists(file)) replace_whole_file(file, new_token() + "\n");
  std::string token = boost::algorithm::trim_copy(read_secret(file));
  if (token.size() < shortest_token ||
      !std::ranges::all_of(token, [](char each) { return each > ' ' && each <= '~'; })) {
    throw std::runtime_error(fmt::format(
        "the token in {} must be one word of at least 16 ASCII characters; a missing file is made anew",
        file.string()));
  }
  return token;
}

}  // namespace troth::dashboard
