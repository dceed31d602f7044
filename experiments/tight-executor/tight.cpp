// Runs the H-LU's graph, known in full, on plain threads that drive the sockets themselves. See README.md.
#include <openssl/evp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <queue>

#include "mesh.hpp"

// The chain of latest inputs that led to a value. Times are seconds, and `at` is on machine 0's clock.
struct Path {
  double at = 0;
  float running = 0, queued = 0, unsent = 0;
  float flying[2] = {}, flights[2] = {};  // within the first tier, and with an end in the second
  float stalled = 0;                      // in flights of over 10 ms
};

struct Tally {
  Path pivot, end;
  double bytes = 0, writes = 0, resent = 0, busy = 0, stolen = 0, segments = 0;
  double eighth_at = 1e18;  // when an eighth of the rows had been factored
  std::array<int, 400> flights{};  // all of those within the first tier, in steps of 0.25 ms
};

class Run {
 public:
  Run(const Graph& graph, Mesh& mesh, const Settings& set, int number, char* memory)
      : graph(graph), mesh(mesh), set(set), number(number), plan(graph, set, mesh.machines), fresh(memory), peers(mesh.machines) {
    mesh.exchange('.');
    vector<int> order = mesh.ranking();
    if (!set("rank", 1)) std::ranges::sort(order);
    for (int rank = 0; rank < mesh.machines; ++rank) peers[order[rank]].tier = rank >= plan.soon;
    for (int task = 0; task < graph.size(); ++task) {
      plan.place[task] = order[plan.place[task]], plan.twin[task] = order[plan.twin[task]];
      if (!is_here(task)) continue;
      ++left, missing[task] = graph.inputs_of(task).size();
      for (const uint32_t value : graph.inputs_of(task)) ++holds[value];
      if (missing[task] == 0) ready.push({plan.priority[task], task}), ++queued;
    }
    epoll_event wanted{EPOLLIN, {}};
    epoll_ctl(beds, EPOLL_CTL_ADD, alarm, &wanted), epoll_ctl(events, EPOLL_CTL_ADD, mesh.datagrams, &wanted);
    const std::string congestion = set.text("congestion", "reno");
    for (const Mesh::Peer& peer : mesh.peers)
      for (Lane* const lane : peer.lanes) {
        if (lane == nullptr) continue;
        setsockopt(lane->fd, IPPROTO_TCP, TCP_CONGESTION, congestion.data(), congestion.size());
        wanted = {EPOLLIN | (lane->blocked ? EPOLLOUT : 0U), {lane}}, epoll_ctl(events, EPOLL_CTL_ADD, lane->fd, &wanted);
      }
    mesh.exchange('.');
    lead = mesh.clock_lead();
  }
  ~Run() { close(events), close(beds), close(alarm); }

  void run(const char* name) {
    mesh.exchange('.');
    const Tally before = counters();
    const double start = now();
    {
      vector<std::jthread> threads;
      for (Worker& worker : workers) threads.emplace_back([&] { work(worker); });
      // A core that never halts need not wait for its host when a packet comes.
      for (int core = 0; core < 8 && peers[mesh.self].tier < set("awake", 0); ++core)
        threads.emplace_back([&, core] {
          const uint64_t mask = 1 << core;
          const sched_param none{};
          syscall(SYS_sched_setaffinity, 0, sizeof mask, &mask), sched_setscheduler(0, SCHED_IDLE, &none);
          for (volatile uint64_t state = 0; !stop;) state = hlu::run_steps(state, 1000);
        });
      while (left) usleep(2000);
      mesh.exchange('.');
      stop = true;
    }
    const double seconds = now() - start;
    const Tally after = counters();
    tally.busy = (after.busy - before.busy) / seconds, tally.stolen = (after.stolen - before.stolen) / seconds;
    tally.resent = after.resent - before.resent + resent, tally.segments = after.segments - before.segments;
    for (const Worker& worker : workers) tally.bytes += worker.bytes, tally.writes += worker.writes;
    const vector<Tally> all = mesh.exchange(tally);
    if (mesh.self == 0) report(name, start, seconds, all);
  }

