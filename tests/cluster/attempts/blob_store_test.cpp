#include "folder/blob_store.hpp"

#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "control/addresses.hpp"
#include "scratch_folder.hpp"

namespace troth::keeper {
namespace {

Blob blob_of(std::string_view text) {
  Checksum checksum;
  checksum.add(text);
  return checksum.blob();
}

class Blobs : public InScratchFolder {
 protected:
  Blob upload(
      std::string_view text, const Action& meanwhile = [] {}) {
    const auto fill = [&](const Sink& sink) {
      meanwhile();
      sink(text);
    };
    return store.add(fill, blob_of(text));
  }

  fs::path keep(const Blob& blob) { return store.keep("job", blob, 0, {1, 1}, {}); }

  BlobStore store{dir, tls, {.bytes = 0, .grace = {}}};
};

TEST_F(Blobs, AKeptFileThatCannotBeReadStaysAndIsNotCalledLost) {
  const Blob blob = upload("the result");
  const fs::path path = keep(blob);
  store.drop_cached(blob);
  // Through this link, every call on the file fails for as long as `way` leads to itself.
  fs::rename(path, dir / "file");
  fs::create_symlink(dir / "way", path);
  fs::create_symlink(dir / "way", dir / "way");
  store.scrub({});
  EXPECT_EQ(store.damage(), 1U);
  EXPECT_THROW(keep(blob), std::system_error);

  fs::rename(dir / "file", dir / "way");
  EXPECT_EQ(read_whole_file(keep(blob)), "the result");
}

TEST_F(Blobs, ADamagedKeptFileStaysUntilASoundOneReplacesIt) {
  const Blob blob = upload("the result");
  const fs::path path = keep(blob);
  store.drop_cached(blob);
  replace_file(path, "the resulk");
  store.scrub({});
  store.scrub({});
  EXPECT_EQ(store.damage(), 1U);
  EXPECT_THROW(keep(blob), NoCopy);
  EXPECT_EQ(read_whole_file(path), "the resulk");
  EXPECT_EQ(read_whole_file(keep(upload("the result"))), "the result");
}

TEST_F(Blobs, AnUploadStaysWhileOthersFollowIt) {
  const Blob first = upload("first input");
  const Blob second = upload("second input", [&] { store.scrub({}); });
  upload("third input", [&] { store.scrub({}); });
  EXPECT_TRUE(store.find(first) && store.find(second));
  store.scrub({});
  EXPECT_FALSE(store.find(first) || store.find(second));
}

// `fetch` is given a blob and a source that trickles it. After `end`, another caller must not wait for it.
void expect_to_give_way(BlobStore& store, const Tls& tls,
                        const std::function<void(const Blob&, const std::string&)>& fetch,
                        const std::function<void()>& end) {
  const Blob blob = blob_of(std::string(std::size_t{1} << 20, 'x'));
  const Listener listener = listen_on("127.0.0.1", {});
  auto earlier = std::async(std::launch::async, fetch, blob, Endpoint{"127.0.0.1", listener.port}.text());
  Connection thin(tls, Descriptor(::accept(listener.socket.get(), nullptr, nullptr)));
  (void)thin.receive();
  thin.send({{"found", true}});
  end();
  auto later = std::async(std::launch::async, [&] { store.obtain(blob, "", {}); });
  try {
    const std::string kibibyte(1024, 'x');
    for (int sent = 0; sent < 1024; ++sent) {
      if (later.wait_for(std::chrono::milliseconds(20)) == std::future_status::ready) break;
      thin.send_bytes(kibibyte);
    }
  } catch (const NetworkError&) {
    SUCCEED() << "it has hung up";
  }
  EXPECT_THROW(later.get(), NoCopy);
  EXPECT_THROW(earlier.get(), std::runtime_error);
}

TEST_F(Blobs, AFetchForAnAttemptThatIsOverGivesWayToOneFromAnotherSource) {
  std::atomic<bool> over = false;
  const auto fetch = [&](const Blob& blob, const std::string& source) {
    store.obtain(blob, source, {}, over);
  };
  expect_to_give_way(store, tls, fetch, [&] { over = true; });
}

TEST_F(Blobs, SoDoesACopyThatAnEarlierCoordinatorAskedFor) {
  const auto fetch = [&](const Blob& blob, const std::string& source) {
    store.keep("job", blob, 0, {1, 1}, {source});
  };
  expect_to_give_way(store, tls, fetch, [&] { store.note_term(2); });
}

TEST_F(Blobs, TheCacheLosesOnlyItsOwnFiles) {
  replace_file(dir / "cache" / "notes.txt", "the user's");
  store.scrub({});
  store.scrub({});
  EXPECT_TRUE(fs::exists(dir / "cache" / "notes.txt"));
}

TEST_F(Blobs, AnAuditPassesOnlyTheFileThatWasObtained) {
  const Blob blob = upload("the program");
  const fs::path path = store.obtain(blob, "", {});
  const Descriptor held(path, O_RDONLY);
  const Fingerprint obtained = fingerprint(path).value_or(Fingerprint{});
  upload("the program");
  EXPECT_TRUE(store.is_intact(blob, obtained));
  replace_file(path, "the program");
  EXPECT_FALSE(store.is_intact(blob, obtained));
}

TEST_F(Blobs, AKeptFileIsCopiedWhereItCannotBeLinked) {
  const fs::path elsewhere = dir / "elsewhere";
  fs::create_directory(elsewhere);
  const Blob blob = upload("the result");
  // What is linked is then a symbolic link, as some file systems would make of it.
  fs::copy_file(dir / "cache" / blob.hash, elsewhere / "file");
  fs::remove(dir / "cache" / blob.hash);
  fs::create_symlink(elsewhere / "file", dir / "cache" / blob.hash);
  const fs::path path = keep(blob);
  discard(elsewhere);
  EXPECT_EQ(read_text(path), "the result");
}

TEST_F(Blobs, ADraftIsPrivateFromTheStart) {
  const mode_t mask = ::umask(0);
  const Draft draft(dir);
  ::umask(mask);
  EXPECT_EQ(fs::status(draft.path()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace
}  // namespace troth::keeper
