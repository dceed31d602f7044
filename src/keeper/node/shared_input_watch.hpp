// A mount that hangs gives no error. So while an attempt is being prepared, this opens its shared inputs over
// and over, and names one that does not answer. For the loop's thread only.
#pragma once

#include <fmt/format.h>

#include "control/loop.hpp"
#include "folder/job_inputs.hpp"

namespace troth::keeper {

class SharedInputWatch {
 public:
  // `order` must outlast this.
  SharedInputWatch(Loop& loop, const Order& order) : order_(order), lifetime_(loop) {}

  // Returns why the job should do without this machine, or "". A mount that is only slow gets longer each
  // time.
  [[nodiscard]] std::string tick() {
    if (opening_.empty()) open(order_.submission.shared_inputs.begin());
    const std::chrono::seconds patience(5 << std::min(order_.attempt, 6U));
    if (opening_.empty() || now() < since_ + patience) return "";
    return fmt::format("the shared input {} has not opened in {} s", opening_.string(), patience.count());
  }

 private:
  void open(std::set<std::string>::const_iterator name) {
    if (name == order_.submission.shared_inputs.end()) return opening_.clear();
    opening_ = origin_of(order_.submission, *name);
    since_ = now();
    const auto go_on = [this, name](const auto&) { open(std::next(name)); };
    lifetime_.offload([file = opening_] { return read_extents(file, {}); }, go_on, go_on);
  }

  const Order& order_;
  Lifetime lifetime_;
  fs::path opening_;
  Instant since_;
};

}  // namespace troth::keeper
