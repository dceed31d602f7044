// A copier, against a partner that the test plays.
#include "keeper/node/checkpoint_copier.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "control/addresses.hpp"
#include "scratch_folder.hpp"

namespace troth::keeper {
namespace {

using Copier = InScratchFolder;

bool is_called(const Listener& listener, Timeout patience) {
  pollfd state{.fd = listener.socket.get(), .events = POLLIN};
  return ::poll(&state, 1, static_cast<int>(patience.count())) == 1;
}

Descriptor next_caller(const Listener& listener) {
  if (!is_called(listener, std::chrono::minutes(2))) throw std::runtime_error("nobody calls");
  return Descriptor(::accept(listener.socket.get(), nullptr, nullptr));
}

TEST_F(Copier, LeavesAPartnerThatIsReplacedWhileFilesAreOnTheirWay) {
  Machine machine{.self = {.dir = dir},
                  .tls = tls,
                  .identity = ClusterIdentity(dir, {}, tls),
                  .join_probe = JoinProbe(security::Credentials::create(dir / "other")),
                  .checkpoints = CheckpointStore(dir / "checkpoints")};
  machine.checkpoints.begin_attempt("job", "token", {});
  replace_file(machine.checkpoints.files_of("job") / "large", std::string(std::size_t{4} << 20, 'x'));
  const Listener partner = listen_on("127.0.0.1", {});
  CheckpointCopier copier(machine, "job", "token", {Endpoint{"127.0.0.1", partner.port}.text()}, 1);
  const auto outcome = std::make_shared<std::promise<std::string>>();
  std::future<std::string> error = outcome->get_future();
  copier.secure({{.attempt = 1, .epoch = 1, .token = "token", .files = {{"large", 0}}}},
                [outcome](const std::string& text, bool /*damage*/) { outcome->set_value(text); });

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

}  // namespace
}  // namespace troth::keeper
