// A copier, against a partner that the test plays.
#include "keeper/node/checkpoint_copier.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <numeric>
#include <thread>

#include "control/addresses.hpp"
#include "scratch_folder.hpp"

namespace troth::keeper {
namespace {

class Copier : public InScratchFolder {
 protected:
  Copier() { machine.checkpoints.begin_attempt("job", "token", {}); }

  std::future<std::string> secure(
      const SavedPart& part, const Action& on_synced = [] {}) {
    const auto outcome = std::make_shared<std::promise<std::string>>();
    copier.secure({part}, on_synced, [outcome](const CheckpointCopier::Outcome& end) {
      outcome->set_value(end.is_young ? "young" : end.error);
    });
    return outcome->get_future();
  }

  Machine machine{.self = {.dir = dir},
                  .tls = tls,
                  .identity = ClusterIdentity(dir, {}, tls),
                  .join_probe = JoinProbe(security::Credentials::create(dir / "other")),
                  .checkpoints = CheckpointStore(dir / "checkpoints")};
  const fs::path files = machine.checkpoints.files_of("job");
  const Listener partner = listen_on("127.0.0.1", {});
  std::promise<std::int64_t> caught_up;
  CheckpointCopier copier{
      machine,
      {"job", 1, "token", {Endpoint{"127.0.0.1", partner.port}.text()}, 1, 1, [this](std::int64_t epoch) {
         caught_up.set_value(epoch);
       }}};
};

bool is_called(const Listener& listener, Timeout patience) {
  pollfd state{.fd = listener.socket.get(), .events = POLLIN};
  return ::poll(&state, 1, static_cast<int>(patience.count())) == 1;
}

Descriptor next_caller(const Listener& listener) {
  if (!is_called(listener, std::chrono::minutes(2))) throw std::runtime_error("nobody calls");
  return Descriptor(::accept(listener.socket.get(), nullptr, nullptr));
}

TEST_F(Copier, LeavesAPartnerThatIsReplacedWhileFilesAreOnTheirWay) {
  replace_file(files / "large", std::string(std::size_t{4} << 20, 'x'));
  std::future<std::string> error =
      secure({.attempt = 1, .epoch = 1, .token = "token", .files = {{"large", 0}}});

  Connection offer(tls, next_caller(partner));
  offer.set_timeout(bulk_timeout);
  EXPECT_EQ(offer.receive().at("type"), "copy");
  offer.send({{"lacking", Names{"large"}}});
  {
    const Descriptor stream = next_caller(partner);
    copier.use_partners({});
  }
  EXPECT_EQ(error.get(), "no second machine took a copy: its partner has changed");
  EXPECT_FALSE(is_called(partner, {}));
}

TEST_F(Copier, ListsAndHashesAPartBeforeItsPartnerHasAnswered) {
  CheckpointStore theirs(dir / "theirs");
  theirs.begin_attempt("job", "token", {});
  std::string bytes((std::size_t{3} << 20) + 1, '\0');
  std::iota(bytes.begin(), bytes.end(), '\0');
  replace_file(files / "large", bytes);
  const SavedPart part{.attempt = 1, .epoch = 1, .token = "token", .files = {{"large", bytes.size()}}};
  copier.begin(part);
  std::promise<void> synced;
  std::future<std::string> error = secure(part, [&] { synced.set_value(); });
  synced.get_future().get();
  EXPECT_EQ(machine.checkpoints.parts_of("job", {1, 1, 1, "token"}).size(), 1U);

  Connection stream(tls, next_caller(partner));
  theirs.receive(stream, stream.receive());
  replace_file(files / "large", std::string(bytes.size(), 'x'));
  Connection offer(tls, next_caller(partner));
  theirs.receive(offer, offer.receive());
  ASSERT_EQ(error.get(), "");
  EXPECT_TRUE(read_whole_file(theirs.files_of("job") / "large") == bytes);
  const SavedPart listed = theirs.find("job", {.attempt = 1, .epoch = 1}, 0);
  EXPECT_TRUE(theirs.check("job", listed, "large"));
  EXPECT_FALSE(machine.checkpoints.check("job", listed, "large"));
}

TEST_F(Copier, LeavesOutNoPartnerForTheFilesOfAPendingCut) {
  CheckpointStore theirs(dir / "theirs");
  theirs.begin_attempt("job", "token", {});
  replace_file(files / "newest", std::string(std::size_t{2} << 20, 'x'));
  const SavedPart loaded{.epoch = 7, .token = "earlier", .files = {{"newest", std::size_t{2} << 20}}};
  machine.checkpoints.add("job", "token", {loaded});
  copier.inherit({}, {loaded}, loaded.files);
  std::future<std::string> error =
      secure({.attempt = 1, .epoch = 1, .token = "token", .files = {{"newest", 0}}});
  Connection offer(tls, next_caller(partner));
  for (int part = 0; part < 2; ++part) theirs.receive(offer, offer.receive());
  EXPECT_EQ(error.get(), "");
  EXPECT_EQ(theirs.parts_of("job", {0, 7, 1, "earlier"}).size(), 1U);
}

TEST_F(Copier, LeavesOutAPartnerThatIsBehindAndThenGivesItTheLatestPart) {
  CheckpointStore theirs(dir / "theirs");
  theirs.begin_attempt("job", "token", {});
  replace_file(files / "old", std::string(std::size_t{2} << 20, 'x'));
  replace_file(files / "new", "bytes");
  const SavedPart loaded{.epoch = 7, .token = "earlier", .files = {{"old", std::size_t{2} << 20}}};
  machine.checkpoints.add("job", "token", {loaded});
  copier.inherit({loaded}, {loaded});
  Connection offer(tls, next_caller(partner));
  EXPECT_THROW(theirs.receive(offer, offer.receive()), NetworkError);
  Connection repair(tls, next_caller(partner));
  theirs.receive(repair, repair.receive());

  EXPECT_EQ(secure({.attempt = 1, .epoch = 1, .token = "token", .files = {{"old", 0}, {"new", 0}}}).get(),
            "young");
  // The committed part, what is to be held now, and the young part.
  for (int request = 0; request < 3; ++request) theirs.receive(repair, repair.receive());
  EXPECT_EQ(caught_up.get_future().get(), 1);
  EXPECT_EQ(theirs.parts_of("job", {0, 7, 1, "earlier"}).size(), 1U);
  EXPECT_EQ(theirs.parts_of("job", {1, 1, 1, "token"}).size(), 1U);
}

TEST_F(Copier, KeepsItsConnectionForACutSecondsLater) {
  CheckpointStore theirs(dir / "theirs");
  theirs.begin_attempt("job", "token", {});
  replace_file(files / "small", "bytes");
  SavedPart part{.attempt = 1, .epoch = 1, .token = "token", .files = {{"small", 0}}};
  std::future<std::string> error = secure(part);
  Connection offer(tls, next_caller(partner));
  offer.set_timeout(bulk_timeout);
  theirs.receive(offer, offer.receive());
  ASSERT_EQ(error.get(), "");

  std::this_thread::sleep_for(std::chrono::seconds(4));
  part.epoch = 2;
  error = secure(part);
  theirs.receive(offer, offer.receive());
  EXPECT_EQ(error.get(), "");
}

}  // namespace
}  // namespace troth::keeper
