// The pieces of an agent that its higher-level protocols share.
#pragma once

#include "runtime/agent/balancer.hpp"
#include "runtime/agent/credit.hpp"
#include "runtime/agent/exchange.hpp"
#include "runtime/agent/host.hpp"
#include "runtime/agent/waves.hpp"
#include "runtime/core/worker.hpp"

namespace troth::runtime {

struct Parts {
  Parts(Domain& own, Host& around, const MakeTransport& make_transport, Messenger::Listener& listener,
        std::uint64_t seed)
      : domain(own),
        host(around),
        hand(own, own.scheduler.workers()),
        messenger(hand, make_transport, listener),
        directory(hand, messenger, seed),
        pacing(own.scheduler, messenger),
        exchange(hand, messenger, directory, pacing, transit),
        balancer(hand, messenger, directory, pacing, transit),
        credit(own.budget, messenger),
        waves(own, messenger) {}

  Domain& domain;
  Host& host;
  Worker hand;  // the agent's own; it replays coroutines, and runs no task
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