 private:
  using Queue = std::priority_queue<std::pair<int, int>, vector<std::pair<int, int>>, std::greater<>>;
  struct Head { int run, value, bytes, from; Path path; };
  struct Datagram { int run, from; uint32_t number, acks; uint32_t acked[60]; };
  struct Unacked { double sent; vector<char> bytes; };
  struct Peer {
    Spin lock;
    Queue values;
    std::atomic<int> waiting{0};
    std::atomic<double> due{1e18}, ack_due{1e18};
    int tier = 0;
    uint32_t numbered = 0;
    vector<uint32_t> to_ack;
    std::map<uint32_t, Unacked> unacked;
  };
  struct Worker {
    std::array<vector<char*>, 64> spare;
    vector<char> scratch = vector<char>(1 << 17);
    EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
    double bytes = 0, writes = 0;
  };

  const Graph& graph;
  Mesh& mesh;
  const Settings& set;
  const int number;
  Plan plan;
  std::atomic<char*> fresh;
  std::deque<Peer> peers;
  const int lanes = set("lanes", 8), hot = set("hot", 3), shrink = set("shrink", 1), urgent = set("urgent", 1024);
  const bool naps = set("naps", 0), seals = set("cipher", 0), udp = set("udp", 0);
  const double byte_time = 1e-6 / set("flow", 50), pace = set("pace", 0.5) * 1e-3, patience = set("patience", 0) * 1e-3;
  const double link_byte_time = 1e-6 / set("link", 1e9);
  const int events = epoll_create1(0), beds = epoll_create1(0), alarm = eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE);
  std::deque<Worker> workers{size_t(set("workers", 7))};
  vector<std::atomic<char*>> blocks = vector<std::atomic<char*>>(graph.values.size());  // a Path, and then the words
  vector<std::atomic<int>> holds = vector<std::atomic<int>>(graph.values.size()), missing = vector<std::atomic<int>>(graph.size());
  std::array<vector<char*>, 64> pool;
  Spin ready_lock, pool_lock;
  Queue ready;
  Tally tally;
  double lead = 0;
  std::atomic<bool> stop{false};
  std::atomic<int> frontier{0}, resent{0};
  alignas(64) std::atomic<int> queued{0};
  alignas(64) std::atomic<int> left{0};
  alignas(64) std::atomic<int> spinning{0}, sleeping{0}, alarms{0};
  alignas(64) std::atomic<double> polled{0}, link_clear{0}, next_resend{0};

  bool is_here(int task) const { return plan.place[task] == mesh.self || plan.twin[task] == mesh.self; }
  int words_of(int value) const { return std::max<int>(1, graph.values[value].words() / shrink); }
  int size_class(int value) const { return (sizeof(Path) + 8 * words_of(value) + 2047) / 2048; }
  static Path& path_in(char* block) { return *reinterpret_cast<Path*>(block); }
  static uint64_t* words_in(char* block) { return reinterpret_cast<uint64_t*>(block + sizeof(Path)); }

  char* allocate(Worker& worker, int value) {
    const int size = size_class(value);
    auto& spare = worker.spare.at(size);
    if (spare.empty() && pool_lock.try_lock()) {
      for (int taken = 0; taken < 8 && !pool[size].empty(); ++taken) spare.push_back(pool[size].back()), pool[size].pop_back();
      pool_lock.unlock();
    }
    if (spare.empty()) return fresh.fetch_add(size * 2048);
    char* const block = spare.back();
    return spare.pop_back(), block;
  }
  void release(Worker& worker, int value) {
    if (--holds[value]) return;
    auto& spare = worker.spare[size_class(value)];
    spare.push_back(blocks[value]);
    if (spare.size() < 32 || !pool_lock.try_lock()) return;
    while (spare.size() > 16) pool[size_class(value)].push_back(spare.back()), spare.pop_back();
    pool_lock.unlock();
  }
  // Returns false if another copy came first.
  bool keep(Worker& worker, int value, char* block) {
    if (char* none = nullptr; !blocks[value].compare_exchange_strong(none, block)) return worker.spare[size_class(value)].push_back(block), false;
    if (const int after = graph.after[graph.values[value].task]; after > frontier) frontier = after;
    if (frontier >= graph.header.tree.unknowns / 8 && tally.eighth_at == 1e18) tally.eighth_at = now() + lead;
    return true;
  }
  void have(int value) {
    for (const uint32_t task : graph.readers_of(value)) {
      if (!is_here(task) || --missing[task]) continue;
      const std::lock_guard hold(ready_lock);
      ready.push({plan.priority[task], task}), ++queued;
    }
  }
  // The caller will take one task itself.
  void wake_others() {
    const uint64_t wanted = std::clamp(queued - 1 - spinning - alarms, 0, std::max(0, sleeping - alarms));
    if (wanted) alarms += wanted, (void)!write(alarm, &wanted, 8);
  }
  int take() {
    if (queued.load(std::memory_order_relaxed) == 0) return -1;
    const std::lock_guard hold(ready_lock);
    if (ready.empty()) return -1;
    const int task = ready.top().second;
    return ready.pop(), --queued, task;
  }

  // It checks every word of its inputs, and takes the real kernel's steps.
  void kernel(int task) {
    uint64_t state = task;
    int64_t steps = graph.tasks[task].steps;
    if (naps) return void(usleep(std::max(1.0, steps * 1.3e-3 - 25)));
    for (const uint64_t value : graph.inputs_of(task)) {
      const uint64_t count = words_of(value);
      if (hlu::read_words({words_in(blocks[value]), count}, state) != hlu::Progression{value, 1}.checksum(count)) die("a value is wrong");
      steps -= count / hlu::kWordsPerLine * hlu::kStepsPerLine;
    }
    [[maybe_unused]] volatile uint64_t kept = hlu::run_steps(state, std::max<int64_t>(steps, 0));
  }

  void execute(Worker& worker, int task) {
    const double began = now() + lead;
    Path path;
    for (const uint32_t value : graph.inputs_of(task)) if (path_in(blocks[value]).at > path.at) path = path_in(blocks[value]);
    const bool is_needless = std::ranges::all_of(graph.outputs_of(task), [&](int value) { return blocks[value] != nullptr; });
    if (!is_needless) kernel(task);
    if (path.at != 0) path.queued += began - path.at;
    path.at = now() + lead, path.running += path.at - began;
    if (task == graph.last_pivot) tally.pivot = path;
    if (task == graph.size() - 1) tally.end = path;
    uint64_t dirty = 0;
    for (const uint32_t value : graph.outputs_of(task)) {
      if (is_needless) break;
      char* const block = allocate(worker, value);
      path_in(block) = path, hlu::Progression{value, 1}.write({words_in(block), size_t(words_of(value))});
      if (!keep(worker, value, block)) continue;
      int priority[64], need[64];
      uint64_t targets = 0;
      for (const uint32_t reader : graph.readers_of(value))
        for (const int to : {plan.place[reader], plan.twin[reader]}) {
          if (to == mesh.self) continue;
          const bool again = targets >> to & 1;
          priority[to] = std::min(plan.priority[reader], again ? priority[to] : INT32_MAX);
          need[to] = std::min(graph.need[reader], again ? need[to] : INT32_MAX), targets |= 1ULL << to;
        }
      holds[value] += std::popcount(targets) + 1;
      have(value);
      for (dirty |= targets; targets; targets &= targets - 1) {
        const int to = std::countr_zero(targets), rows = need[to] - frontier;
        const double wait = rows < urgent ? -1e9 : patience * std::min(rows / 4096.0, 1.0);
        const std::lock_guard hold(peers[to].lock);
        peers[to].values.push({priority[to], value}), peers[to].waiting += 8 * words_of(value);
        peers[to].due = std::min<double>(peers[to].due, began - lead + wait);
      }
      release(worker, value);
    }
    wake_others();
    vector<std::pair<int, int>> order;
    for (; dirty; dirty &= dirty - 1) {
      Peer& peer = peers[std::countr_zero(dirty)];
      if (const std::lock_guard hold(peer.lock); !peer.values.empty()) order.push_back({peer.values.top().first, std::countr_zero(dirty)});
    }
    std::ranges::sort(order);
    for (const auto& [priority, to] : order) offer(worker, to);
    for (const uint32_t value : graph.inputs_of(task)) release(worker, value);
    --left;
  }

  // With `cipher`, bytes pass through AES-GCM for its cost alone, and travel in the clear.
  void copy(Worker& worker, void* to, const void* from, int bytes) {
    static const unsigned char key[16] = {};
    if (int made = 0; seals) {
      EVP_EncryptInit_ex(worker.cipher, nullptr, nullptr, nullptr, key);
      EVP_EncryptUpdate(worker.cipher, (unsigned char*)to, &made, (const unsigned char*)from, bytes);
    }
    memcpy(to, from, bytes);
  }
  void append(Worker& worker, vector<char>& out, int value) {
    Head head{number, value, 8 * words_of(value), mesh.self, path_in(blocks[value])};
    const double at = now() + lead;
    head.path.unsent += at - head.path.at, head.path.at = at;
    out.insert(out.end(), (const char*)&head, (const char*)(&head + 1)), out.resize(out.size() + head.bytes);
    copy(worker, &out[out.size() - head.bytes], words_in(blocks[value]), head.bytes);
    worker.bytes += head.bytes, release(worker, value);
  }

  // A packet's worth at a time, in order of priority. With `link`, what is not urgent waits while the machine's link is taken to be busy.
  void offer(Worker& worker, int to) {
    constexpr int packet = 58000;
    for (Peer& peer = peers[to]; peer.waiting;) {
      const double at = now();
      if (peer.due > at && peer.waiting < packet) return;
      if (peer.due > 0 && link_clear > at + 2e-4) return;
      const auto usable = std::span(mesh.peers[to].lanes).first(lanes);
      Lane& lane = **std::ranges::min_element(usable, {}, [](Lane* each) { return each->blocked ? 1e18 : each->busy_until; });
      if (!udp && (lane.blocked || lane.busy_until - at > pace)) return;
      vector<int> values;
      int bytes = 0;
      {
        const std::lock_guard hold(peer.lock);
        if (udp && peer.unacked.size() >= 128) return;
        for (; !peer.values.empty(); peer.values.pop()) {
          const int value = peer.values.top().second, more = sizeof(Head) + 8 * words_of(value);
          if (bytes != 0 && bytes + more > packet) break;
          values.push_back(value), bytes += more, peer.waiting -= 8 * words_of(value);
        }
        if (peer.values.empty()) peer.due = 1e18;
      }
      if (values.empty()) return;
      link_clear = std::max<double>(link_clear, at) + (bytes + 8000) * link_byte_time;
      if (udp) {
        vector<char> out(sizeof(Datagram));
        for (const int value : values) append(worker, out, value);
        post(worker, to, std::move(out));
        continue;
      }
      {
        const std::lock_guard hold(lane.lock);
        for (const int value : values) append(worker, lane.next, value);
        lane.busy_until = std::max(lane.busy_until, at) + bytes * byte_time, lane.filled = true;
      }
      flush(worker, lane);
    }
  }

  void post(Worker& worker, int to, vector<char> out) {
    Peer& peer = peers[to];
    Datagram head{number, mesh.self};
    {
      const std::lock_guard hold(peer.lock);
      for (; head.acks < std::size(head.acked) && !peer.to_ack.empty(); peer.to_ack.pop_back()) head.acked[head.acks++] = peer.to_ack.back();
      if (peer.to_ack.empty()) peer.ack_due = 1e18;
      if (out.size() > sizeof head) peer.unacked[head.number = ++peer.numbered] = {now(), out};
    }
    memcpy(out.data(), &head, sizeof head), ++worker.writes;
    sendto(mesh.datagrams, out.data(), out.size(), 0, &mesh.peers[to].address, sizeof(sockaddr_in));
  }
  void resend(Worker& worker, int to) {
    vector<vector<char>> late;
    {
      const std::lock_guard hold(peers[to].lock);
      for (auto& unacked = peers[to].unacked; !unacked.empty() && unacked.begin()->second.sent < now() - 0.1; unacked.erase(unacked.begin()))
        late.push_back(std::move(unacked.begin()->second.bytes));
    }
    for (auto& out : late) ++resent, post(worker, to, std::move(out));
  }
  void receive(Worker& worker) {
    Datagram head;
    for (ssize_t got, count = 0; ++count <= 4 && (got = recv(mesh.datagrams, worker.scratch.data(), 1 << 16, 0)) >= ssize_t(sizeof head);) {
      if (memcpy(&head, worker.scratch.data(), sizeof head); head.run != number) continue;
      land(worker, std::span(worker.scratch).first(got).subspan(sizeof head));
      Peer& peer = peers[head.from];
      const std::lock_guard hold(peer.lock);
      for (const uint32_t acked : std::span(head.acked, head.acks)) peer.unacked.erase(acked);
      if (head.number) peer.to_ack.push_back(head.number), peer.ack_due = peer.to_ack.size() >= 32 ? 0 : std::min<double>(peer.ack_due, now() + 0.03);
    }
  }

  void flush(Worker& worker, Lane& lane, bool writable = false) {
    while ((writable || (lane.filled && !lane.blocked)) && lane.writing.try_lock()) {
      for (bool more = true; more;) {
        if (lane.out.empty()) {
          const std::lock_guard hold(lane.lock);
          lane.out.swap(lane.next), lane.filled = false;
          if (lane.out.empty()) break;
        }
        const ssize_t wrote = send(lane.fd, lane.out.data() + lane.sent, lane.out.size() - lane.sent, MSG_DONTWAIT);
        if (++worker.writes; wrote < 0 && errno != EAGAIN) die("send");
        more = (lane.sent += std::max<ssize_t>(wrote, 0)) == lane.out.size();
        if (more) lane.out.clear(), lane.sent = 0;
      }
      if (const bool blocked = !lane.out.empty(); blocked != lane.blocked) {
        epoll_event wanted{EPOLLIN | (blocked ? EPOLLOUT : 0U), {&lane}};
        epoll_ctl(events, EPOLL_CTL_MOD, lane.fd, &wanted), lane.blocked = blocked;
      }
      lane.writing.unlock(), writable = false;
    }
  }

  // Returns how many of the bytes were whole values.
  size_t land(Worker& worker, std::span<const char> bytes) {
    size_t used = 0;
    for (Head head; bytes.size() - used >= sizeof head; used += sizeof head + head.bytes) {
      if (memcpy(&head, &bytes[used], sizeof head); bytes.size() - used < sizeof head + head.bytes) break;
      if (head.run != number || blocks[head.value] != nullptr) continue;
      char* const block = allocate(worker, head.value);
      copy(worker, words_in(block), &bytes[used + sizeof head], head.bytes);
      Path& path = path_in(block) = head.path;
      const double flew = now() + lead - path.at;
      const int tier = peers[head.from].tier | peers[mesh.self].tier;
      path.at += flew, path.flying[tier] += flew, ++path.flights[tier], path.stalled += flew > 0.01 ? flew : 0;
      if (tier == 0) ++std::atomic_ref(tally.flights[std::clamp<int>(flew * 4e3, 0, 399)]);
      if (keep(worker, head.value, block)) have(head.value);
    }
    return used;
  }
  void drain(Worker& worker, Lane& lane) {
    if (!lane.reading.try_lock()) return;
    lane.got += std::max<ssize_t>(recv(lane.fd, lane.in.data() + lane.got, lane.in.size() - lane.got, MSG_DONTWAIT), 0);
    const size_t used = land(worker, std::span(lane.in).first(lane.got));
    memmove(lane.in.data(), lane.in.data() + used, lane.got -= used);
    lane.reading.unlock();
  }

  void poll(Worker& worker) {
    epoll_event found[16];
    const double at = polled = now();
    const int count = epoll_wait(events, found, 16, 0);
    for (const epoll_event& event : std::span(found, std::max(count, 0))) {
      Lane* const lane = static_cast<Lane*>(event.data.ptr);
      if (event.events & EPOLLIN) lane ? drain(worker, *lane) : receive(worker);
      if (event.events & EPOLLOUT) flush(worker, *lane, true);
    }
    if (count > 0) wake_others();
    const bool resends = udp && at > next_resend && next_resend.exchange(at + 0.02) < at;
    static thread_local unsigned first = 0;
    for (int each = 0, from = ++first % mesh.machines; each < mesh.machines; ++each) {
      const int to = (from + each) % mesh.machines;
      if (to == mesh.self) continue;
      offer(worker, to);
      if (resends) resend(worker, to);
      if (peers[to].ack_due < at) post(worker, to, vector<char>(sizeof(Datagram)));
      for (Lane* const lane : std::span(mesh.peers[to].lanes)) flush(worker, *lane);
    }
  }

  // `cores` keeps the workers off the others. `class` is a scheduling policy, and `slice_ms` its time slice.
  void settle() const {
    prctl(PR_SET_TIMERSLACK, 1000);
    if (const int cores = set("cores", 0)) {
      const uint64_t mask = ((1ULL << cores) - 1) << int(set("first_core", 0));
      syscall(SYS_sched_setaffinity, 0, sizeof mask, &mask);
    }
    struct { uint32_t size = 48, policy; uint64_t flags = 0; int32_t nice = 0; uint32_t priority = 0; uint64_t runtime, deadline = 0, period = 0; }
        attributes{.policy = uint32_t(set("class", 0)), .runtime = uint64_t(set("slice_ms", 0) * 1e6)};
    if ((attributes.policy || attributes.runtime) && syscall(SYS_sched_setattr, 0, &attributes, 0)) die("class");
  }

  void work(Worker& worker) {
    settle();
    const unsigned char key[16] = {};
    EVP_EncryptInit_ex(worker.cipher, EVP_aes_128_gcm(), nullptr, key, key);
    while (!stop) {
      if (now() - polled > 40e-6) poll(worker);
      if (const int task = take(); task >= 0) { execute(worker, task); continue; }
      ++spinning;
      for (const double since = now(); queued == 0 && !stop;) {
        const double at = now();
        if (at - polled > 3e-6) --spinning, poll(worker), ++spinning;
        sched_yield();
        if (at - since < (hot ? 50e-6 : 20e-6) || spinning <= hot) continue;
        if (--spinning < hot) { ++spinning; continue; }
        sleep(spinning == 0), ++spinning;
        break;
      }
      --spinning;
    }
    const uint64_t all = 64;
    (void)!write(alarm, &all, 8);
  }

  // The last to fall asleep watches the sockets too.
  void sleep(bool watches) {
    ++sleeping;
    if (queued == 0) {
      pollfd fds[2] = {{alarm, POLLIN, 0}, {events, POLLIN, 0}};
      const bool has_unsent = std::ranges::any_of(peers, [](const Peer& peer) { return peer.waiting != 0; });
      const timespec limit{0, has_unsent ? 200'000 : 10'000'000};
      epoll_event found;
      watches ? ppoll(fds, 2, &limit, nullptr) : epoll_wait(beds, &found, 1, 20);
    }
    if (uint64_t one; read(alarm, &one, 8) == 8) --alarms;
    --sleeping;
  }

  // The whole machine's, from /proc.
  static Tally counters() {
    std::string word;
    double ticks[8], tcp[12];
    std::ifstream stat("/proc/stat"), snmp("/proc/net/snmp");
    for (stat >> word; double& each : ticks) stat >> each;
    for (int seen = 0; seen < 2 && snmp >> word;) seen += word == "Tcp:";
    for (double& each : tcp) snmp >> each;
    return {.resent = tcp[11], .busy = (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) / 100, .stolen = ticks[7] / 100, .segments = tcp[10]};
  }

  // The chain's parts are in ms a pivot.
  void report(const char* name, double start, double seconds, const vector<Tally>& all) const {
    const Path& chain = all[plan.place[graph.last_pivot]].pivot;
    const double each = 64e3 / graph.header.tree.unknowns;
    Tally sum, tiers[2];
    for (int machine = 0; machine < mesh.machines; ++machine) {
      const int tier = peers[machine].tier, size = tier ? mesh.machines - plan.soon : plan.soon;
      sum.bytes += all[machine].bytes, sum.writes += all[machine].writes, sum.resent += all[machine].resent, sum.segments += all[machine].segments;
      sum.eighth_at = std::min(sum.eighth_at, all[machine].eighth_at);
      std::ranges::transform(sum.flights, all[machine].flights, sum.flights.begin(), std::plus());
      tiers[tier].busy += all[machine].busy / size, tiers[tier].stolen += all[machine].stolen / size;
    }
    std::partial_sum(sum.flights.begin(), sum.flights.end(), sum.flights.begin());
    const auto flight = [&](double share) { return 0.25 * (std::ranges::lower_bound(sum.flights, share * sum.flights.back()) - sum.flights.begin() + 0.5); };
    printf("%-34s %5.2f s pace %.2f = run %.2f queue %.2f unsent %.2f fly %.2f/%.2f + %.2f/%.2f stall %.2f; back %.2f; %.1f GB %.0fk writes %.0fk segs %.0f resent; "
           "cores %.1f %.1f stolen %.2f %.2f; first %.2f; flights %.1f %.1f %.1f %.1f\n", name, seconds, (chain.at - start) * each, chain.running * each, chain.queued * each, chain.unsent * each,
           chain.flying[0] * each, chain.flights[0] * each / 1e3, chain.flying[1] * each, chain.flights[1] * each / 1e3, chain.stalled * each,
           start + seconds - chain.at, sum.bytes / 1e9, sum.writes / 1e3, sum.segments / 1e3, sum.resent, tiers[0].busy, tiers[1].busy, tiers[0].stolen, tiers[1].stolen,
           (sum.eighth_at - start) * each * 8, flight(0.1), flight(0.5), flight(0.9), flight(0.99));
    fflush(stdout);
  }
};

int main(int argc, char** argv) {
  if (argc < 3) return fputs("usage: tight SETTINGS_OF_ALL_RUNS SETTINGS_OF_ONE_RUN...\n", stderr), 2;
  signal(SIGPIPE, SIG_IGN);
  const Settings common(argv[1]);
  const Graph graph(common.text("graph", "graph"));
  constexpr size_t most_bytes = size_t{24} << 30;
  char* const memory = static_cast<char*>(mmap(nullptr, most_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  madvise(memory, most_bytes, MADV_HUGEPAGE), memset(memory, 1, size_t(common("touched_mb", 1000)) << 20);
  Mesh mesh(common);
  for (int number = 2; number < argc; ++number)
    Run(graph, mesh, Settings(std::string(argv[1]) + "," + argv[number]), number, memory).run(argv[number]);
}
