// The sockets between all machines, which last for every run, and what the machines tell each other between runs.
#pragma once

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <atomic>
#include <chrono>
#include <deque>
#include <mutex>
#include <thread>

#include "plan.hpp"

inline double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
[[noreturn]] inline void die(const char* why) { perror(why), _exit(1); }

struct alignas(64) Spin {
  bool try_lock() { return !held.load(std::memory_order_relaxed) && !held.exchange(true); }
  void lock() { for (int tries = 0; !try_lock();) ++tries % 256 ? __builtin_ia32_pause() : void(sched_yield()); }
  void unlock() { held.store(false); }
  std::atomic<bool> held{false};
};

struct Lane {
  int fd;
  Spin writing, reading, lock;
  vector<char> next, out, in = vector<char>(512 << 10);
  size_t sent = 0, got = 0;
  std::atomic<bool> blocked{false}, filled{false};
  double busy_until = 0;
};

struct Mesh {
  static constexpr int lanes = 8;

  // Machine m is the host PREFIXm, or with no prefix this host. It listens on port + m.
  explicit Mesh(const Settings& set) : machines(set("machines", 32)), self(set("self", 0)), peers(machines) {
    const int port = set("port", 6100), listener = socket(AF_INET, SOCK_STREAM, 0), on = 1, unsent = 64 << 10, room = 32 << 20;
    const std::string prefix = set.text("prefix", "");
    const sockaddr_in at{AF_INET, htons(port + self), {htonl(prefix.empty() ? INADDR_LOOPBACK : INADDR_ANY)}, {}};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, 4);
    if (bind(listener, (const sockaddr*)&at, sizeof at) || listen(listener, 4096) || bind(datagrams, (const sockaddr*)&at, sizeof at)) die("listen");
    for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) setsockopt(datagrams, SOL_SOCKET, option, &room, 4);
    const auto keep = [&](int machine, int which, int fd) {
      setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, 4), setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent, 4);
      if (which == lanes) peers[machine].control = fd;
      else peers[machine].lanes[which] = new Lane{fd};
    };
    vector<std::jthread> diallers;
    for (int machine = 0; machine < machines; ++machine) {
      addrinfo want{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *found;
      const std::string host = prefix.empty() ? "127.0.0.1" : prefix + std::to_string(machine);
      if (getaddrinfo(host.c_str(), std::to_string(port + machine).c_str(), &want, &found)) die("name");
      peers[machine].address = *found->ai_addr;
      if (machine < self) diallers.emplace_back([&, machine] {
        for (int which = 0, fd, tries = 0; which <= lanes; ++which) {
          while (fd = socket(AF_INET, SOCK_STREAM, 0), connect(fd, &peers[machine].address, sizeof(sockaddr_in)) != 0)
            if (close(fd), usleep(100000); ++tries > 3000) die("connect");
          if (const int hello[2] = {self, which}; write(fd, hello, 8) != 8) die("hello");
          keep(machine, which, fd);
        }
      });
    }
    for (int left = (machines - 1 - self) * (lanes + 1), hello[2]; left--;) {
      const int fd = accept(listener, nullptr, nullptr);
      if (recv(fd, hello, 8, MSG_WAITALL) != 8) die("accept");
      keep(hello[0], hello[1], fd);
    }
  }

  template <class T> void tell(int machine, const T& item) { if (write(peers[machine].control, &item, sizeof item) != sizeof item) die("tell"); }
  template <class T> T hear(int machine) {
    T item;
    if (recv(peers[machine].control, &item, sizeof item, MSG_WAITALL) != sizeof item) die("hear");
    return item;
  }
  template <class T> vector<T> exchange(const T& mine) {
    vector<T> all(machines, mine);
    for (int machine = 0; machine < machines; ++machine) if (machine != self) tell(machine, mine);
    for (int machine = 0; machine < machines; ++machine) if (machine != self) all[machine] = hear<T>(machine);
    return all;
  }

  // How far machine 0's clock is ahead, by the quickest of some round trips.
  double clock_lead() {
    constexpr int trips = 30;
    vector<std::jthread> answerers;
    for (int machine = 1; machine < machines && self == 0; ++machine)
      answerers.emplace_back([=, this] { for (int trip = 0; trip < trips; ++trip) hear<char>(machine), tell(machine, now()); });
    double lead = 0, least = 1e9;
    for (int trip = 0; trip < trips && self != 0; ++trip) {
      const double began = now(), theirs = (tell(0, '?'), hear<double>(0)), took = now() - began;
      if (took < least) least = took, lead = theirs - began - took / 2;
    }
    return lead;
  }

  // The quietest first, by how late their threads finish a short nap and a short task.
  vector<int> ranking() {
    std::atomic<int> rounds{0};
    const double end = now() + 0.3;
    {
      vector<std::jthread> threads;
      for (int thread = 0; thread < 8; ++thread)
        threads.emplace_back([&] {
          for (volatile uint64_t state = 0; now() < end; usleep(200), ++rounds) state = hlu::run_steps(state, 300000);
        });
    }
    score = score == 0 ? 1.0 / rounds : (score + 1.0 / rounds) / 2;
    const vector<double> scores = exchange(score);
    vector<int> order(machines);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](int machine) { return scores[machine]; });
    return order;
  }

  struct Peer { std::array<Lane*, Mesh::lanes> lanes{}; int control = -1; sockaddr address; };
  const int machines, self, datagrams = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  vector<Peer> peers;
  double score = 0;
};
