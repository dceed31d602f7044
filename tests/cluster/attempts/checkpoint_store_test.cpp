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

  // Gives `store` the next request that `send` makes, and returns the sender's outcome.
  std::future<void> receive(const std::function<void(Connection&)>& send) {
    const Listener listener = listen_on("127.0.0.1", {});
    std::future<void> sent = std::async(std::launch::async, [&send, port = listener.port, this] {
      Connection receiver(tls, Endpoint{"127.0.0.1", port}.text());
      send(receiver);
    });
    try {
      Connection sender(tls, Descriptor(::accept(listener.socket.get(), nullptr, nullptr)));
      store.receive(sender, sender.receive());
    } catch (const std::exception& error) {
      refusal = error.what();
    }
    sent.wait();
    return sent;
  }

  void send_ahead(std::int64_t epoch, const std::string& name, std::uint64_t later_bytes = 0) {
    CheckpointStore other(dir / "other");
    other.begin_attempt("job", "first", {});
    replace_file(other.files_of("job") / name, "first");
    receive([&](Connection& receiver) {
      other.send_ahead(receiver, "job", "first", {.attempt = 1, .epoch = epoch, .files = {{name, 5}}},
                       later_bytes);
    }).get();
  }

  [[nodiscard]] bool has(const std::string& name) const { return fs::exists(store.files_of("job") / name); }

  std::string refusal;
  CheckpointStore store{dir / "checkpoints"};
};

// The clock of files is coarse, so a write just after the index would look the same.
TEST_F(Checkpoints, AFileThatChangesBetweenItsHashAndItsIndexCountsAsChanged) {
  store.begin_attempt("job", "first", {});
  replace_file(store.files_of("job") / "values", "right");
  std::vector<SavedPart> parts{{.attempt = 1, .epoch = 1, .token = "first", .files = {{"values", 0}}}};
  store.measure("job", parts);
  replace_file(store.files_of("job") / "values", "wrong");
  store.add("job", "first", parts);
  const Checkpoint cut{1, 1, 1, "first"};
  ASSERT_EQ(store.parts_of("job", cut).size(), 1U);
  store.reread("job", cut, Rereading::changed);
  EXPECT_TRUE(store.parts_of("job", cut).empty());
}

TEST_F(Checkpoints, AReadErrorDeletesNothing) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  save(store, "first", 2);
  const Checkpoint committed{.attempt = 1, .epoch = 2, .parts = 1, .token = "first"};
  with_unreadable("1-2-0", [&] {
    CheckpointStore restarted(store.root());
    EXPECT_THROW(restarted.collect("job", {.attempt = 1, .committed = committed}), std::system_error);
    EXPECT_THROW(store.begin_attempt("job", "second", committed), std::system_error);
  });
  EXPECT_EQ(store.begin_attempt("job", "third", committed).size(), 1U);
}

TEST_F(Checkpoints, ACutReadsNoEarlierIndex) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  const SavedPart second = save(store, "first", 2);
  const Checkpoint committed{.attempt = 1, .epoch = 2, .parts = 1, .token = "first"};
  with_unreadable("1-2-0", [&] {
    store.collect("job", {.attempt = 1, .committed = committed});
    EXPECT_EQ(save(store, "first", 3).hashes.at("values"), second.hashes.at("values"));
  });
  EXPECT_FALSE(has("manifest-1"));
  EXPECT_EQ(store.parts_of("job", committed).size(), 1U);
}

TEST_F(Checkpoints, ARestoreBelievesTheDiskAndNotTheMemory) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  replace_file(store.root() / "job" / "parts" / "1-1-0", "torn");
  EXPECT_TRUE(
      store.begin_attempt("job", "second", {.attempt = 1, .epoch = 1, .parts = 1, .token = "first"}).empty());
}

TEST_F(Checkpoints, AReadErrorThatLastsDoesNotStopTheJobForGood) {
  store.begin_attempt("job", "first", {});
  save(store, "first", 1);
  const Checkpoint committed{.attempt = 1, .epoch = 1, .parts = 1, .token = "first"};
  with_unreadable("1-1-0", [&] {
    for (int tries = 0; tries < 7; ++tries) EXPECT_ANY_THROW(store.begin_attempt("job", "next", committed));
    EXPECT_TRUE(store.begin_attempt("job", "next", committed).empty());
    EXPECT_NE(store.why_withheld("job", committed), "");
  });
  EXPECT_EQ(store.begin_attempt("job", "last", committed).size(), 1U);
  EXPECT_EQ(store.why_withheld("job", committed), "");
}

