// Whoever sends something wrong loses only its own connection, and stderr says why in one line.
#include <gmock/gmock-matchers.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/frame.hpp"
#include "net/handshake.hpp"
#include "network.hpp"

namespace troth::net::test {
namespace {

using enum Frame::Kind;
using testing::HasSubstr;

constexpr std::uint8_t alone = Frame::first | Frame::last;

// Node 0 is the target and node 1 a healthy peer. The test plays peer 2.
class BadInput : public testing::Test {
 protected:
  void SetUp() override {
    expect_service();
    testing::internal::CaptureStderr();
  }

  void expect_service() {
    const std::uint64_t cookie = healthy.completed.size() + 1;
    healthy.post(0, {{.verb = Verb::fetch_add, .operand = 1}}, {.cookie = cookie});
    EXPECT_TRUE(network.run_until([&] { return healthy.completed.contains(cookie); }));
    EXPECT_EQ(target.region[0], cookie);
  }

  void expect_complaints(std::ptrdiff_t lines, const std::string& reason) {
    expect_service();
    const std::string text = testing::internal::GetCapturedStderr();
    EXPECT_EQ(std::ranges::count(text, '\n'), lines) << text;
    EXPECT_THAT(text, HasSubstr(reason));
    EXPECT_TRUE(target.received.empty());
  }

  void expect_closed(const std::string& reason) {
    EXPECT_TRUE(network.run_until([&] { return has_closed(caller); }));
    expect_complaints(1, reason);
  }

