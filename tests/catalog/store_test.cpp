// What store.hpp promises, on each backend, from a machine that is not the first.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "../unit/security/scratch_folder.hpp"
#include "catalog/child_process.hpp"
#include "catalog/ports.hpp"
#include "catalog/service.hpp"

namespace troth::catalog {
namespace {

using namespace std::string_literals;
using security::Credentials;

constexpr Timeout patience = std::chrono::minutes(1);

class Cluster : public testing::Test {
 protected:
  Options options_for(const std::string& machine, Start start) {
    return {.dir = scratch / machine, .machine = machine, .start = start, .site_etcd = site};
  }

  void start(std::uint32_t machines) {
    for (std::uint32_t index = 0; index < machines; ++index) {
      Options options = options_for(fmt::format("m{}", index), index == 0 ? Start::create : Start::join);
      options.expected_machines = machines;
      services.push_back(std::make_unique<Service>(credentials, options));
      services.back()->introduce(services.front()->contact());
    }
  }

  // With an authority of its own, and etcd's default limits.
  void start_site_etcd() {
    const Credentials own = Credentials::create(scratch / "site");
    client_port.lend();
    peer_port.lend();
    const std::string url = "https://localhost:" + std::to_string(client_port.port());
    const std::string peer_url = "http://" + peer_port.endpoint();
    site = {{url}, own.authority_file(), own.member()};
    etcd = std::make_unique<ChildProcess>(
        std::vector<std::string>{
            find_program("etcd").value_or("etcd"), "--data-dir=" + (scratch / "data").string(),
            "--listen-client-urls=https://" + client_port.endpoint(), "--advertise-client-urls=" + url,
            "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
            "--initial-cluster=default=" + peer_url, "--cert-file=" + site.client.certificate.string(),
            "--key-file=" + site.client.key.string(), "--trusted-ca-file=" + site.authority.string(),
            "--client-cert-auth"},
        std::vector<std::string>{}, scratch / "etcd.log");
  }

  Store& store() { return services.back()->store(); }

  security::ScratchFolder scratch;
  Credentials credentials = Credentials::create(scratch / "credentials");
  BoundPort client_port{Options{}};
  BoundPort peer_port{Options{}};
  SiteEtcd site;
  std::unique_ptr<ChildProcess> etcd;
  std::vector<std::unique_ptr<Service>> services;
};

class Backends : public Cluster, public testing::WithParamInterface<std::pair<const char*, std::uint32_t>> {
 protected:
  void SetUp() override {
    if (GetParam().first == "site etcd"s) start_site_etcd();
    start(GetParam().second);
    ASSERT_EQ(store().get("anything", patience).status, Status::ok);
    ASSERT_EQ(services.back()->health().backend, GetParam().first);
  }
};

INSTANTIATE_TEST_SUITE_P(Each, Backends,
                         testing::Values(std::pair("file", 1), std::pair("mirror", 2), std::pair("etcd", 4),
                                         std::pair("site etcd", 2)));

TEST_P(Backends, WritesDependOnVersions) {
  const Outcome first = store().put("a", "1", absent, patience);
  ASSERT_EQ(first.status, Status::ok);
  EXPECT_EQ(store().put("a", "2", absent, patience).status, Status::conflict);
  const Transaction half_right{{{"a", first.version}, {"b", first.version}}, {{"a", "2"}, {"b", "2"}}};
  EXPECT_EQ(store().commit(half_right, patience).status, Status::conflict);
  const Record seen = services.front()->store().get("a", patience).record;
  EXPECT_EQ(std::pair(seen.value, seen.version), std::pair("1"s, first.version));

  EXPECT_EQ(store().erase("a", first.version, patience).status, Status::ok);
  EXPECT_EQ(store().get("a", patience).record.version, absent);
  EXPECT_GT(store().put("a", "1", absent, patience).version, first.version);
  EXPECT_EQ(store().erase("a", first.version, patience).status, Status::conflict);

  services.back()->stop();
  EXPECT_EQ(store().get("a", patience).status, Status::unavailable);
}

TEST_P(Backends, AnyBytesFitUpToTheLimits) {
  const std::string odd = "k\xff\0\"\n"s;
  ASSERT_EQ(store().commit({{}, {{odd, odd}, {"k\xff", ""}, {"k", "1"}, {"l", "22"}}}, patience).status,
            Status::ok);
  const std::vector<Record> listed = store().list("k\xff", patience).records;
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(listed[0].value, "");
  EXPECT_EQ(std::pair(listed[1].key, listed[1].value), std::pair(odd, odd));
  EXPECT_EQ(store().list("", patience).records.size(), 4);

  Transaction largest;
  for (std::size_t index = 0; index < max_transaction_keys; ++index) {
    largest.conditions.push_back({std::to_string(index), absent});
    largest.writes.push_back(
        {std::to_string(index), std::string(max_transaction_bytes / max_transaction_keys - 6, 'x')});
  }
  EXPECT_EQ(store().commit(largest, patience).status, Status::ok);
  largest.writes.push_back({"one more", ""});
  EXPECT_THROW((void)store().commit(largest, patience), std::invalid_argument);
  EXPECT_THROW((void)store().put("big", std::string(max_transaction_bytes, 'x'), absent, patience),
               std::invalid_argument);
  EXPECT_THROW((void)store().commit({{}, {{"a", ""}, {"a", ""}}}, patience), std::invalid_argument);
}

TEST_F(Cluster, TwoClustersNeverMix) {
  start(1);
  ASSERT_EQ(store().put("a", "1", absent, patience).status, Status::ok);
  const Credentials other = Credentials::create(scratch / "other");
  Service stranger(other, options_for("stranger", Start::join));
  stranger.introduce(services.front()->contact());
  EXPECT_EQ(stranger.store().get("a", std::chrono::milliseconds(500)).status, Status::unavailable);
  EXPECT_EQ(services.front()->health().holders.size(), 1);
  services.clear();
  EXPECT_THROW(Service(other, options_for("m0", Start::resume)), std::runtime_error);
}

TEST_F(Cluster, TwoClustersShareASitesEtcd) {
  start_site_etcd();
  start(1);
  ASSERT_EQ(store().put("a", "1", absent, patience).status, Status::ok);
  Service neighbour(Credentials::create(scratch / "other"), options_for("m0", Start::create));
  EXPECT_EQ(neighbour.store().put("a", "2", absent, patience).status, Status::ok);
  EXPECT_EQ(store().get("a", patience).record.value, "1");
}

TEST_F(Cluster, AFolderOrPortsInUseAreRefused) {
  start(1);
  EXPECT_THROW(Service(credentials, options_for("m0", Start::resume)), std::runtime_error);
  Options cramped = options_for("m1", Start::join);
  cramped.ports = {client_port.port(), client_port.port()};
  EXPECT_THROW(Service(credentials, cramped), std::runtime_error);
}

}  // namespace
}  // namespace troth::catalog