TEST_F(Checkpoints, AFileThatNodesCannotReadIsWithheldUntilAnotherMachineReplacesIt) {
  store.begin_attempt("job", "first", {});
  const SavedPart part = save(store, "first", 1);
  const Checkpoint committed{1, 1, 1, "first"};
  for (int tries = 0; tries < 100; ++tries) store.note_read_error("job", {part}, "values", "a bad sector");
  EXPECT_TRUE(store.begin_attempt("job", "second", committed).empty());
  EXPECT_EQ(store.why_withheld("job", committed), "a bad sector");
  EXPECT_TRUE(has("values") && store.parts_of("job", committed).empty());

  CheckpointStore other(dir / "other");
  other.begin_attempt("job", "first", {});
  save(other, "first", 1);
  FileSizes lacking;
  receive([&](Connection& receiver) {
    lacking = CheckpointStore::offer(receiver, "job", "second", {part});
    other.send_offered(receiver, "job", lacking);
  }).get();
  EXPECT_EQ(lacking, (FileSizes{{"values", 5}}));
  EXPECT_EQ(store.begin_attempt("job", "third", committed).size(), 1U);
}

TEST_F(Checkpoints, AFailedSyncIsRememberedUnderEveryNameOfTheFile) {
  store.begin_attempt("job", "first", {});
  for (const char* name : {"first-name", "second-name"})
    fs::create_symlink("/dev/null", store.files_of("job") / name);  // which cannot be synced
  EXPECT_THROW(store.sync_files("job", {{.files = {{"first-name", 0}}}}, {}), std::system_error);
  EXPECT_THROW(store.sync_files("job", {{.files = {{"second-name", 0}}}}, {}), DamagedFile);
}

TEST_F(Checkpoints, AFileThatHasDecayedIsNotSentAndEndsTheCutsThatNeedIt) {
  // It is an earlier attempt's, as in a repair, or an earlier cut's, as when a partner changes.
  for (const std::string token : {"second", "first"}) {
    CheckpointStore saver(dir / token);
    saver.begin_attempt("job", "first", {});
    SavedPart part = save(saver, "first", 1);
    if (token == "first") part = save(saver, "first", 2);
    if (token != "first") saver.begin_attempt("job", token, {1, 1, 1, "first"});
    store.begin_attempt("job", token, {});
    replace_file(saver.files_of("job") / "values", "wrong");
    const auto send = [&](Connection& receiver) {
      saver.send_offered(receiver, "job", CheckpointStore::offer(receiver, "job", token, {part}));
    };
    EXPECT_THROW(receive(send).get(), DamagedFile) << token;
    EXPECT_FALSE(has("values"));
    std::vector<SavedPart> next{{.epoch = 3, .token = token, .files = {{"values", 0}}}};
    EXPECT_THROW(saver.measure("job", next), DamagedFile);
  }
}

TEST_F(Checkpoints, ALateCopyOfADeletedJobLeavesNoFile) {
  CheckpointStore late(dir / "late");
  late.begin_attempt("job", "deleted", {});
  const SavedPart part = save(late, "deleted", 1);
  store.begin_attempt("job", "current", {});

  const auto send = [&](Connection& receiver) {
    late.send_offered(receiver, "job", CheckpointStore::offer(receiver, "job", "deleted", {part}));
  };
  EXPECT_ANY_THROW(receive(send).get());
  EXPECT_EQ(refusal, "the attempt is over");
  EXPECT_TRUE(list_folder(store.files_of("job")).empty());
}

TEST_F(Checkpoints, AFileWhosePartNeverComesGoesWithItsCheckpoint) {
  store.begin_attempt("job", "first", {});
  send_ahead(1, "of-an-abandoned-part");
  send_ahead(2, "of-a-part-that-went-elsewhere");
  send_ahead(2, "values");
  store.collect("job", {.attempt = 1, .abandoned_epoch = 1});
  EXPECT_FALSE(has("of-an-abandoned-part"));
  EXPECT_TRUE(has("of-a-part-that-went-elsewhere"));

  save(store, "first", 3);
  send_ahead(4, "of-the-next-part");
  store.collect("job", {.attempt = 1, .committed = {.attempt = 1, .epoch = 3, .parts = 1, .token = "first"}});
  EXPECT_FALSE(has("of-a-part-that-went-elsewhere"));
  EXPECT_TRUE(has("values"));
  EXPECT_TRUE(has("of-the-next-part"));
}

