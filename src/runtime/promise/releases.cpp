#include "runtime/promise/releases.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds least_release_patience{20};
constexpr std::chrono::milliseconds most_release_patience{250};
constexpr std::chrono::milliseconds release_patience_each_peer{2};
constexpr std::size_t releases_each_chain = (rma::max_steps - 1) / 2;
// Trees are seldom deeper, and their releases can wait for a packet.
constexpr std::uint32_t urgent_depth = 6;

}  // namespace

Cascade::Cascade(ThreadContext& context, std::uint32_t depth) : context_(context) {
  context.outlet().cascade_depth = std::min(depth, urgent_depth);
  context.outlet().owes_link = false;
}

Cascade::~Cascade() {
  if (context_.outlet().owes_link) Releases(context_).post_all_owed();
  context_.outlet().cascade_depth = 0;
}

// A slow network's packets cost the most, and the more peers there are, the longer until one can be shared.
rma::Delivery Releases::delivery() const {
  const Domain& domain = context_.domain();
  Duration patience = least_release_patience;
  if (links_.hurried.load(std::memory_order_relaxed) || context_.outlet().cascade_depth == urgent_depth) {
    patience = {};
  } else if (domain.uplink.slow.load(std::memory_order_relaxed)) {
    patience = std::clamp(release_patience_each_peer * domain.attempt.topology.domains(),
                          least_release_patience, most_release_patience);
  }
  return {.priority = rma::control_priority, .patience = patience};
}

void Releases::post(std::span<const Release> releases) {
  while (!releases.empty()) {
    const std::size_t count = std::min(releases.size(), releases_each_chain);
    std::array<std::uint32_t, releases_each_chain> slots{};
    rma::Chain chain;
    for (std::size_t index = 0; index < count; ++index) {
      const auto& [home, weight] = releases[index];
      const WindowId window = WindowId::at_home(home);
      chain.fetch_add(window[Field::releases], 1, home.generation);
      chain.fetch_add(window[Field::weight], weight);
      slots[index] = home.slot;
    }
    chain.deliver({tag_of(Topic::release, context_.outlet().cascade_depth)},
                  std::array{rma::Bytes(std::as_bytes(std::span(slots).first(count)))});
    context_.outlet().post(releases.front().home.domain, chain, delivery());
    releases = releases.subspan(count);
  }
}

void Releases::owe(const Release& release) {
  const Outlet& outlet = context_.outlet();
  if (!outlet.has_port() || links_.hurried.load(std::memory_order_relaxed)) return post({&release, 1});
  OwedReleases& owed = links_.owed[&outlet.port() - context_.domain().uplink.ports.data()];
  std::unique_lock hold(owed.lock);
  if (owed.count == 0) links_.owing.fetch_add(1);
  owed.releases[owed.count++] = release;
  if (owed.count == owed.releases.size()) post_owed(owed, hold);
}

void Releases::post_all_owed() {
  for (OwedReleases& owed : links_.owed) {
    std::unique_lock hold(owed.lock);
    if (owed.count != 0) post_owed(owed, hold);
  }
}

void Releases::post_owed(OwedReleases& owed, std::unique_lock<SpinLock>& hold) {
  auto taken = owed.releases;
  std::span<Release> rest = std::span(taken).first(std::exchange(owed.count, 0));
  hold.unlock();
  while (!rest.empty()) {
    const auto has_first_home = [home = rest.front().home.domain](const Release& release) {
      return release.home.domain == home;
    };
    const std::size_t count = rest.size() - std::ranges::partition(rest, has_first_home).size();
    post(rest.first(count));
    rest = rest.subspan(count);
  }
  // Last, so that the domain does not seem idle meanwhile.
  links_.owing.fetch_sub(1);
}

}  // namespace troth::runtime
