// A cluster's credentials: a certificate authority of its own, and one certificate that it signed.
//
// Whoever can read the folder is trusted fully, and nobody else at all. Each cluster has a fresh authority
// and trusts no other, so two clusters never mix, even on the same hosts and ports.
//
// Every function throws std::runtime_error, with a message for the user, when it cannot do its job.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace troth::security {

// A certificate and its private key, as PEM files.
struct CertificateFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// Immutable, copyable and safe to share between threads.
class Credentials {
 public:
  // Makes new credentials in `folder`, which must be missing or empty. They appear whole or not at all.
  static Credentials create(const std::filesystem::path& folder);

  // The same, for this cluster: they have its id, and nothing else in common with these.
  // They are later than these, and than any of generation `after`.
  void create_successor(const std::filesystem::path& folder, std::uint64_t after = 0) const;

  // Whether there is such a folder. It first finishes a replacement that a crash cut short.
  [[nodiscard]] static bool exist_in(const std::filesystem::path& folder);

  // Refuses a folder that is incomplete, damaged, open to other users, or another account's.
  static Credentials load(const std::filesystem::path& folder);

  // One line of text with every secret in it, to carry to another machine over a private channel.
  [[nodiscard]] std::string pack() const;

  // Writes what pack() gave into `folder`. Refuses a folder that holds another cluster's credentials.
  // Of two sets for one cluster, the later is kept.
  static Credentials unpack(const std::string& packed, const std::filesystem::path& folder);

  // Sixteen hexadecimal digits that name the cluster. Not a secret.
  [[nodiscard]] const std::string& cluster_id() const { return cluster_id_; }

  // How many changes have led to the set that is in the folder now.
  [[nodiscard]] std::uint64_t generation() const;

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path authority_file() const;

  // The certificate that keepers and clients show. It is valid for "localhost" and 127.0.0.1.
  [[nodiscard]] CertificateFiles member() const;

  // Adds scraper.pem and scraper.key, unless they are there and sound. They let their holder see a keeper's
  // dashboard and metrics, and nothing more. New credentials have them, and pack() leaves them out.
  void provide_for_scraper() const;

  // Writes a certificate that is valid for the IP `address` into `folder`, for programs that check
  // addresses, as etcd does.
  [[nodiscard]] CertificateFiles issue(const std::string& address, const std::filesystem::path& folder) const;

 private:
  Credentials(std::filesystem::path folder, std::string cluster_id);

  std::filesystem::path folder_;
  std::string cluster_id_;
};

// `bytes` bytes from the system's secure generator, as twice as many hexadecimal digits.
[[nodiscard]] std::string random_hex(std::size_t bytes);

}  // namespace troth::security
