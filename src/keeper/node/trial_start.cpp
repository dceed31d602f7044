#include "keeper/node/trial_start.hpp"

#include <thread>

#include "keeper/rules/packed_layout.hpp"

namespace troth::keeper {

namespace {

// It has an id of its own, so that it touches neither the job's checkpoint nor its logs.
Order trial_order(const Machine& machine, Order job) {
  job.token = security::random_hex(8);
  job.submission.id = "trial-" + job.token;
  job.submission.checkpoints = job.submission.trace = job.is_trunk = false;
  job.submission.sources.clear();  // only tasks read them, and their jobs may not be done
  job.attempt = 1;
  job.restore = job.young = job.pending = {};
  job.machines = {"", machine.self.name};
  job.boots = {"", machine.self.boot};
  job.working = 2;
  return job;
}

Json trial_layout(const Endpoint& first, const Share& share) {
  Layout layout{
      .attempt = 1, .key = security::random_hex(32), .domains = share.domains, .partners = {{1}, {0}}};
  layout.domains.insert(layout.domains.begin(), {first.text(), "", 1, 1});
  return pack_layout(layout);
}

}  // namespace

Share try_start(Machine& machine, Order job, const Attempt::Addresses& address_of, Duration patience) {
  const Order order = trial_order(machine, std::move(job));
  const Listener deaf = listen_on(machine.listen_host, {});
  std::optional<Attempt> attempt;
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    machine.loop.ask([&] { attempt.reset(); });
    machine.janitor.post([&machine, id = order.submission.id] {
      machine.checkpoints.remove(id);
      discard(machine.logs_of(id));
    });
  });
  const auto look = [&] {
    if (!attempt)
      attempt.emplace(machine, order, 1, address_of,
                      Attempt::Events{.on_share = [] {}, .on_checkpoint = [] {}});
    if (attempt->share().prepared)
      attempt->follow_layout(trial_layout({machine.advertised_host, deaf.port}, attempt->share()));
    return attempt->share();
  };
  for (const Instant deadline = now() + patience;;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    Share share = machine.loop.ask(look);
    if (share.started || share.verdict.trouble != Trouble::none || now() > deadline) return share;
  }
}

}  // namespace troth::keeper
