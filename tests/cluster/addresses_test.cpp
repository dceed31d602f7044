#include "control/addresses.hpp"

#include <gtest/gtest.h>

#include "catalog/ports.hpp"

namespace troth::keeper {
namespace {

// A port as a keeper holds it while its etcd restarts, and a range that begins there.
class NodePorts : public testing::Test {
 protected:
  NodePorts() { etcd.lend(); }

  [[nodiscard]] Ports range(std::uint16_t more) const {
    return {etcd.port(), static_cast<std::uint16_t>(etcd.port() + more)};
  }

  const std::string host = "127.0.0.1";
  const catalog::BoundPort etcd{{.address = host, .ports = {20000, 30000}}};
};

TEST_F(NodePorts, AvoidTheEtcdOfAnotherKeeperOnTheHost) {
  const std::vector<Listener> listeners = listen_on_several(host, range(1000), 3, {});
  ASSERT_EQ(listeners.size(), 3U);
  for (const Listener& listener : listeners) EXPECT_NE(listener.port, etcd.port());
}

TEST_F(NodePorts, AKeeperAvoidsItToo) { EXPECT_NE(listen_on(host, range(1000)).port, etcd.port()); }

TEST_F(NodePorts, TheLowestIsTheLastOfThoseThatAreBound) {
  const catalog::BoundPort lingering({.address = host, .ports = {etcd.port(), 30000}});
  lingering.lend();
  EXPECT_NE(listen_on(host, {etcd.port(), lingering.port()}).port, etcd.port());
}

TEST_F(NodePorts, IncludeABoundOneWhenNoOtherIsLeft) {
  EXPECT_EQ(listen_on_several(host, range(0), 1, {}).at(0).port, etcd.port());
}

TEST_F(NodePorts, NeverIncludeAReservedOne) {
  EXPECT_THROW((void)listen_on_several(host, range(0), 1, {etcd.port()}), std::system_error);
}

}  // namespace
}  // namespace troth::keeper
