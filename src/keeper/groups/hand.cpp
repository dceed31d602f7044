#include "keeper/groups/hand.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "keeper/groups/group_stores.hpp"
#include "keeper/machine/ask_coordinator.hpp"
#include "launch/groups.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::minutes idle_bundle_life{1};

// Each machine of a group fetches its share of the parts, which each of `holders` lists. The first is this
// machine. The coordinator knows where the parts of those that have left the crew lie now.
void fetch_group_parts(const Machine& machine, const std::string& life,
                       const std::vector<GroupCopy>& holders) {
  const GroupCopy& own = holders.front();
  std::optional<std::vector<GroupCopy>> sheltered;
  for (const std::uint32_t part : own.parts) {
    if (fetch_group_part(machine, own.store, own.order.token, holders, part).empty()) continue;
    if (!sheltered) {
      const Json answer = ask_coordinator(
          machine, "locate", {{"job", job_of(own.store)}, {"life", life}, {"checkpoint", own.checkpoint()}});
      sheltered =
          answer.is_null() ? std::vector<GroupCopy>() : answer.at("copies").get<std::vector<GroupCopy>>();
    }
    if (const std::string error = fetch_group_part(machine, own.store, own.order.token, *sheltered, part);
        !error.empty())
      log_line(
          fmt::format("group {} starts afresh, for lack of a part of its checkpoint: {}", own.store, error));
  }
}

}  // namespace

Hand::Hand(Machine& machine, Order job, Surroundings around)
    : machine_(machine),
      job_(std::move(job)),
      around_(std::move(around)),
      folder_(machine, job_.life, BundleFolder::Owner::hand),
      uplink_(machine, around_.address_of),
      root_(job_.working > 0 ? job_.machines.front() : ""),
      reporter_(machine.loop, [this] { send_report(false); }),
      lifetime_(machine.loop) {
  const auto then = lifetime_.bind([this](const std::vector<GroupOrder>& orders) {
    for (const GroupOrder& order : orders) orders_[order.id] = order;
    has_read_disk_ = true;
    reporter_.request();
  });
  machine.janitor.post([folder = folder_] { folder.create(); });
  machine.janitor.post([&machine, job = job_, then] {
    std::vector<GroupOrder> orders;
    run_logged([&] { orders = orders_on_disk(machine, job); });
    then(orders);
  });
}

Hand::~Hand() {
  machine_.janitor.post([folder = folder_] { folder.remove(); });
}

void Hand::remove_checkpoints(Machine& machine, const std::string& job) { remove_group_stores(machine, job); }

bool Hand::admit(const std::shared_ptr<Connection>& dispatcher, const Json& request) {
  if (!uplink_.admit(dispatcher, request)) return false;
  has_told_orders_ = false;
  reporter_.request();
  return true;
}

bool Hand::dismiss(const Dismissal& dismissal) {
  if (!uplink_.dismiss(dismissal)) return false;
  end_attempt();
  around_.on_share();
  return true;
}

void Hand::hear(const std::shared_ptr<Connection>& dispatcher, const Json& message) {
  if (!uplink_.hear(dispatcher, message)) return;
  report_ticks_ = message.at("report_ticks");
  const bool had_group = has_group();
  follow(message.at("orders"));
  if (had_group != has_group()) around_.on_share();
}

void Hand::follow_root(const std::string& machine) {
  if (const std::string before = std::exchange(root_, machine); before.empty() || before == machine) return;
  for (auto& [id, order] : orders_) order.is_fetched = order.is_given;
  around_.on_share();
}

bool Hand::has_group() const {
  return !running_.empty() || std::ranges::any_of(orders_, [](const auto& each) {
    return each.second.is_finished && !each.second.is_fetched;
  });
}

void Hand::follow(const std::vector<GroupOrder>& orders) {
  const auto own = std::ranges::find_if(orders, [this](const GroupOrder& order) {
    return !order.is_finished && std::ranges::count(order.machines, machine_.self.name) > 0;
  });
  if (own == orders.end() || own->token != share_.token) end_attempt();
  std::map<std::string, GroupOrder> before = std::exchange(orders_, {});
  for (const GroupOrder& order : orders) {
    orders_[order.id] = order;
    if (order.is_finished) continue;
    hold(order, before[order.id]);
    before.erase(order.id);
  }
  for (const auto& [id, order] : before) {
    if (order.is_finished) continue;
    machine_.janitor.post([&machine = machine_, store = store_of(id)] { machine.checkpoints.remove(store); });
  }
  if (own == orders.end()) return;
  running_.empty() ? prepare(*own) : pass_on_order();
}

