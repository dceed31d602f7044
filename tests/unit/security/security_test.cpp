#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl/stream.hpp>

#include "base/whole_file.hpp"
#include "scratch_folder.hpp"
#include "security/tls.hpp"

namespace troth::security {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;

// Whether both ends accept each other.
bool handshake(asio::ssl::context server_context, asio::ssl::context client_context,
               const std::string& host = "") {
  using Stream = asio::ssl::stream<asio::local::stream_protocol::socket>;
  asio::io_context io;
  Stream server(io, server_context);
  Stream client(io, client_context);
  asio::local::connect_pair(server.next_layer(), client.next_layer());
  if (!host.empty()) expect_host(client.native_handle(), host);
  int accepted = 0;
  const auto begin = [&](Stream& stream, Stream::handshake_type role) {
    stream.async_handshake(role, [&](boost::system::error_code failure) {
      if (failure) stream.next_layer().close();
      accepted += failure ? 0 : 1;
    });
  };
  begin(server, Stream::server);
  begin(client, Stream::client);
  io.run();
  const char* const asked = SSL_get_servername(server.native_handle(), TLSEXT_NAMETYPE_host_name);
  if (accepted == 2) {
    EXPECT_EQ(asked != nullptr ? asked : "", host == "localhost" ? host : "");
  }
  return accepted == 2;
}

class Security : public testing::Test {
 protected:
  [[nodiscard]] std::string complaint_on_load() const {
    try {
      (void)Credentials::load(ours.folder());
    } catch (const std::runtime_error& problem) {
      return problem.what();
    }
    return "";
  }

