// The pieces of an agent that its higher-level protocols share.
#pragma once

#include "runtime/budget/credit.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/promise/exchange.hpp"
#include "runtime/task/balancer.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

struct Parts {
  Parts(Domain& own, Host& around, const MakeTransport& make_transport, Messenger::Listener& listener,
        std::uint64_t seed)
      : domain(own),
        host(around),
        context(own, own.scheduler.workers()),
        messenger(context, make_transport, listener),
        directory(context, messenger, seed),
        pacing(own.scheduler, messenger),
        exchange(context, messenger, directory, pacing, transit),
        balancer(context, messenger, directory, pacing, transit),
        credit(own.budget, messenger),
        waves(own, messenger) {}

  Domain& domain;
  Host& host;
  Worker context;  // the agent's own; it replays coroutines, and runs no task
  Messenger messenger;
  Directory directory;
  Pacing pacing;
  Transit transit;
  Exchange exchange;
  Balancer balancer;
  Credit credit;
  Waves waves;
  std::uint64_t outbox_rounds = 0;  // how often the agent has emptied the outbox
};

}  // namespace troth::runtime