TEST_F(Checkpoints, AYoungCutIsKeptBesideTheCheckpoint) {
  store.begin_attempt("job", "first", {});
  for (const std::int64_t epoch : {1, 2, 3, 4}) save(store, "first", epoch);
  const Checkpoint committed{1, 1, 1, "first"};
  const Checkpoint young{1, 3, 1, "first"};
  store.collect("job", {.attempt = 1, .committed = committed, .abandoned_epoch = 4, .young = young});
  EXPECT_FALSE(has("manifest-2") || has("manifest-4"));
  EXPECT_EQ(store.begin_attempt("job", "second", committed, young).size(), 2U);
  EXPECT_EQ(store.begin_attempt("job", "third", committed).size(), 1U);
}

TEST_F(Checkpoints, WhatHasComeOfAPendingCutStaysUntilANewerCutIsRecorded) {
  store.begin_attempt("job", "first", {});
  for (const std::int64_t epoch : {1, 2}) save(store, "first", epoch);
  send_ahead(2, "ahead");
  const Checkpoint committed{1, 1, 1, "first"};
  EXPECT_EQ(store.begin_attempt("job", "second", committed, {}, {1, 2, 1, "first"}).size(), 2U);
  store.collect("job", {.attempt = 2, .committed = committed});
  EXPECT_TRUE(has("manifest-1") && has("manifest-2") && has("ahead"));
  store.collect("job", {.attempt = 2, .committed = committed, .young = {2, 1, 1, "second"}});
  EXPECT_FALSE(has("manifest-2") || has("ahead"));
}

TEST_F(Checkpoints, ARepairGoesOnFromItsLastByteInTheNextAttempt) {
  CheckpointStore heir(dir / "heir");
  heir.begin_attempt("job", "second", {});
  const std::string bytes = std::string(std::size_t{1} << 20, 'a') + "end";
  for (const char* name : {"whole", "broken"}) replace_file(heir.files_of("job") / name, bytes);
  const Checkpoint committed{1, 1, 2, "first"};
  const auto hold = [&](std::uint32_t attempt, const std::string& token) {
    store.begin_attempt("job", token, committed);
    const SavedPart piece{
        .attempt = attempt, .machine = "heir", .files = {{"whole", bytes.size()}, {"broken", bytes.size()}}};
    FileSizes lacking;
    receive([&](Connection& receiver) {
      lacking = CheckpointStore::ask_to_hold(receiver, "job", token, piece);
    }).get();
    return lacking.size();
  };
  const auto send = [&](const std::string& token, const std::string& name, std::size_t most_bytes) {
    std::size_t sent = 0;
    const auto count = [&](std::string_view chunk) {
      if (sent >= most_bytes) throw std::runtime_error("the attempt is over");
      sent += chunk.size();
    };
    (void)receive([&](Connection& receiver) {
      heir.send_ahead(receiver, "job", token, {.files = {{name, bytes.size()}}}, 0, count);
    });
    return sent;
  };
  ASSERT_EQ(hold(2, "second"), 2U);
  send("second", "whole", SIZE_MAX);
  send("second", "broken", bytes.size() - 3);
  store.collect("job", {.attempt = 2, .committed = committed, .young = {2, 5, 2, "second"}});

  EXPECT_EQ(hold(3, "third"), 1U);
  EXPECT_EQ(store.senders("job"), Names{"heir"});
  EXPECT_LT(send("third", "broken", SIZE_MAX), bytes.size());
  EXPECT_TRUE(read_whole_file(store.files_of("job") / "broken") == bytes);

  store.collect("job", {.attempt = 3, .committed = {3, 1, 2, "third"}});
  EXPECT_TRUE(list_folder(store.files_of("job")).empty());
}

TEST_F(Checkpoints, AFileIsRefusedIfThoseBehindItWouldNotFit) {
  store.begin_attempt("job", "first", {});
  EXPECT_ANY_THROW(send_ahead(1, "values", fs::space(dir).capacity));
  EXPECT_EQ(refusal, "its disk is full");
  EXPECT_FALSE(has("values"));
}

}  // namespace
}  // namespace troth::keeper