  ScratchFolder scratch;
  Credentials ours = Credentials::create(scratch / "ours");
  Credentials theirs = Credentials::create(scratch / "theirs/");
};

TEST_F(Security, MembersOfOneClusterConnect) {
  EXPECT_TRUE(handshake(make_tls_context(ours), make_tls_context(Credentials::load(ours.folder()))));
  const CertificateFiles issued = ours.issue("127.0.0.9", scratch / ".");
  EXPECT_TRUE(handshake(make_tls_context(ours.authority_file(), issued), make_tls_context(ours)));
}

TEST_F(Security, EitherEndRefusesAnotherCluster) {
  EXPECT_NE(ours.cluster_id(), theirs.cluster_id());
  const auto stranger = [&] { return make_tls_context(ours.authority_file(), theirs.member()); };
  EXPECT_FALSE(handshake(make_tls_context(ours), stranger()));
  EXPECT_FALSE(handshake(stranger(), make_tls_context(ours)));
}

TEST_F(Security, AClientAsksForItsHostAndAcceptsNoOther) {
  for (const std::string host : {"localhost", "127.0.0.1"}) {
    EXPECT_TRUE(handshake(make_tls_context(ours), make_tls_context(ours), host)) << host;
  }
  for (const std::string host : {"elsewhere", "127.0.0.2"}) {
    EXPECT_FALSE(handshake(make_tls_context(ours), make_tls_context(ours), host)) << host;
  }
}

TEST_F(Security, AClientWithoutACertificateIsRefused) {
  EXPECT_FALSE(handshake(make_tls_context(ours), asio::ssl::context(asio::ssl::context::tls)));
}

TEST_F(Security, OnlyTheOwnerCanRead) {
  EXPECT_EQ(fs::status(ours.folder()).permissions(), fs::perms::owner_all);
  for (const auto& file : fs::directory_iterator(ours.folder())) {
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  fs::permissions(ours.folder(), fs::perms::group_exec, fs::perm_options::add);
  EXPECT_NE(complaint_on_load().find("chmod 700"), std::string::npos);
}

TEST_F(Security, AReplacementThatACrashCutShortIsFinished) {
  ours.create_successor(scratch / "ours.next");
  const std::string successor = Credentials::load(scratch / "ours.next").pack();
  fs::rename(ours.folder(), scratch / "ours.old");
  EXPECT_EQ(Credentials::load(ours.folder()).pack(), successor);
  EXPECT_FALSE(fs::exists(scratch / "ours.old"));
}

TEST_F(Security, RivalSuccessorsLeaveTheSameSetInEitherOrder) {
  const Credentials other = Credentials::unpack(ours.pack(), scratch / "other");
  std::vector<std::string> rivals;
  for (const char* name : {"first", "second"}) {
    ours.create_successor(scratch / name);
    rivals.push_back(Credentials::load(scratch / name).pack());
  }
  for (std::size_t index = 0; index < 2; ++index) {
    Credentials::unpack(rivals[index], ours.folder());
    Credentials::unpack(rivals[1 - index], other.folder());
  }
  EXPECT_EQ(ours.pack(), other.pack());
  EXPECT_EQ(std::ranges::count(rivals, ours.pack()), 1);
}

TEST_F(Security, AFirstSetThatIsCopiedOverALaterOneStaysTheEarlier) {
  ours.create_successor(scratch / "later");
  const Credentials later = Credentials::load(scratch / "later");
  const std::string sound = later.pack();
  fs::copy(later.folder() / "lineage", ours.folder());
  EXPECT_EQ(ours.generation(), 0U);
  EXPECT_EQ(Credentials::unpack(ours.pack(), later.folder()).pack(), sound);
  EXPECT_EQ(Credentials::unpack(sound, ours.folder()).pack(), sound);
}

TEST_F(Security, EveryChangedBitOfTheLineageIsFoundAndMended) {
  ours.create_successor(scratch / "next");
  const std::string packed = Credentials::load(scratch / "next").pack();
  Credentials::unpack(packed, ours.folder());
  const std::string sound = read_whole_file(ours.folder() / "lineage");
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    OpenFile(ours.folder() / "lineage", O_WRONLY).write_all(damaged);
    EXPECT_NE(complaint_on_load().find("lineage is damaged"), std::string::npos) << damaged;
  }
  EXPECT_EQ(Credentials::unpack(packed, ours.folder()).pack(), packed);
}

TEST_F(Security, AChecksumOfDecimalDigitsIsNotTakenForPartOfTheGeneration) {
  replace_whole_file(ours.folder() / "lineage", "7908e266125ba380 108247402631557692\n");
  EXPECT_NE(complaint_on_load().find("lineage is damaged"), std::string::npos);
}

TEST_F(Security, ALineageWithoutAChecksumStillOpens) {
  replace_whole_file(ours.folder() / "lineage", "0123456789abcdef 12\n");
  EXPECT_EQ(Credentials::load(ours.folder()).cluster_id(), "0123456789abcdef");
  EXPECT_EQ(ours.generation(), 12U);
}

TEST_F(Security, DamageToALineageWithoutAChecksumDoesNotSpread) {
  replace_whole_file(ours.folder() / "lineage", "0123456789abcdef 1\n");
  const std::string sound = ours.pack();
  const Credentials copy = Credentials::unpack(sound, scratch / "copy");
  replace_whole_file(ours.folder() / "lineage", "1123456789abcdef 1\n");
  EXPECT_THROW(Credentials::unpack(ours.pack(), copy.folder()), std::runtime_error);
  EXPECT_EQ(copy.pack(), sound);
  fs::remove(copy.folder() / "lineage");
  EXPECT_EQ(Credentials::unpack(sound, copy.folder()).pack(), sound);
}

TEST_F(Security, ADamagedSetGivesWayOnlyToItselfOrALaterOne) {
  const std::string first = ours.pack();
  for (const char* name : {"second", "third"}) {
    ours.create_successor(scratch / name);
    const std::string next = Credentials::load(scratch / name).pack();
    for (const Credentials* each : {&ours, &theirs}) replace_whole_file(each->member().key, "damaged");
    EXPECT_THROW(Credentials::unpack(next, theirs.folder()), std::runtime_error);
    EXPECT_EQ(Credentials::unpack(next, ours.folder()).pack(), next);
  }
  replace_whole_file(ours.member().key, "damaged");
  for (const std::string& earlier : {first, Credentials::load(scratch / "second").pack()})
    EXPECT_THROW(Credentials::unpack(earlier, ours.folder()), std::runtime_error);
}

TEST_F(Security, DamageIsNamed) {
  replace_whole_file(ours.member().key, read_whole_file(theirs.member().key));
  EXPECT_NE(complaint_on_load().find("does not match"), std::string::npos);
  replace_whole_file(ours.member().certificate, read_whole_file(theirs.member().certificate));
  EXPECT_NE(complaint_on_load().find("another cluster"), std::string::npos);
  fs::remove(ours.member().key);
  EXPECT_NE(complaint_on_load().find("member.key"), std::string::npos);
}

TEST_F(Security, CredentialsTravelButNeverReplaceOthers) {
  EXPECT_EQ(ours.pack().find('\n'), std::string::npos);
  EXPECT_EQ(Credentials::unpack(ours.pack(), scratch / "far/away").cluster_id(), ours.cluster_id());
  EXPECT_EQ(Credentials::unpack(ours.pack(), scratch / "far/away").cluster_id(), ours.cluster_id());
  EXPECT_THROW(Credentials::unpack(ours.pack(), theirs.folder()), std::runtime_error);
  EXPECT_THROW(Credentials::unpack(ours.pack().substr(9), scratch / "cut"), std::runtime_error);
  EXPECT_THROW(Credentials::create(theirs.folder()), std::runtime_error);
  EXPECT_EQ(Credentials::load(theirs.folder()).cluster_id(), theirs.cluster_id());
}

}  // namespace
}  // namespace troth::security
