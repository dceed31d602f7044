// Times round trips between all pairs of machines, while their cores are loaded in various ways. See
// README.md.
#include <netdb.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstring>
#include <random>
#include <string>
#include <thread>
#include <vector>

double now() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

struct Load {
  const char* name;
  bool polls;
  int spinners, kind;  // 0 is usual, 1 is SCHED_IDLE, 2 is nice 19
  bool chatters;
};
const std::vector<Load> loads{
    {"asleep", false, 0, 0, false}, {"polls", true, 0, 0, false},  {"busy4", true, 4, 0, false},
    {"busy6", true, 6, 0, false},   {"busy7", true, 7, 0, false},  {"busy8", false, 8, 0, false},
    {"idle8", false, 8, 1, false},  {"nice8", false, 8, 2, false}, {"chatter", true, 0, 0, true}};
const Load& load() { return loads[static_cast<long>(now()) % loads.size()]; }

struct Head {
  int bytes;
  enum { ping, pong, filler } kind;
};
struct Connection {
  int socket;
  std::string in, out;
  void post(Head head) {
    out.append(reinterpret_cast<char*>(&head), sizeof head).append(head.bytes, 'x'), flush();
  }
  void flush() {
    if (!out.empty()) out.erase(0, std::max<ssize_t>(0, send(socket, out.data(), out.size(), MSG_DONTWAIT)));
  }
};

// Two connections to each peer: the system's congestion control, and Reno.
std::vector<Connection> connect_all(const std::string& prefix, int self, int machines) {
  std::vector<Connection> all(2 * machines, {-1});
  const int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in any{AF_INET, htons(6100)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&any), sizeof any) || listen(listener, 256)) exit(1);
  for (int index = 0; index < 2 * self; ++index) {
    addrinfo* found;
    if (getaddrinfo((prefix + std::to_string(index / 2)).c_str(), "6100", nullptr, &found)) exit(1);
    int& made = all[index].socket;
    while (connect(made = socket(AF_INET, SOCK_STREAM, 0), found->ai_addr, found->ai_addrlen))
      close(made), usleep(20000);
    const int mine = 2 * self + index % 2;
    send(made, &mine, sizeof mine, 0);
  }
  for (int left = 2 * (machines - 1 - self), index; left != 0; --left) {
    const int taken = accept(listener, nullptr, nullptr);
    recv(taken, &index, sizeof index, MSG_WAITALL);
    all.at(index).socket = taken;
  }
  for (int index = 0; index < 2 * machines; ++index) {
    setsockopt(all[index].socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    if (index % 2) setsockopt(all[index].socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  }
  return all;
}

void spin(int kind, int index) {
  if (const sched_param none{}; kind == 1) sched_setscheduler(0, SCHED_IDLE, &none);
  if (kind == 2) setpriority(PRIO_PROCESS, gettid(), 19);
  for (;;)
    if (load().kind != kind || load().spinners <= index) usleep(50000);
}

int main(int, char** argv) {
  signal(SIGPIPE, SIG_IGN);
  const int self = atoi(argv[2]), machines = atoi(argv[3]), events = epoll_create1(0);
  std::vector<Connection> all = connect_all(argv[1], self, machines);
  for (Connection& each : all) {
    epoll_event wanted{EPOLLIN, {&each}};
    epoll_ctl(events, EPOLL_CTL_ADD, each.socket, &wanted);
  }
  for (int each = 0; each < 24; ++each) std::thread(spin, each / 8, each % 8).detach();
  std::mt19937 dice(self);
  const auto any_peer = [&] { return (self + 1 + dice() % (machines - 1)) % machines; };
  std::vector<char> buffer(1 << 20);
  int to = 0, shape = 0;  // 64 bytes; 32 kB; 256 kB; 32 kB after, and before, as much to eight others
  for (double end = now() + atof(argv[4]), sent = 0, next = 0, chat = 0; now() < end;) {
    if (sent == 0 && now() >= next) {
      to = 2 * any_peer() + dice() % 2, shape = dice() % 5, sent = now();
      const auto fan_out = [&] {
        for (int step = 1; step <= 8; ++step)
          if (const int other = (to + 2 * step) % (2 * machines); other / 2 != self)
            all[other].post({32768, Head::filler});
      };
      if (shape == 3) fan_out();
      all[to].post({shape == 0 ? 64 : shape == 2 ? 262144 : 32768, Head::ping});
      if (shape == 4) fan_out();
    }
    if (load().chatters && now() > chat) chat = now() + 300e-6, all[2 * any_peer()].post({8, Head::filler});
    epoll_event ready[16];
    for (int count = epoll_wait(events, ready, 16, load().polls ? 0 : 1); count-- > 0;) {
      Connection& from = *static_cast<Connection*>(ready[count].data.ptr);
      from.in.append(buffer.data(),
                     std::max<ssize_t>(0, recv(from.socket, buffer.data(), buffer.size(), MSG_DONTWAIT)));
      for (Head head; from.in.size() >= sizeof head; from.in.erase(0, sizeof head + head.bytes)) {
        memcpy(&head, from.in.data(), sizeof head);
        if (from.in.size() < sizeof head + head.bytes) break;
        if (head.kind == Head::ping) from.post({8, Head::pong});
        if (head.kind != Head::pong) continue;
        if (sent - static_cast<long>(sent) > 0.1)
          printf("%s %d %d %d %d %.3f\n", load().name, self, to / 2, to % 2, shape, (now() - sent) * 1e3);
        sent = 0, next = now() + 1e-3;
      }
    }
    for (Connection& each : all) each.flush();
    if (load().polls) sched_yield();
  }
  fflush(stdout);
  _exit(0);
}
