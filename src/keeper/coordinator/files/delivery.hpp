// Has a secure result's files written to the folder that `submit --out` named; see
// keeper/machine/out_folder.hpp. For the loop's thread only.
//
// Invariants:
// 1. One try at a time has the token, and only it may give files their names.
// 2. The catalog lists a machine in `out_writers` from before its try begins until that has answered. The
//    job's end is recorded only once those tries can write no more.
#pragma once

#include "keeper/coordinator/mail/mailbox.hpp"

namespace troth::keeper {

// What `troth up --copy` last put before this cluster's id, or "".
[[nodiscard]] std::string name_of_copy(const Host& machine);

class Delivery {
 public:
  // `save` writes `record` to the catalog, and then calls back.
  Delivery(Leadership& leadership, JobRecord& record, std::function<void(Action)> save)
      : leadership_(leadership),
        record_(record),
        save_(std::move(save)),
        lifetime_(leadership.machine.loop) {}

  // Tries, if that is due. Returns null until the files are there or it has given up, and then the report's
  // "out". `files` counts the result's and the emitted ones.
  [[nodiscard]] Json advance(KeptFiles& result, std::uint64_t files);
  // Calls `then` once no try of any coordinator can write.
  void call_off(Action then);

  [[nodiscard]] const std::string& token() const { return token_; }  // "" between tries
  [[nodiscard]] std::string describe() const;

 private:
  void begin_try(KeptFiles& result, std::uint64_t files);
  void end_try(std::string problem);
  void on_answer(const std::string& machine, const Json& answer);
  void sweep();
  void sweep_on(const std::string& machine, bool only_asks = false);

  Leadership& leadership_;
  JobRecord& record_;
  const std::function<void(Action)> save_;
  Lifetime lifetime_;
  Json outcome_;
  std::string token_;
  std::string problem_;  // of the latest try
  Instant next_try_;     // which takes the place of one that is still under way
  unsigned tries_ = 0;
  unsigned overdue_tries_ = 0;
  bool is_alone_ = false;  // one machine is to write everything
  std::optional<Instant> refused_since_;
  unsigned refusals_ = 0;

  Action on_swept_;
  Instant leases_end_;
  std::set<std::pair<std::string, bool>> sweeping_;  // the arguments of each call that is under way
  bool has_swept_ = false;                           // on some machine
};

}  // namespace troth::keeper
