#include "catalog/fork.hpp"

namespace troth::catalog {
namespace {

// Of the earlier eras that changed nothing only so many are kept, so that a cluster which keeps failing stops
// adding any.
constexpr std::ptrdiff_t unthinned_origins = 8;
constexpr std::size_t idle_origins = 32;
constexpr std::size_t remembered_forgotten = 64;

bool is_voter(const Layout& layout, const std::string& machine) {
  const Holder* const holder = layout.find(machine);
  return holder != nullptr && holder->voter;
}

bool comes_through(const Layout& layout, const std::string& token) {
  return layout.token == token || std::ranges::count(layout.origins, token, &Origin::token) > 0;
}

// A machine may have only heard of a layout that names it, whose copy its disk has lost.
bool may_have_copy_of(const View& view, const Layout& own, const Layout& other) {
  return !view.copy.empty() && (comes_through(own, view.copy) || !comes_through(other, view.copy));
}

bool has_forgotten_since(const Layout& layout, const std::string& machine, const Origin& origin) {
  const auto found = layout.forgotten.find(machine);
  return found != layout.forgotten.end() && found->second > origin.era;
}

}  // namespace

const Origin* parting_of(const Layout& layout, const Layout& other) {
  const auto has_origin = [&](const std::string& token) {
    return std::ranges::find(other.origins, token, &Origin::token) != other.origins.end();
  };
  if (layout.token == other.token || has_origin(layout.token)) return nullptr;
  for (auto own = layout.origins.rbegin(); own != layout.origins.rend(); ++own) {
    if (own->token == other.token) return own->revision < other.revision ? &*own : nullptr;
    if (has_origin(own->token)) return &*own;
  }
  return nullptr;
}

const Origin* fork_between(const Layout& one, const Layout& other) {
  const Origin* origin = parting_of(one, other);
  if (origin == nullptr) origin = parting_of(other, one);
  return origin == nullptr || one.is_bypassed_by(other) || other.is_bypassed_by(one) ? nullptr : origin;
}

bool stands_against(const View& view, const Layout& own, const Layout& other) {
  const Origin* const origin = fork_between(own, other);
  return origin != nullptr && is_voter(own, view.offer.machine) && may_have_copy_of(view, own, other) &&
         view.concedes != origin->token && !has_forgotten_since(other, view.offer.machine, *origin);
}

bool adds_nothing(const std::string& digest, const Layout& own, const Layout& other) {
  const Origin* const ours = parting_of(own, other);
  const Origin* const theirs = parting_of(other, own);
  if (digest.empty() || theirs == nullptr) return false;
  return digest == theirs->digest ||
         (ours != nullptr && digest == ours->digest && ours->position <= theirs->position);
}

void add_origin(Layout& layout, Origin origin) {
  std::vector<Origin>& all = layout.origins;
  all.push_back(std::move(origin));
  if (std::ssize(all) < unthinned_origins + 2) return;
  std::vector<std::vector<Origin>::iterator> idle;
  for (auto aged = all.begin() + 1; aged != all.end() - unthinned_origins; ++aged) {
    if (!aged->digest.empty() && aged->digest == std::prev(aged)->digest) idle.push_back(aged);
  }
  // A voter that is away was removed in the era of its copy or in the next, which raised that one's revision.
  const auto changes = [](const auto& aged) { return std::max(aged->revision, std::next(aged)->revision); };
  if (idle.size() > idle_origins) all.erase(std::ranges::min(idle, {}, changes));
}

void add_forgotten(Layout& layout, const Forgotten& machines) {
  Forgotten& all = layout.forgotten;
  for (const auto& [machine, era] : machines) all[machine] = std::max(all[machine], era);
  std::erase_if(
      all, [&](const auto& each) { return layout.origins.empty() || each.second <= layout.origins[0].era; });
  while (all.size() > remembered_forgotten)
    all.erase(std::ranges::min_element(all, {}, &Forgotten::value_type::second));
}

}  // namespace troth::catalog
