#include "security/credentials.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <vector>

#include "base/whole_file.hpp"
#include "security/certificate.hpp"

namespace troth::security {
namespace {

namespace fs = std::filesystem;

// File name to contents.
using Files = std::map<std::string, std::string>;

constexpr const char* format_version = "troth credentials 1\n";
constexpr std::array file_names{"format", "authority.pem", "authority.key", "member.pem", "member.key"};

Identity identity_in(const Files& files, const std::string& stem) {
  return {files.at(stem + ".pem"), files.at(stem + ".key")};
}

Files read_files(const fs::path& folder) {
  Files files;
  for (const char* name : file_names) files[name] = read_whole_file(folder / name);
  return files;
}

// Returns the cluster's id.
std::string verify_files(const Files& files) {
  if (files.at("format") != format_version) throw std::runtime_error("they are in an unknown format");
  const Identity authority = identity_in(files, "authority");
  verify(authority, authority.certificate);
  verify(identity_in(files, "member"), authority.certificate);
  return fingerprint(authority.certificate);
}

// Returns false, and changes nothing, if the folder already has something in it.
bool install(const Files& files, const fs::path& folder) {
  fs::path target = fs::weakly_canonical(fs::absolute(folder));
  if (!target.has_filename()) target = target.parent_path();
  const fs::path draft = target.string() + "." + random_hex(4);
  make_durable_folder(draft);
  fs::permissions(draft, fs::perms::owner_all);
  for (const char* name : file_names) replace_whole_file(draft / name, files.at(name));
  std::error_code failure;
  fs::rename(draft, target, failure);
  if (failure) fs::remove_all(draft);
  if (failure == std::errc::directory_not_empty || failure == std::errc::file_exists) return false;
  if (failure) throw std::system_error(failure, "cannot make " + target.string());
  sync_name(target);
  return true;
}

}  // namespace

Credentials::Credentials(fs::path folder, std::string cluster_id)
    : folder_(std::move(folder)), cluster_id_(std::move(cluster_id)) {}

Credentials Credentials::create(const fs::path& folder) {
  const Identity authority = make_authority("troth " + random_hex(8));
  const Identity member = make_member(authority, "127.0.0.1");
  const Files files{{"format", format_version},
                    {"authority.pem", authority.certificate},
                    {"authority.key", authority.key},
                    {"member.pem", member.certificate},
                    {"member.key", member.key}};
  if (!install(files, folder)) {
    throw std::runtime_error(fmt::format("cannot make credentials in {}: it is not empty", folder.string()));
  }
  return load(folder);
}

Credentials Credentials::load(const fs::path& folder) {
  try {
    if (!fs::is_directory(folder)) throw std::runtime_error("there is no such folder");
    if ((fs::status(folder).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
        fs::perms::none) {
      throw std::runtime_error("other users can open the folder; run chmod 700 on it");
    }
    return {fs::absolute(folder), verify_files(read_files(folder))};
  } catch (const std::runtime_error& problem) {
    throw std::runtime_error(
        fmt::format("cannot use the credentials in {}: {}", folder.string(), problem.what()));
  }
}

std::string Credentials::pack() const { return nlohmann::json(read_files(folder_)).dump(); }

Credentials Credentials::unpack(const std::string& packed, const fs::path& folder) {
  Files files;
  std::string cluster_id;
  try {
    files = nlohmann::json::parse(packed).get<Files>();
    cluster_id = verify_files(files);
  } catch (const std::exception&) {
    // The parser's own message would quote the secrets.
    throw std::runtime_error("the credentials that were sent are damaged");
  }
  install(files, folder);
  Credentials credentials = load(folder);
  if (credentials.cluster_id() != cluster_id) {
    throw std::runtime_error(fmt::format("{} holds another cluster's credentials", folder.string()));
  }
  return credentials;
}

fs::path Credentials::authority_file() const { return folder_ / "authority.pem"; }

CertificateFiles Credentials::member() const { return {folder_ / "member.pem", folder_ / "member.key"}; }

CertificateFiles Credentials::issue(const std::string& address, const fs::path& folder) const {
  const Identity issued = make_member(identity_in(read_files(folder_), "authority"), address);
  CertificateFiles files{folder / "host.pem", folder / "host.key"};
  replace_whole_file(files.certificate, issued.certificate);
  replace_whole_file(files.key, issued.key);
  return files;
}

std::string random_hex(std::size_t bytes) {
  std::vector<unsigned char> random(bytes);
  if (RAND_bytes(random.data(), static_cast<int>(bytes)) != 1) {
    throw std::runtime_error("the system's random generator failed");
  }
  return fmt::format("{:02x}", fmt::join(random, ""));
}

}  // namespace troth::security
