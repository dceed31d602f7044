#include "control/acceptor.hpp"

#include <sys/socket.h>

#include <atomic>

#include "control/loop.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

void accept_forever(const Descriptor& listener, unsigned max_connections,
                    const std::function<void(Descriptor)>& serve) {
  // This function never returns, so its threads may refer to its variables.
  for (std::atomic<unsigned> connections = 0;;) {
    const int socket =
        connections < max_connections ? ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC) : -1;
    if (socket < 0) {
      std::this_thread::sleep_for(10ms);  // callers wait in the kernel's queue until there is room
      continue;
    }
    try {
      ++connections;
      in_background([&, socket] {
        try {
          serve(Descriptor(socket));
        } catch (const std::exception& error) {
          log_line(error.what());
        }
        --connections;
      });
    } catch (const std::system_error&) {
      const Descriptor no_thread_for_it(socket);
      --connections;
    }
  }
}

}  // namespace troth::keeper