  void write(Bytes bytes) const {
    EXPECT_EQ(::send(caller.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }
  void write(const Greeting& greeting) const { write(std::as_bytes(std::span(&greeting, 1))); }

  Greeting exchange(const Greeting& greeting) {
    write(greeting);
    Greeting reply;
    EXPECT_TRUE(
        network.run_until([&] { return recv(caller.get(), &reply, sizeof reply, MSG_DONTWAIT) > 0; }));
    return reply;
  }

  // Both ends keep dialling and refusing, yet each complains once.
  void expect_refused(const TcpOptions& options, const std::string& reason) {
    Node& outsider = network.start(options);
    outsider.send(0, {});
    network.step = 1ms;
    EXPECT_TRUE(network.run_until([&] { return !outsider.unreachable.empty(); }));
    expect_complaints(2, reason);
  }

  Network network{3};
  Node& target = network.start(0);
  Node& healthy = network.start(1);
  TcpOptions third = network.options_for(2);
  const Credentials credentials{2, third.key, third.identity};
  Descriptor caller;
};

TEST_F(BadInput, AnotherKey) {
  third.key = "an older attempt's key";
  expect_refused(third, "does not have this attempt's key");
}

TEST_F(BadInput, AnotherIdentity) {
  third.identity = "another build";
  expect_refused(third, "build or numerical fingerprint differs");
}

TEST_F(BadInput, AnotherTableOfAddresses) {
  std::swap(third.addresses[0], third.addresses[1]);
  expect_refused(third, "table of addresses differs");
}

class BadCaller : public BadInput {
 protected:
  // The clock stands still. Otherwise polling, while the kernel holds back a write, could use up the time
  // that a caller has for its greeting.
  BadCaller() {
    network.step = {};
    caller = connect_to(network.ports[0].address);
  }
};

TEST_F(BadCaller, AnotherProtocol) {
  write(std::as_bytes(std::span(std::string_view("GET / HTTP/1.0\r\n\r\n"))));
  expect_closed("does not speak");
}

TEST_F(BadCaller, Silence) {
  network.step = 10ms;
  expect_closed("did not prove the key in time");
}

TEST_F(BadCaller, HalfAGreeting) {
  write(std::as_bytes(std::span(std::string_view("troth"))));
  shutdown(caller.get(), SHUT_WR);
  expect_closed("left without proving the key");
}

TEST_F(BadCaller, GreetingsFromAnEarlierConnection) {
  const Greeting hello = credentials.greet({}, 0, 0);
  const Greeting proof = credentials.greet(exchange(hello), 0, 0);
  caller = connect_to(network.ports[0].address);
  exchange(hello);
  write(proof);
  expect_closed("does not have this attempt's key");
}

TEST_F(BadCaller, APeerOutsideTheTable) {
  write(Credentials(3, third.key, third.identity).greet({}, 0, 0));
  expect_closed("belongs to another run");
}

TEST_F(BadCaller, AClaimToBytesNeverSent) {
  write(credentials.greet({}, 0, 1));
  expect_closed("belongs to another run");
}

struct Malformed {
  std::vector<Frame> frames;
  std::string reason;
};

class BadFrames : public BadCaller, public testing::WithParamInterface<Malformed> {};

std::vector<Frame> too_many_results() {
  std::vector<Frame> frames(max_result_bytes / max_transfer_bytes + 1,
                            {.kind = get, .total = max_transfer_bytes});
  frames[0].flags = Frame::first;
  return frames;
}

INSTANTIATE_TEST_SUITE_P(
    Each, BadFrames,
    testing::Values(
        Malformed{{{.kind = send, .flags = alone, .total = max_transfer_bytes + 1}}, "over the size limit"},
        Malformed{{{.kind = get, .flags = alone, .total = UINT32_MAX}}, "over the size limit"},
        Malformed{{{.kind = send, .flags = 0xff}}, "unknown flags"},
        Malformed{{{.kind = send, .flags = alone, .carried = 9000, .total = 8000}}, "lengths disagree"},
        Malformed{{{.kind = swap, .flags = alone, .total = 4}}, "lengths disagree"},
        Malformed{{{.kind = send}}, "continues no chain"},
        Malformed{{{.kind = send, .flags = alone, .total = 8000}, {.kind = more, .carried = 8001}},
                  "overruns"},
        Malformed{{{.kind = answer, .flags = alone, .ticket = 1}}, "matches no question"},
        Malformed{{{.kind = ack, .offset = 1 << 20}}, "never sent"},
        Malformed{std::vector<Frame>(max_open_chains + 1, {.kind = get, .flags = Frame::first}),
                  "too many chains"},
        Malformed{too_many_results(), "results are over the size limit"}),
    [](const auto& info) { return std::to_string(info.index); });

TEST_P(BadFrames, FromAPeerWithTheKey) {
  write(credentials.greet(exchange(credentials.greet({}, 0, 0)), 0, 0));
  for (const Frame& frame : GetParam().frames) write(header_of(frame));
  expect_closed(GetParam().reason);
}

TEST_F(BadCaller, GarbageAfterWhichThePeerStartsAgain) {
  write(credentials.greet(exchange(credentials.greet({}, 0, 0)), 0, 0));
  write(Payload(100, std::byte{0x7f}));
  expect_closed("domain 2 at 127.0.0.1: a frame is of no known kind");
  network.start(2).send(0, {});
  EXPECT_TRUE(network.run_until([&] { return target.received.size() == 1; }));
}

TEST_F(BadCaller, BytesRepeatedOnANewerConnectionAreSkipped) {
  const auto add = [&](std::uint64_t amount) {
    write(header_of({.kind = fetch_add, .flags = alone, .offset = 8, .operand = amount}));
  };
  const Greeting reply = exchange(credentials.greet({}, 0, 0));
  Descriptor other = std::exchange(caller, connect_to(network.ports[0].address));
  write(credentials.greet(exchange(credentials.greet({}, 0, 0)), 0, 0));
  add(1);
  EXPECT_TRUE(network.run_until([&] { return target.region[1] == 1; }));

  std::swap(caller, other);
  write(credentials.greet(reply, 0, 0));
  add(1);
  add(10);
  EXPECT_TRUE(network.run_until([&] { return target.region[1] > 10 && has_closed(other); }));
  EXPECT_EQ(target.region[1], 11);
  expect_complaints(0, "");
}

TEST(BadOptions, AMalformedAddressIsNamed) {
  for (const char* address :
       {"", "localhost:80", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:80x"}) {
    Network network(2);
    TcpOptions options = network.options_for(0);
    options.addresses[1] = address;
    EXPECT_THAT([&] { network.start(options); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(address)));
  }
}

}  // namespace
}  // namespace troth::net::test