void Hand::hold(const GroupOrder& order, const GroupOrder& before) {
  const bool is_new = order.token != before.token;
  if (!is_new && order.signal.committed == before.signal.committed &&
      order.signal.abandoned_epoch == before.signal.abandoned_epoch)
    return;
  machine_.janitor.post([&machine = machine_, store = store_of(order.id), life = job_.life, order, is_new] {
    const auto note = [&] {
      if (order.signal.committed.attempt != 0) note_group(machine, store, life, order);
    };
    // The note comes before the checkpoint that it used to name is deleted. But the store may be new, or the
    // disk full.
    bool is_noted = true;
    try {
      note();
    } catch (const std::system_error&) {
      is_noted = false;
    }
    is_new ? (void)machine.checkpoints.begin_attempt(store, order.token, order.signal.committed)
           : machine.checkpoints.collect(store, order.signal);
    if (!is_noted) note();
  });
}

void Hand::prepare(const GroupOrder& order) {
  running_ = order.id;
  share_ = {.token = order.token};
  if (!order.layout.is_null()) {
    share_.verdict = {Trouble::exited, "the group's nodes here have ended"};
    return reporter_.request();
  }
  const auto then =
      lifetime_.bind([this, token = order.token](const Names& bundles, const std::string& error) {
        if (token != share_.token || attempt_) return;
        if (error.empty()) return begin(bundles);
        share_.verdict = {Trouble::unfit, "cannot fetch a bundle: " + error};
        reporter_.request();
      });
  const Checkpoint& restore = order.signal.committed;
  std::set<std::uint32_t> parts;
  for (std::uint32_t part = 0; part < restore.parts; ++part) {
    if (order.machines[part * order.machines.size() / restore.parts] == machine_.self.name)
      parts.insert(part);
  }
  // It sends only what is lacking, so this machine comes first. Otherwise the one that may be slow comes
  // last.
  const GroupOrder brief{.token = order.token, .signal = order.signal};
  std::vector<GroupCopy> holders{{brief, machine_.self.address, store_of(order.id), parts}};
  for (auto holder = order.holders.rbegin(); holder != order.holders.rend(); ++holder) {
    if (*holder != machine_.self.name)
      holders.push_back({brief, around_.address_of(*holder), store_of(order.id), parts});
  }
  const auto fetch = [&machine = machine_, folder = folder_, bundles = order.bundles,
                      from = uplink_.dispatcher(), relay = uplink_.foreman(), life = job_.life, holders,
                      then] {
    Names paths;
    try {
      for (const Bundle& bundle : bundles)
        paths.insert(paths.end(),
                     {folder.obtain(bundle.tasks, from, relay), folder.obtain(bundle.values, from, relay)});
      fetch_group_parts(machine, life, holders);
      then(paths, std::string());
    } catch (const std::exception& error) {
      then(paths, std::string(error.what()));
    }
  };
  std::set<std::string> hashes;
  for (const Bundle& bundle : order.bundles) hashes.insert({bundle.tasks.hash, bundle.values.hash});
  for (const auto& [id, other] : orders_) hashes.insert(other.result.hash);
  // The janitor has begun the attempt in the store by then.
  machine_.janitor.post([folder = folder_, hashes, fetch] {
    folder.keep_only(hashes, fs::file_time_type::clock::now() - idle_bundle_life);
    in_background(fetch);
  });
}

