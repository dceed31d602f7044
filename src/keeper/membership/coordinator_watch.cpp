#include "keeper/membership/coordinator_watch.hpp"

#include <algorithm>

#include "keeper/membership/link_check.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration check_period = 5s;
constexpr Duration verdict_life = 20s;
constexpr Timeout check_timeout = 3s;

}  // namespace

bool CoordinatorWatch::finds_unfit(std::uint64_t term, const std::string& coordinator, const Names& witnesses,
                                   Timeout allowance) {
  if (std::exchange(term_, term) != term) {
    check_.reset();
    next_check_ = now() + check_period;
    unfit_until_ = {};
  }
  if (now() < unfit_until_) return true;
  if (check_ && !check_->over) return false;
  const std::shared_ptr<Check> last = std::exchange(check_, nullptr);
  if (last && last->unfit && last->coordinator == coordinator) {
    unfit_until_ = now() + verdict_life;
    return true;
  }
  if (last) next_check_ = now() + check_period;
  if (now() < next_check_ || coordinator.empty() || witnesses.empty()) return false;
  check_ = std::make_shared<Check>();
  check_->coordinator = coordinator;
  in_background([&machine = machine_, check = check_, witnesses, timeout = check_timeout + allowance] {
    const std::shared_ptr<void> ending(nullptr, [&](void*) { check->over = true; });
    for (int tries = 0; tries < 2; ++tries) {
      const LinkState state = check_link(machine, check->coordinator, timeout, Scrutiny::routine);
      if (state == LinkState::sound) return;
      if (state == LinkState::thin) break;  // which was no chance
    }
    check->unfit = std::ranges::any_of(witnesses, [&](const std::string& witness) {
      return confirms_break(machine, witness, check->coordinator, timeout);
    });
  });
  return false;
}

}  // namespace troth::keeper
