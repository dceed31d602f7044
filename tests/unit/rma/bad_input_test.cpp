// Whoever sends something wrong loses only its own connection, and stderr says why in one line.
#include <gmock/gmock-matchers.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

#include "network.hpp"
#include "rma/code.hpp"
#include "rma/frame.hpp"
#include "rma/tcp/connection.hpp"

namespace troth::rma::test {
namespace {

using enum Frame::Kind;
using testing::HasSubstr;

// Node 0 is the target and node 1 a healthy peer. The test plays peer 2.
class BadInput : public testing::Test {
 protected:
  void SetUp() override {
    expect_service();
    testing::internal::CaptureStderr();
  }

  void expect_service() {
    const std::uint64_t cookie = healthy.completed.size() + 1;
    healthy.add(0, 1, cookie);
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

  // Both ends keep dialling and refusing, yet each complains once.
  void expect_refused(const TcpOptions& options, const std::string& reason) {
    Node& outsider = network.start(2, options);
    outsider.send(0, {});
    network.step = 1ms;
    EXPECT_TRUE(network.run_until([&] { return !outsider.unreachable.empty(); }));
    expect_complaints(2, reason);
  }

  Network network{3};
  Node& target = network.start(0);
  Node& healthy = network.start(1);
  TcpOptions third = network.options();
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

  Payload receive() {
    Payload bytes(4096);
    ssize_t size = 0;
    EXPECT_TRUE(network.run_until(
        [&] { return (size = recv(caller.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)) >= 0; }));
    bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
    return bytes;
  }

  void write_sealed(Bytes plain) {
    Payload sealed;
    tls->seal(plain, sealed);
    write(sealed);
  }

  // Returns the two flights of its handshake.
  std::array<Payload, 2> prove_key() {
    tls.emplace(context, true);
    std::array<Payload, 2> flights;
    Bytes none;
    tls->shake(none, flights[0]);
    write(flights[0]);
    const Payload reply = receive();
    Bytes input = reply;
    EXPECT_EQ(tls->shake(input, flights[1]), TlsStream::Handshake::done);
    write(flights[1]);
    return flights;
  }

  void greet(Peer self = 2) {
    prove_key();
    const Greeting greeting{self, 0, main_lane, digest_of(third.identity)};
    write_sealed(std::as_bytes(std::span(&greeting, 1)));
  }

  void resume_at(std::uint64_t position) {
    greet();
    receive();
    write_sealed(std::as_bytes(std::span(&position, 1)));
  }

  const TlsContext context{third.key};
  std::optional<TlsStream> tls;
};

TEST_F(BadCaller, AnotherProtocol) {
  write(std::as_bytes(std::span(std::string_view("GET / HTTP/1.0\r\n\r\n"))));
  expect_closed("does not speak");
}

TEST_F(BadCaller, Silence) {
  network.step = 10ms;
  expect_closed("did not prove the key in time");
}

TEST_F(BadCaller, HalfAHandshake) {
  write(Payload{std::byte{0x16}, std::byte{3}});
  shutdown(caller.get(), SHUT_WR);
  expect_closed("left without proving the key");
}

TEST_F(BadCaller, AHandshakeFromAnEarlierConnection) {
  const auto flights = prove_key();
  caller = connect_to(network.ports[0].address);
  write(flights[0]);
  receive();
  write(flights[1]);
  expect_closed("does not have this attempt's key");
}

TEST_F(BadCaller, APeerOutsideTheTable) {
  greet(3);
  expect_closed("belongs to another run");
}

TEST_F(BadCaller, AClaimToBytesNeverSent) {
  resume_at(1);
  expect_closed("belongs to another run");
}

struct Malformed {
  Payload stream;
  std::string reason;
};

class BadFrames : public BadCaller, public testing::WithParamInterface<Malformed> {};

Payload frame(Frame header, const std::vector<std::uint8_t>& code = {},
              const std::vector<std::uint8_t>& payload = {}) {
  header.code_bytes += static_cast<std::uint16_t>(code.size());
  Payload bytes;
  for (const Bytes part :
       {header_of(header), std::as_bytes(std::span(code)), std::as_bytes(std::span(payload))})
    bytes.insert(bytes.end(), part.begin(), part.end());
  return bytes;
}

Payload operator+(Payload first, const Payload& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

template <class Bytes>
Bytes repeat(const Bytes& bytes, std::size_t count) {
  Bytes all;
  while (count-- != 0) all.insert(all.end(), bytes.begin(), bytes.end());
  return all;
}

std::vector<Malformed> malformed_streams() {
  using Code = std::vector<std::uint8_t>;
  const auto verb = [](Verb which) { return static_cast<std::uint8_t>(which); };
  const Code get{verb(Verb::get), 0, 0, 0, 0, 0};
  const Code deliver{verb(Verb::deliver), 0, 0};
  // Its first step would change a word.
  const auto after_put = [&](Code code) {
    code.insert(code.begin(), {verb(Verb::put), 0, 0, 0, 0, 0, 99});
    return frame({}, code);
  };
  const Payload large = frame({.payload_bytes = 8000}, deliver);
  return {{frame({.code_bytes = max_code_bytes + 1}), "over the size limit"},
          {frame({.flags = 0xc0}), "unknown flags"},
          {frame({.kind = ack, .payload_bytes = 8}), "lengths disagree"},
          {frame({.payload_bytes = 8000}, get), "lengths disagree"},
          {frame({.flags = Frame::has_all_fields, .payload_bytes = 8000, .head_bytes = 8001}, deliver),
           "lengths disagree"},
          {frame({.kind = more, .payload_bytes = 1}), "continues no chain"},
          {large + frame({.kind = more, .payload_bytes = 8001}), "overruns"},
          {frame({.flags = Frame::has_all_fields | Frame::returns_ticket, .ticket = 1}, deliver),
           "matches no question"},
          {frame({.kind = ack, .payload_bytes = sizeof(Ack)}, {}, Code(sizeof(Ack), 1)), "never sent"},
          {repeat(large, max_open_chains + 1), "too many chains"},
          {after_put(repeat(get, max_steps)), "too many steps"},
          {after_put({0x0f}), "malformed step"},
          {after_put({verb(Verb::fetch_add), 0, 0, 0, 0, 0, eight_bytes_mark, 1}), "malformed step"},
          {after_put({verb(Verb::branch), 1, 0, 0, 0, 0}), "malformed step"},
          {after_put({verb(Verb::answer), 1 << result_shift, 0, 1}), "malformed step"},
          {after_put(repeat(deliver, 2)), "malformed step"}};
}

INSTANTIATE_TEST_SUITE_P(Each, BadFrames, testing::ValuesIn(malformed_streams()),
                         [](const auto& info) { return std::to_string(info.index); });

TEST_P(BadFrames, FromAPeerWithTheKey) {
  resume_at(0);
  write_sealed(GetParam().stream);
  expect_closed(GetParam().reason);
}

TEST_F(BadCaller, GarbageAfterWhichThePeerStartsAgain) {
  resume_at(0);
  write_sealed(Payload(100, std::byte{0x7f}));
  expect_closed("domain 2 at 127.0.0.1: a frame is of no known kind");
  network.start(2).send(0, {});
  EXPECT_TRUE(network.run_until([&] { return target.received.size() == 1; }));
}

TEST_F(BadCaller, AFrameThatIsNotSealed) {
  resume_at(0);
  write(frame({}, {static_cast<std::uint8_t>(Verb::put), 0, 0, 0, 0, 0, 99}));
  expect_closed("changed in transit");
}

TEST(BadOptions, AMalformedAddressIsNamed) {
  for (const char* address :
       {"", "localhost:80", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:80x"}) {
    Network network(2);
    TcpOptions options = network.options();
    options.addresses[1] = address;
    EXPECT_THAT([&] { network.start(0, options); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(address)));
  }
}

}  // namespace
}  // namespace troth::rma::test
