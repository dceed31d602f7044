#include "control/acceptor.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "control/thread_group.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

void accept_connections(const Descriptor& listener, unsigned max_connections,
                        const std::function<void(Descriptor)>& serve) {
  for (ThreadGroup threads;;) {
    const bool has_room = threads.running() < max_connections;
    const int socket = has_room ? ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1;
    if (socket < 0 && has_room && errno == EINVAL) return;
    if (socket < 0) {
      std::this_thread::sleep_for(10ms);  // callers wait in the kernel's queue until there is room
      continue;
    }
    // A caller that was hung up on for lack of a thread would think that nothing runs here.
    while (!threads.start([&serve, socket] { serve(Descriptor(socket)); })) {
      if (pollfd shut{listener.get(), 0, 0}; ::poll(&shut, 1, 10) > 0) {
        const Descriptor unserved(socket);
        return;
      }
    }
  }
}

}  // namespace troth::keeper
