#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "../../unit/security/scratch_folder.hpp"
#include "control/addresses.hpp"
#include "control/connection.hpp"

namespace troth::keeper {
namespace {

constexpr std::uint64_t records_per_key = 20;
constexpr std::uint64_t messages = 300;

class KeyChange : public testing::Test {
 protected:
  KeyChange() {
    tls.set_records_per_key(records_per_key);
    const Listener listener = listen_on("127.0.0.1", {});
    const std::jthread acceptor([&] {
      pollfd caller{listener.socket.get(), POLLIN, 0};
      ::poll(&caller, 1, -1);
      server.emplace(tls, Descriptor(::accept(listener.socket.get(), nullptr, nullptr)));
    });
    client.emplace(tls, join_port("127.0.0.1", listener.port), bulk_timeout);
  }

  security::ScratchFolder scratch;
  Tls tls{security::Credentials::create(scratch / "credentials")};
  std::optional<Connection> client;
  std::optional<Connection> server;
};

TEST_F(KeyChange, BytesThatGoOneWayGetNewKeysAndArriveWhole) {
  for (const std::size_t size : {100, 300'000}) {
    const std::uint64_t before = server->key_changes();
    const auto piece = [size](std::uint64_t number) { return std::string(size, static_cast<char>(number)); };
    const std::jthread sender([&] {
      for (std::uint64_t number = 0; number < messages; ++number) client->send_bytes(piece(number));
    });
    std::string room(size, '\0');
    for (std::uint64_t number = 0; number < messages; ++number) {
      server->receive_into(room);
      EXPECT_TRUE(room == piece(number));
    }
    EXPECT_GE(server->key_changes() - before, messages * (1 + size / (16 << 10)) / (2 * records_per_key));
  }
}

TEST_F(KeyChange, BothSidesOfAStreamGetNewKeys) {
  const std::string filling(40'000, 'x');
  std::atomic<int> unfinished = 2;
  const auto exchange = [&](Connection& own) {
    for (std::uint64_t number = 0; number < messages; ++number)
      own.post(encode_frame({{"number", number}, {"filling", filling}}));
    std::uint64_t heard = 0;
    own.stream([&](const Json& message) {
      EXPECT_EQ(message, (Json{{"number", heard}, {"filling", filling}}));
      if (++heard == messages && --unfinished == 0) own.interrupt();
    });
    EXPECT_EQ(heard, messages);
    EXPECT_GE(own.key_changes(), messages / records_per_key);
  };
  const std::jthread other([&] { exchange(*server); });
  exchange(*client);
}

}  // namespace
}  // namespace troth::keeper
