#include "runtime/job/sole_holder.hpp"

#include "runtime/promise/directory.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t claims_a_wave = 512;

}  // namespace

SoleHolder::SoleHolder(ThreadContext& context, Waves& waves) : context_(context), waves_(waves) {
  const auto judge = [this](const Words& question) {
    for (const Claim& claim : rows_in<Claim>(question)) {
      if (claim.home.domain == context_.domain().index && is_true(claim)) add_row(answer_.items, claim);
    }
  };
  waves_.on(Inquiry::holders, {judge, [this] { return std::exchange(answer_, {}); }});
}

void SoleHolder::ask(std::span<Cell* const> proxies) {
  confirmed_.clear();
  for (Cell* const proxy : proxies)
    unasked_.push_back({proxy->address, proxy->locator, LockedLink(*proxy)->weight});
  ask_next();
}

void SoleHolder::ask_next() {
  is_asking_ = !unasked_.empty();
  if (!is_asking_) return;
  Words question;
  for (std::size_t count = 0; count < claims_a_wave && !unasked_.empty(); ++count, unasked_.pop_back())
    add_row(question, unasked_.back());
  waves_.ask(Inquiry::holders, question, [this](const Answer& answer) {
    for (const Claim& claim : rows_in<Claim>(answer.items)) confirmed_[hash_of(claim.address)] = claim;
    ask_next();
  });
}

bool SoleHolder::is_true(const Claim& claim) const {
  Cell* const cell = Directory(context_).retain_home(claim.address, claim.home.slot);
  if (cell == nullptr) return false;
  LockedLink link(*cell);
  // One reference is this function's, and one is on behalf of other domains. A handle that comes has its
  // reference before its weight, which needs the lock. One that leaves has its weight first.
  const bool has_no_handle = link->held && (cell->references.load() & ~linked_bit) == 2;
  const Window window = context_.domain().windows[WindowId::at_home(cell->locator)];
  const bool cancels = window[Field::weight].load() + claim.weight == 0;
  link.unlock();
  context_.release(*cell);
  return (has_no_handle || planted<"home-readers-overlooked">)&&(cancels ||
                                                                 planted<"third-readers-overlooked">);
}

bool SoleHolder::holds_alone(Cell& proxy) const {
  const auto found = confirmed_.find(hash_of(proxy.address));
  return found != confirmed_.end() && found->second.address == proxy.address &&
         found->second.weight == LockedLink(proxy)->weight;
}

}  // namespace troth::runtime
