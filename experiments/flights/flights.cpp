// How long an urgent value takes behind a burst, over bare sockets. `flights PORT` serves; `flights PORT HOST SECONDS` asks.
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <poll.h>
#include <random>
#include <string>
#include <thread>
#include <vector>

double now() { return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
const int on = 1;

void serve(int socket) {
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::vector<char> room(1 << 20);
  for (int head[2]; recv(socket, head, 8, MSG_WAITALL) == 8;) {
    if (head[0] != 0) recv(socket, room.data(), head[0], MSG_WAITALL);
    if (head[1] != 0) send(socket, &head[1], 4, 0);
  }
}

int main(int argc, char** argv) {
  addrinfo hint{.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *address;
  getaddrinfo(argc > 2 ? argv[2] : nullptr, argv[1], &hint, &address);
  if (argc == 2) {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, address->ai_addr, address->ai_addrlen) != 0) return 1;
    for (listen(listener, 999);;) std::thread(serve, accept(listener, nullptr, nullptr)).detach();
  }
  // The burst is `values` of 32 kB over `lanes`. The urgent value takes the next of those, or one that is `apart`.
  struct Trial { std::string control; int lanes, values, apart, urgent; std::vector<double> first, last; };
  std::vector<Trial> trials;
  std::map<std::string, std::vector<pollfd>> sockets;
  for (const std::string control : {"bbr", "reno"}) {
    for (int lane = 0; lane < 9; ++lane) {
      const int made = socket(AF_INET, SOCK_STREAM, 0), room = 4 << 20;
      if (setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size()) != 0) perror("control");
      setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      setsockopt(made, SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
      if (connect(made, address->ai_addr, address->ai_addrlen) != 0) return 1;
      sockets[control].push_back({made, POLLIN});
    }
    for (const int urgent : {0, 32000, 128000}) trials.push_back({control, 1, 0, 0, urgent});
    for (const int lanes : {1, 2, 4, 8})
      for (const int values : {3, 10, 32})
        for (const int apart : {0, 1}) trials.push_back({control, lanes, values, apart, 32000});
  }
  std::mt19937 random(1);
  std::vector<int> message(1 << 18);
  for (const double end = now() + 1000 * atof(argv[3]); now() < end; usleep(4000)) {
    Trial& trial = trials[random() % trials.size()];
    auto& lanes = sockets[trial.control];
    const int shift = random() % 9;
    int awaited = 0;
    const auto put = [&](int lane, int size, int reply) {
      message[0] = size, message[1] = reply, awaited += reply != 0;
      send(lanes[(lane + shift) % 9].fd, message.data(), size + 8, 0);
    };
    const double start = now();
    for (int value = 0; value < trial.values; ++value) put(value % trial.lanes, 32000, value + trial.lanes >= trial.values);
    const double posted = now();
    put(trial.apart ? 8 : trial.values % trial.lanes, trial.urgent, 2);
    while (awaited != 0 && poll(lanes.data(), 9, -1) > 0) {
      for (const pollfd& lane : lanes) {
        int reply = 0;
        if (lane.revents == 0) continue;
        if (recv(lane.fd, &reply, 4, MSG_WAITALL) != 4) return 1;
        if (--awaited; reply == 2) trial.first.push_back(now() - posted);
      }
    }
    trial.last.push_back(now() - start);
  }
  puts("control lanes values apart urgent, then ms: the urgent value's median and 90th percentile, and the same for all");
  for (Trial& trial : trials) {
    std::ranges::sort(trial.first), std::ranges::sort(trial.last);
    const size_t count = trial.first.size();
    if (count != 0)
      printf("%s %d %d %d %d %.2f %.2f %.2f %.2f\n", trial.control.c_str(), trial.lanes, trial.values, trial.apart, trial.urgent,
             trial.first[count / 2], trial.first[count * 9 / 10], trial.last[count / 2], trial.last[count * 9 / 10]);
  }
}
