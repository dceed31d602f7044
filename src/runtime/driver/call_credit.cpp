#include "runtime/driver/call_credit.hpp"

#include <algorithm>

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// The backlog may be whichever of these is more.
constexpr std::uint64_t most_calls_ahead = 4096;
constexpr std::uint64_t calls_ahead_of_each_worker = 8;
constexpr std::uint64_t sample_of_full_backlog = 256;
// While the backlog stays full, censuses come ever less often.
constexpr Duration least_gap = 1ms;
constexpr Duration longest_gap = 50ms;
constexpr int wait_in_gaps = 8;

}  // namespace

CallCredit::CallCredit(std::uint64_t workers)
    : most_(std::max(most_calls_ahead, workers * calls_ahead_of_each_worker)),
      stride_(most_ / sample_of_full_backlog) {}

// The golden ratio takes an even share of every kind of call in a loop, whatever its length.
void CallCredit::note_call(std::uint64_t id, const Address& result) {
  ++calls_;
  if (id * 0x9e3779b97f4a7c15 < UINT64_MAX / stride_) sample_.push_back(result);
}

Instant CallCredit::next_census() const {
  if (calls_ - calls_at_census_ >= most_ / 4) return census_at_ + least_gap;
  if (calls_ < allowed_) return Instant::max();
  return census_at_ + std::clamp((census_at_ - raised_at_) / wait_in_gaps, least_gap, longest_gap);
}

std::vector<Address> CallCredit::begin_census(Instant now) {
  census_at_ = now;
  calls_at_census_ = calls_;
  asked_ = sample_.size();
  return sample_;
}

void CallCredit::end_census(const DriverCensus& found) {
  // A recent call that no home knows may still be on its way there.
  const std::size_t doubtful =
      found.in_transit != 0 ? std::min<std::size_t>(asked_, sample_of_full_backlog) : 0;
  const auto old_end = sample_.begin() + static_cast<std::ptrdiff_t>(asked_ - doubtful);
  const auto is_set = [&](const Address& each) { return std::ranges::count(found.unset, each) == 0; };
  sample_.erase(std::remove_if(sample_.begin(), old_end, is_set), old_end);
  const std::uint64_t backlog = std::min(found.unset.size() * stride_, found.tasks) + found.in_transit;
  const std::uint64_t allowed = calls_at_census_ + most_ - std::min(backlog, most_);
  if (allowed <= allowed_) return;
  allowed_ = allowed;
  raised_at_ = census_at_;
}

}  // namespace troth::runtime
