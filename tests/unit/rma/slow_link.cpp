#include "slow_link.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <map>
#include <system_error>

#include "network.hpp"

namespace troth::rma::test {
namespace {

constexpr int packet_bytes = 60'000;

void check(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
}

Descriptor make_device() {
  Descriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  check(device.get(), "/dev/net/tun");
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check(ioctl(device.get(), TUNSETIFF, &request), "making a tunnel");
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (const auto& [which, host] : {std::pair{SIOCSIFADDR, near_host}, std::pair{SIOCSIFDSTADDR, far_host}}) {
    const sockaddr_in address = parse_address(std::string(host) + ":1").v4;
    std::memcpy(&request.ifr_addr, &address, sizeof address);
    check(ioctl(control.get(), which, &request), "setting the tunnel's address");
  }
  request.ifr_mtu = packet_bytes;
  check(ioctl(control.get(), SIOCSIFMTU, &request), "setting the tunnel's packet size");
  request.ifr_flags = IFF_UP;
  check(ioctl(control.get(), SIOCSIFFLAGS, &request), "raising the tunnel");
  return device;
}

// Returns each packet late, with its addresses exchanged. That leaves its checksums right.
[[noreturn]] void reflect(const Descriptor& device, Duration delay, double bytes_per_second) {
  std::multimap<Instant, Payload> in_flight;
  std::map<std::uint32_t, Instant> free_at;  // by the two ports
  Payload buffer(packet_bytes);
  for (;;) {
    const Instant now = SteadyClock().now();
    if (const ssize_t size = read(device.get(), buffer.data(), buffer.size()); size > 0) {
      std::swap_ranges(&buffer[offsetof(iphdr, saddr)], &buffer[offsetof(iphdr, daddr)],
                       &buffer[offsetof(iphdr, daddr)]);
      std::uint32_t ports = 0;
      std::memcpy(&ports, &buffer[sizeof(iphdr)], sizeof ports);
      Instant& link_free = free_at[ports];
      link_free = std::max(link_free, now) +
                  Duration(static_cast<std::int64_t>(1e9 * static_cast<double>(size) / bytes_per_second));
      in_flight.emplace(link_free + delay, Payload(buffer.begin(), buffer.begin() + size));
    }
    if (!in_flight.empty() && in_flight.begin()->first <= now) {
      const auto packet = in_flight.extract(in_flight.begin());
      std::ignore = write(device.get(), packet.mapped().data(), packet.mapped().size());
    }
  }
}

}  // namespace

void enter_slow_link(Duration round_trip, double bytes_per_second) {
  check(unshare(CLONE_NEWUSER | CLONE_NEWNET), "making a network namespace");
  const Descriptor device = make_device();
  const pid_t parent = getpid();
  const pid_t child = fork();
  check(child, "fork");
  if (child != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(0);
  reflect(device, round_trip / 2, bytes_per_second);
}

}  // namespace troth::rma::test
