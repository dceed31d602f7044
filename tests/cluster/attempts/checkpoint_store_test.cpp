#include "folder/checkpoint_store.hpp"

#include <sys/socket.h>

#include <future>

#include "control/addresses.hpp"
#include "scratch_folder.hpp"

namespace troth::keeper {
namespace {

class Checkpoints : public InScratchFolder {
 protected:
  static SavedPart save(CheckpointStore& into, const std::string& token, std::int64_t epoch) {
    const std::string manifest = "manifest-" + std::to_string(epoch);
    for (const std::string& name : {std::string("values"), manifest}) {
      if (!fs::exists(into.files_of("job") / name)) replace_file(into.files_of("job") / name, token);
    }
    std::vector<SavedPart> parts{{.attempt = 1,
                                  .epoch = epoch,
                                  .token = token,
                                  .manifest = manifest,
                                  .files = {{"values", 0}, {manifest, 0}}}};
    into.measure("job", parts);
    into.add("job", token, parts);
    return parts.front();
  }

  // While `action` runs, a read of the index fails.
  void with_unreadable(const std::string& name, const Action& action) {
    const fs::path index = store.root() / "job" / "parts" / name;
    fs::rename(index, dir / "aside");
    fs::create_symlink(index, index);
    action();
    fs::rename(dir / "aside", index);
  }

  CheckpointStore store{dir / "checkpoints"};
};

TEST_F(Checkpoints, AReadErrorDeletesNothing) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  save(store, "first", 2);
  const Checkpoint committed{.attempt = 1, .epoch = 2, .parts = 1, .token = "first"};
  with_unreadable("1-2-0", [&] {
    EXPECT_THROW(store.collect("job", {.attempt = 1, .committed = committed}), std::system_error);
    EXPECT_THROW(store.begin_attempt("job", "second", committed), std::system_error);
  });
  EXPECT_EQ(store.begin_attempt("job", "third", committed).size(), 1U);
}

TEST_F(Checkpoints, AReadErrorThatLastsDoesNotStopTheJobForGood) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  const Checkpoint committed{.attempt = 1, .epoch = 1, .parts = 1, .token = "first"};
  with_unreadable("1-1-0", [&] {
    for (int tries = 0; tries < 7; ++tries) EXPECT_ANY_THROW(store.begin_attempt("job", "next", committed));
    EXPECT_TRUE(store.begin_attempt("job", "next", committed).empty());
  });
}

TEST_F(Checkpoints, ALateCopyOfADeletedJobLeavesNoFile) {
  CheckpointStore late(dir / "late");
  late.begin_attempt("job", "deleted", {});
  const SavedPart part = save(late, "deleted", 1);
  store.begin_attempt("job", "current", {});

  const Listener listener = listen_on("127.0.0.1", {});
  std::future<void> sent = std::async(std::launch::async, [&] {
    Connection receiver(tls, Endpoint{"127.0.0.1", listener.port}.text());
    late.send(receiver, "job", "deleted", {part}, 0);
  });
  {
    Connection sender(tls, Descriptor(::accept(listener.socket.get(), nullptr, nullptr)));
    const Json request = sender.receive();
    EXPECT_ANY_THROW(store.receive(sender, request));
  }
  EXPECT_ANY_THROW(sent.get());
  EXPECT_TRUE(list_folder(store.files_of("job")).empty());
}

}  // namespace
}  // namespace troth::keeper
