// The store that a keeper uses. It sends each call to wherever the catalog is now.
#pragma once

#include "catalog/record_sum.hpp"
#include "catalog/replica.hpp"

namespace troth::catalog {

// Thread-safe.
class Router final : public Backend {
 public:
  Router(const Options& options, Network& network, Peers& peers, Replica& replica)
      : machine_(options.machine), log_(options.log), network_(network), peers_(peers), replica_(replica) {}

  Listing read(const std::string& key, bool as_prefix, Instant deadline) override;
  Outcome write(const Transaction& transaction, Instant deadline) override;

  // As that of Service, for records that the last listing of them all gave. None ends it.
  void vouch_for(const std::vector<Record>* records);

  // What the first holder of an era of files does for a call, whether its own or another machine's.
  [[nodiscard]] Listing serve_read(const json& question);
  [[nodiscard]] Outcome serve_write(const json& question);
  // What a member of etcd does for a machine that reaches no other, and so cannot ask two.
  [[nodiscard]] Listing relay_read(const json& question);

  // Reads every record from this machine's etcd, which mends any that is damaged. Returns false if its
  // revisions are not those of the other members, which only a new member mends.
  [[nodiscard]] bool scrub(Instant deadline);

 private:
  [[nodiscard]] Listing read_etcd(const Layout& layout, const std::string& key, bool as_prefix,
                                  Instant deadline);
  [[nodiscard]] Outcome write_etcd(const Layout& layout, const Transaction& transaction, Instant deadline);
  // Since the last call. Each side of a fork gives the same versions, so the writer must read again.
  [[nodiscard]] bool has_changed_sides(const Layout& layout);
  [[nodiscard]] std::shared_ptr<EtcdStore> etcd_for(const Layout& layout);
  [[nodiscard]] std::vector<std::string> endpoints(const std::string& token, bool repeat);

  const std::string machine_;
  const std::function<void(const std::string&)> log_;
  Network& network_;
  Peers& peers_;
  Replica& replica_;

  std::atomic<bool> has_failed_to_read_ = false;  // the last time that it asked etcd itself
  std::mutex sum_mutex_;          // taken before mutex_, and held through a write that has a tally
  std::optional<RecordSum> sum_;  // while it vouches
  std::string summed_in_;         // the token of the era whose records that is of

  std::mutex mutex_;
  std::string listed_in_;  // the same for the last listing of all records
  Layout written_in_;
  std::map<std::string, std::shared_ptr<EtcdStore>> etcd_;  // by token
};

}  // namespace troth::catalog
