// The requests that move, keep and release a job's program, inputs, letters and result.
#pragma once

#include <shared_mutex>

#include "catalog/service.hpp"
#include "folder/leftovers.hpp"
#include "keeper/membership/tree.hpp"
#include "keeper/requests/request_table.hpp"

namespace troth::keeper {

class FileRequests {
 public:
  FileRequests(RequestTable& table, Machine& machine, Tree& tree, catalog::Service& catalog);

 private:
  [[nodiscard]] Json keep(const KeepRequest& request);
  void take_back(const Names& names, Stamp stamp);
  [[nodiscard]] Json release(const Json& request);
  void hear_of(const Deletions& deleted, std::uint64_t term);
  void await_clean_era();
  void send_result_text(Connection& client, const Json& request);

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  // A list of jobs may be older than a deletion, but not than one from before this process.
  const Deletions deleted_at_start_ = read_deletions(machine_.dir() / deletions_file);
  std::shared_mutex keeping_;  // shared while a provisional mark may be ahead of its file
};

}  // namespace troth::keeper