void Hand::begin(const Names& bundles) {
  const GroupOrder& group = orders_.at(running_);
  Order latest = around_.latest();
  Order order{.submission = job_.submission,
              .life = job_.life,
              .submitted_at = job_.submitted_at,
              .attempt = group.signal.attempt,
              .token = group.token,
              .machines = group.machines,
              .boots = Names(group.machines.size()),
              .working = static_cast<std::uint32_t>(group.machines.size()),
              .holders = std::move(latest.holders),
              .whereabouts = std::move(latest.whereabouts),
              .restore = group.signal.committed,
              .job_width = static_cast<std::uint32_t>(around_.crew_size() / group.machines.size()),
              .moment = latest.moment,
              .bundles = bundles,
              .bytes_taken = around_.trunk_bytes(),
              .relay = uplink_.foreman()};
  order.submission.id = store_of(group.id);
  for (const Bundle& bundle : group.bundles)
    std::ranges::copy(bundle.libraries, std::back_inserter(order.trunk_libraries));
  const Action report = [this] { reporter_.request(); };
  const Action on_share = [this] {
    reporter_.request();
    if (attempt_->share().started && !attempt_->share().measured) around_.on_share();
  };
  attempt_ = std::make_unique<Attempt>(
      machine_, std::move(order),
      std::ranges::find(group.machines, machine_.self.name) - group.machines.begin(), around_.address_of,
      Attempt::Events{.on_share = on_share,
                      .on_checkpoint = report,
                      .on_groups = std::bind_front(&Hand::take_result, this)});
}

void Hand::pass_on_order() {
  const GroupOrder& order = orders_.at(running_);
  // The layout may answer the report of an earlier Hand.
  if (!attempt_ || !attempt_->share().prepared || order.layout.is_null()) return;
  attempt_->follow_layout(order.layout);
  const Names& machines = order.machines;
  // A lone machine need not be told that its group has a result.
  Signal signal = order.signal;
  signal.finishing |= machines.size() == 1 && !share_.result.hash.empty();
  attempt_->follow(signal);
  // The layout has given several machines each other.
  if (machines.size() > 1 && order.partners.empty() && !partners_) return;
  if (std::exchange(partners_, order.partners) == order.partners) return;
  const Names& takers = order.partners.empty() ? machines : order.partners;
  const auto position =
      static_cast<std::size_t>(std::ranges::find(machines, machine_.self.name) - machines.begin());
  const std::string& taker = takers[(position + 1) % takers.size()];
  attempt_->use_partners(taker == machine_.self.name ? Names() : Names{around_.address_of(taker)});
}

void Hand::take_result(const Json& message, const fs::path& folder) {
  const auto conclude = [this, token = share_.token, tasks = message.at("tasks")](const Blob& result,
                                                                                  const std::string& error) {
    if (token != share_.token) return;
    share_.result = result;
    share_.figures = {{"tasks", tasks}};
    if (!error.empty()) share_.verdict = {Trouble::unfit, "cannot keep a group's result: " + error};
    pass_on_order();
    reporter_.request();
  };
  lifetime_.offload(
      [bundles = folder_, file = folder / launch::group_result_file] { return bundles.take(file); },
      [conclude](const Blob& result) { conclude(result, ""); },
      [conclude](const std::string& error) { conclude({}, error); });
}

void Hand::end_attempt() {
  if (attempt_) around_.on_share();
  if (!share_.token.empty()) reporter_.request();
  attempt_.reset();
  partners_.reset();
  running_.clear();
  share_ = {};
}

void Hand::tick() {
  if (++ticks_ % report_ticks_ == 0) send_report(true);
  uplink_.tick();
  if (!attempt_) return;
  attempt_->tick();
  // Its budget was what the trunk had left when it began.
  const std::uint64_t trunk = around_.trunk_bytes();
  const std::uint64_t budget = machine_.self.memory_bytes;
  if (trunk > budget / 8 && trunk + attempt_->tally().memory_bytes > budget)
    share_.verdict = {Trouble::unfit, "the rest of the job needs this machine's memory"};
}

void Hand::send_report(bool is_routine) {
  if (!has_read_disk_) return;
  HandReport report{.workers = std::min(machine_.self.cores, machine_.self.nodes * machine_.self.workers),
                    .failure_domain = machine_.self.failure_domain,
                    .share = share_};
  if (attempt_) {
    report.share = attempt_->share();
    report.share.result = share_.result;
    report.share.figures = share_.figures;
    if (share_.verdict.trouble != Trouble::none) report.share.verdict = share_.verdict;
    report.tally = attempt_->tally();
  }
  const bool is_first = !std::exchange(has_told_orders_, true);
  if (is_first) {
    for (const auto& [id, order] : orders_) report.orders.push_back(order);
  }
  uplink_.send(report, is_first, is_routine);
}

}  // namespace troth::keeper
