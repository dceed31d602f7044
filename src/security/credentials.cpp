#include "security/credentials.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/statvfs.h>

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>
#include <stdexcept>

#include "base/whole_file.hpp"
#include "security/ancestry.hpp"
#include "security/certificate.hpp"
#include "security/ownership.hpp"

namespace troth::security {
namespace {

namespace fs = std::filesystem;

// File name to contents.
using Files = std::map<std::string, std::string>;

constexpr const char* format_version = "troth credentials 1\n";
constexpr std::array file_names{"format", "authority.pem", "authority.key", "member.pem", "member.key"};

// Credentials that have replaced others have this file too, with the cluster's id, their generation, and
// a checksum of those, which earlier versions left out.
constexpr const char* lineage_file = "lineage";

constexpr std::size_t id_digits = 16;

struct Lineage {
  std::string cluster_id;
  std::uint64_t generation = 0;
};

Identity identity_in(const Files& files, const std::string& stem) {
  return {files.at(stem + ".pem"), files.at(stem + ".key")};
}

Files read_files(const fs::path& folder) {
  Files files;
  for (const char* name : file_names) files[name] = read_whole_file(folder / name);
  if (fs::exists(folder / lineage_file)) files[lineage_file] = read_whole_file(folder / lineage_file);
  return files;
}

std::string checked_text(const Lineage& lineage) {
  const std::string text = fmt::format("{} {}", lineage.cluster_id, lineage.generation);
  return fmt::format("{} {}\n", text, checksum(text));
}

Lineage lineage_in(const Files& files) {
  if (!files.contains(lineage_file)) return {fingerprint(files.at("authority.pem"))};
  const std::string& text = files.at(lineage_file);
  Lineage lineage;
  std::istringstream(text) >> lineage.cluster_id >> lineage.generation;
  // A checksum may have only decimal digits, and one changed bit makes a 0 of the space before it.
  constexpr std::uint64_t least_with_a_checksum = 10'000'000'000'000'000;
  const bool is_unchecked = lineage.generation < least_with_a_checksum &&
                            text == fmt::format("{} {}\n", lineage.cluster_id, lineage.generation);
  if ((text != checked_text(lineage) && !is_unchecked) || lineage.cluster_id.size() != id_digits ||
      lineage.cluster_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw std::runtime_error("their lineage is damaged");
  }
  return lineage;
}

Lineage verify_files(const Files& files) {
  if (files.at("format") != format_version) throw std::runtime_error("they are in an unknown format");
  const Identity authority = identity_in(files, "authority");
  verify(authority, authority.certificate);
  verify(identity_in(files, "member"), authority.certificate);
  Lineage lineage = lineage_in(files);
  // The first set has no lineage, so one that is copied over a later set leaves that set's in place.
  if (lineage.cluster_id == fingerprint(authority.certificate)) lineage.generation = 0;
  return lineage;
}

// Nobody can change the mode of a folder that is mounted read-only, as a container's secrets are, so its
// files must guard themselves. Their group is how a container that is not root's reads them.
void require_private(const fs::path& folder) {
  const auto allows = [](const fs::path& path, fs::perms these) {
    return (fs::status(path).permissions() & these) != fs::perms::none;
  };
  if (!allows(folder, fs::perms::group_all | fs::perms::others_all)) return;
  if (struct statvfs mount{}; ::statvfs(folder.c_str(), &mount) != 0 || (mount.f_flag & ST_RDONLY) == 0)
    throw std::runtime_error("other users can open the folder; run chmod 700 on it");
  for (const fs::path& file : fs::directory_iterator(folder)) {
    require_own(file);
    if (file.extension() == ".key" && allows(file, fs::perms::others_all)) {
      throw std::runtime_error(fmt::format(
          "other users can read {}; mount it with mode 0400, which in Kubernetes is the defaultMode",
          file.filename().string()));
    }
  }
}

Files make_files(const std::string& authoritys_name) {
  const Identity authority = make_authority(authoritys_name);
  const Identity member = make_member(authority, "127.0.0.1");
  return {{"format", format_version},
          {"authority.pem", authority.certificate},
          {"authority.key", authority.key},
          {"member.pem", member.certificate},
          {"member.key", member.key}};
}

// Returns false, and changes nothing, if the folder already has something in it.
bool install(const Files& files, const fs::path& folder) {
  fs::path target = fs::weakly_canonical(fs::absolute(folder));
  if (!target.has_filename()) target = target.parent_path();
  const fs::path draft = target.string() + "." + random_hex(4);
  make_durable_folder(draft);
  fs::permissions(draft, fs::perms::owner_all);
  for (const char* name : file_names) replace_whole_file(draft / name, files.at(name));
  if (files.contains(lineage_file)) replace_whole_file(draft / lineage_file, files.at(lineage_file));
  std::error_code failure;
  fs::rename(draft, target, failure);
  if (failure) fs::remove_all(draft);
  if (failure == std::errc::directory_not_empty || failure == std::errc::file_exists) return false;
  if (failure) throw std::system_error(failure, "cannot make " + target.string());
  sync_name(target);
  return true;
}

void add_scraper(const Files& files, const fs::path& folder) {
  const Identity scraper = make_scraper(identity_in(files, "authority"));
  replace_whole_file(folder / "scraper.pem", scraper.certificate);
  replace_whole_file(folder / "scraper.key", scraper.key);
}

void create_in(const Files& files, const fs::path& folder) {
  if (!install(files, folder))
    throw std::runtime_error(fmt::format("cannot make credentials in {}: it is not empty", folder.string()));
  add_scraper(files, folder);
}

void create_later(const Credentials& former, const std::string& family, const fs::path& folder,
                  std::uint64_t after) {
  const std::uint64_t generation = std::max(former.generation(), after) + 1;
  Files files = make_files(name_authority(family, generation));
  files[lineage_file] = checked_text({former.cluster_id(), generation});
  create_in(files, folder);
}

// Puts the new set in place, if a replacement has got as far as moving the old one away.
void finish_replacing(const fs::path& folder) {
  if (fs::exists(folder)) return;
  const fs::path target =
      fs::weakly_canonical(fs::is_symlink(folder) ? folder.parent_path() / fs::read_symlink(folder) : folder);
  std::error_code failure;
  fs::rename(target.string() + ".next", target, failure);
  if (failure) return;  // there is none, or another process came first
  sync_name(target);
  fs::remove_all(target.string() + ".old");
}

// The new set is whole on the disk before the old one goes.
void replace(const Files& files, const fs::path& folder) {
  const fs::path target = fs::canonical(folder);
  const fs::path next = target.string() + ".next";
  const fs::path old = target.string() + ".old";
  for (const fs::path& left_over : {next, old}) fs::remove_all(left_over);
  create_in(files, next);
  fs::rename(target, old);
  finish_replacing(target);
  require_own(target);
}

bool is_earlier(const Files& damaged, const Lineage& sent) {
  try {
    const Lineage lineage = lineage_in(damaged);
    return lineage.cluster_id == sent.cluster_id && lineage.generation < sent.generation;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Whether the folder has that very set or an earlier one, but for some files. No other is overwritten unread.
bool is_damaged_copy(const Files& files, const fs::path& folder) {
  Files present;
  for (const auto& [name, text] : files) {
    if (fs::is_regular_file(folder / name)) present[name] = read_whole_file(folder / name);
  }
  const auto agrees = [&](const char* name) { return present[name] == files.at(name); };
  const bool is_same = agrees("authority.pem") || agrees("authority.key");
  const Lineage sent = verify_files(files);
  try {
    // Of two lineages that differ and have no checksum, either may be the sound one.
    verify_files(present);
    return is_same && files.contains(lineage_file) && !present.contains(lineage_file);
  } catch (const std::exception&) {
    return is_same || is_earlier(present, sent);
  }
}

}  // namespace

Credentials::Credentials(fs::path folder, std::string cluster_id)
    : folder_(std::move(folder)), cluster_id_(std::move(cluster_id)) {}

Credentials Credentials::create(const fs::path& folder) {
  create_in(make_files("troth " + random_hex(8)), folder);
  return load(folder);
}

void Credentials::create_successor(const fs::path& folder, std::uint64_t after) const {
  create_later(*this, family_of(*this), folder, after);
}

void create_for_copy(const Credentials& original, const fs::path& folder, std::uint64_t after) {
  create_later(original, random_hex(8), folder, after);
}

std::uint64_t Credentials::generation() const { return verify_files(read_files(folder_)).generation; }

bool Credentials::exist_in(const fs::path& folder) {
  finish_replacing(folder);
  return fs::exists(folder);
}

Credentials Credentials::load(const fs::path& folder) {
  try {
    if (!exist_in(folder) || !fs::is_directory(folder)) throw std::runtime_error("there is no such folder");
    require_private(folder);
    require_own(folder);
    return {fs::absolute(folder), verify_files(read_files(folder)).cluster_id};
  } catch (const std::runtime_error& problem) {
    throw std::runtime_error(
        fmt::format("cannot use the credentials in {}: {}", folder.string(), problem.what()));
  }
}

std::string Credentials::pack() const { return nlohmann::json(read_files(folder_)).dump(); }

Credentials Credentials::unpack(const std::string& packed, const fs::path& folder) {
  Files files;
  Lineage sent;
  try {
    files = nlohmann::json::parse(packed).get<Files>();
    sent = verify_files(files);
  } catch (const std::exception&) {
    // The parser's own message would quote the secrets.
    throw std::runtime_error("the credentials that were sent are damaged");
  }
  finish_replacing(folder);
  if (!fs::is_directory(folder) || fs::is_empty(folder)) install(files, folder);
  require_own(folder);
  if (is_damaged_copy(files, folder)) replace(files, folder);
  Credentials credentials = load(folder);
  const Files present = read_files(folder);
  const std::uint64_t generation = verify_files(present).generation;
  if (credentials.cluster_id() != sent.cluster_id)
    throw std::runtime_error(fmt::format("{} holds another cluster's credentials", folder.string()));
  // A copy keeps its own, however often its original's have been changed since.
  if (const std::string own = family_of(credentials);
      own != sent.cluster_id && own != family_of(files.at("authority.pem"), sent.cluster_id))
    return credentials;
  // Two changes that were begun at once must end with the same set everywhere.
  if (std::tie(sent.generation, files.at("authority.pem")) >
      std::tie(generation, present.at("authority.pem")))
    replace(files, folder);
  return credentials;
}

fs::path Credentials::authority_file() const { return folder_ / "authority.pem"; }

CertificateFiles Credentials::member() const { return {folder_ / "member.pem", folder_ / "member.key"}; }

void Credentials::provide_for_scraper() const {
  const Files files = read_files(folder_);
  try {
    verify({read_whole_file(folder_ / "scraper.pem"), read_whole_file(folder_ / "scraper.key")},
           files.at("authority.pem"));
  } catch (const std::runtime_error&) {
    try {
      add_scraper(files, folder_);
    } catch (const std::system_error&) {
      return;  // a cluster must start without them, as on a full disk
    }
  }
}

CertificateFiles Credentials::issue(const std::string& address, const fs::path& folder) const {
  const Identity issued = make_member(identity_in(read_files(folder_), "authority"), address);
  CertificateFiles files{folder / "host.pem", folder / "host.key"};
  replace_whole_file(files.certificate, issued.certificate);
  replace_whole_file(files.key, issued.key);
  return files;
}

}  // namespace troth::security
