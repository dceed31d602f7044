// Takes letters between an attempt's envelopes and the cluster. Its calls block, and go on through any change
// of coordinator until the attempt is over. Any thread may make them.
#pragma once

#include <mutex>
#include <vector>

#include "folder/letter.hpp"
#include "folder/result_file.hpp"
#include "keeper/node/launcher.hpp"

namespace troth::keeper {

// One request of one domain.
struct Errand {
  std::uint32_t domain = 0;
  std::uint32_t serial = 0;
  Letter letter;
};

// Of all that an attempt has been ordered, has restored or has been told on this machine. For any thread.
class LatestMoment {
 public:
  explicit LatestMoment(Moment of_order) : moment_(std::move(of_order)) {}

  // One of another timeline is before the order's.
  void include(const Moment& other) {
    const std::lock_guard lock(mutex_);
    if (other.timeline == moment_.timeline) moment_.writes = std::max(moment_.writes, other.writes);
  }
  [[nodiscard]] Moment get() const {
    const std::lock_guard lock(mutex_);
    return moment_;
  }

 private:
  mutable std::mutex mutex_;
  Moment moment_;
};

class MailCarrier {
 public:
  struct Charge {
    std::string job;
    std::string life;
    std::string identity;                // of the nodes
    std::shared_ptr<Prepared> prepared;  // has their folder
    std::shared_ptr<const std::atomic<bool>> over;
    std::shared_ptr<LatestMoment> latest;
  };

  MailCarrier(Machine& machine, Charge charge) : machine_(machine), charge_(std::move(charge)) {}

  // These two return what stood in the way, if anything did. `on_wait` is told why it takes long.
  [[nodiscard]] Verdict emit(std::vector<Errand> files, const launch::LibraryCopies& libraries,
                             const std::function<void(std::string)>& on_wait);
  [[nodiscard]] Verdict fetch(Errand message);
  // The coordinator's answer for the messages after the first `seen`. None once the attempt is over.
  // May throw.
  [[nodiscard]] std::optional<Json> await_messages(std::size_t seen);
  // Of all the job's attempts. Throws once this one is over.
  [[nodiscard]] ResultMail list_all();

 private:
  [[nodiscard]] std::optional<Json> ask_coordinator(const std::string& type, Json request);
  [[nodiscard]] fs::path envelope_of(const Errand& errand) const;
  [[nodiscard]] Blob take_into_cache(const Errand& file) const;
  [[nodiscard]] bool fill_envelope(const Errand& message) const;

  Machine& machine_;
  const Charge charge_;
  std::mutex mutex_;
  std::string coordinator_;  // its address, as far as is known; guarded by mutex_
};

}  // namespace troth::keeper
