// The pieces of an agent that its higher-level protocols share.
#pragma once

#include "runtime/budget/credit.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/promise/claims.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/exchange.hpp"
#include "runtime/task/balancer.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

struct Parts {
  Parts(Domain& own, Host& around, const MakeTransport& make_transport)
      : domain(own),
        host(around),
        context(own, own.scheduler.workers()),
        messenger(context, make_transport),
        claims(context, messenger),
        exchange(own),
        balancer(context, messenger),
        credit(own, messenger),
        waves(own, messenger) {}

  Domain& domain;
  Host& host;
  Worker context;  // the agent's own; it replays coroutines, and runs no task
  Messenger messenger;
  Claims claims;
  Exchange exchange;
  Balancer balancer;
  Credit credit;
  Waves waves;
};

}  // namespace troth::runtime
