#include "folder/blob_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "control/loop.hpp"
#include "control/variables_file.hpp"
#include "folder/config.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::uint64_t catalog_room_bytes = std::uint64_t{32} << 20;
constexpr std::uint64_t catalog_room_files = 64;
constexpr Duration recheck_period = 6h;
constexpr Duration least_doubt_period = 2s;
constexpr Duration least_idle_time = 2s;
constexpr Duration longest_upload = 7 * 24h;
constexpr std::ptrdiff_t files_scrubbed_at_once = 1000;
constexpr Duration scrub_period_each_file = 200us;  // beyond those, so as to take a few percent of a core
constexpr std::size_t hash_digits = 32;
constexpr std::size_t passed_chunk_bytes = std::size_t{256} << 10;

class DamagedCopy : public Refusal {
 public:
  using Refusal::Refusal;
};

// False, too, if the check meets a read error.
bool surely(const std::function<bool()>& check) {
  try {
    return check();
  } catch (const std::system_error&) {
    return false;
  }
}

// Some file systems refuse a link between folders, and some make a symbolic one.
bool hard_link(const fs::path& file, const fs::path& name) {
  return ::link(file.c_str(), name.c_str()) == 0 && fs::is_regular_file(fs::symlink_status(name));
}

bool is_hash(const std::string& name) {
  return name.size() == hash_digits && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

std::string hash_of_kept(const fs::path& path) {
  const std::string name = path.filename();
  return name.substr(name.rfind('.') + 1);
}

}  // namespace

std::optional<Fingerprint> fingerprint(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    if (means_absence({errno, std::generic_category()})) return std::nullopt;
    throw_errno("cannot look at " + path.string());
  }
  return {{static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec,
           status.st_mtim.tv_nsec}};
}

bool download(Connection& source, const Blob& blob, const Sink& sink, bool expected) {
  const Json answer = source.call("fetch", {{"blob", blob}, {"expected", expected}});
  if (!answer.value("found", false)) return false;
  Checksum checksum;
  // The asker may have its size from a damaged copy.
  source.receive_bytes(answer.value("bytes", blob.bytes), [&](std::string_view bytes) {
    checksum.add(bytes);
    sink(bytes);
  });
  if (checksum.blob().hash != blob.hash) throw DamagedCopy("the copy is damaged");
  return true;
}

BlobStore::BlobStore(const fs::path& dir, Tls tls, CacheBudget budget)
    : cache_(dir / "cache"), kept_(dir / kept_folder), caller_(std::move(tls)), budget_(budget) {
  make_private_folder(cache_);
  make_private_folder(kept_);
  for (const fs::path& node : read_folder(kept_)) {
    for (const fs::path& file : read_folder(node)) stamps_[file] = {};
  }
  keeps_files_ = !stamps_.empty();
  for (const fs::path& file : list_folder(cache_)) {
    if (file.filename().string().starts_with(".draft-")) discard(file);
  }
}

bool BlobStore::is_sound(const fs::path& path, const std::string& hash) {
  const auto seen = fingerprint(path);
  if (!seen) return false;
  std::unique_lock lock(mutex_);
  const auto known = verified_.find(*seen);
  const bool matches = known != verified_.end() && known->second.hash == hash;
  if (matches && now() < known->second.at + recheck_period) return true;
  lock.unlock();
  if (matches) evict(path);
  return verify(path, hash);
}

bool BlobStore::verify(const fs::path& path, const std::string& hash) {
  const auto seen = fingerprint(path);
  if (!seen) return false;
  std::unique_lock lock(mutex_);
  const auto known = verified_.find(*seen);
  // They follow from the hash, and a program is read again at every checkpoint.
  auto checksums =
      known != verified_.end() && known->second.hash == hash ? known->second.checksums : std::nullopt;
  lock.unlock();
  Survey found;
  try {
    found = checksums ? Survey{identify(path), std::move(*checksums)} : survey(path);
  } catch (const std::system_error& error) {
    distrust(path);
    if (!means_absence(error.code())) throw;
  }
  const bool sound = found.blob.hash == hash;
  lock.lock();
  if (sound) {
    verified_[*seen] = {hash, now(), std::move(found.checksums)};
  } else {
    verified_.erase(*seen);
  }
  return sound;
}

bool BlobStore::is_intact(const Blob& blob, const Fingerprint& obtained) {
  const fs::path path = cache_ / plain_name(blob.hash);
  return verify(path, blob.hash) && fingerprint(path) == obtained;
}

bool BlobStore::is_synced(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  const auto kept = stamps_.find(path);
  return kept != stamps_.end() && kept->second != Stamp{};
}

void BlobStore::require_room(std::uint64_t bytes) {
  const auto is_full = [&] { return fs::space(cache_.parent_path()).available < bytes + catalog_room_bytes; };
  for (auto files = is_full() ? idle_files() : std::vector<Cached>(); !files.empty() && is_full();
       files.pop_back()) {
    std::unique_lock lock(mutex_);
    // One that was used since the last scrub began may be in use.
    const Duration least = now() - in_use_at_ + least_idle_time;
    const bool is_result = results_.contains(files.back().path.filename());
    lock.unlock();
    if (std::error_code ignored; !is_result && fs::hard_link_count(files.back().path, ignored) == 1)
      drop_if_idle_for(files.back(), least);
  }
  if (is_full()) throw Refusal("the disk is full");
  require_inodes();
}

void BlobStore::require_inodes() const {
  struct statvfs disk {};
  if (::statvfs(cache_.parent_path().c_str(), &disk) == 0 && disk.f_files > 0 &&
      disk.f_favail < catalog_room_files)
    throw Refusal("the disk is full: it has no inodes to spare");
}

void BlobStore::remember(const fs::path& path, const std::string& hash) {
  const auto seen = fingerprint(path);
  const std::lock_guard lock(mutex_);
  if (seen) verified_[*seen] = {hash, now()};
  arrived_.notify_all();
}

void BlobStore::distrust(const fs::path& path) {
  std::optional<Fingerprint> seen;
  if (!surely([&] { return (seen = fingerprint(path)).has_value(); })) return;
  const std::lock_guard lock(mutex_);
  verified_.erase(*seen);
}

bool BlobStore::condemn(const fs::path& path) {
  if (std::error_code ignored; fs::hard_link_count(path, ignored) == 1) distrust(path);
  // Unlike discard(), this needs no descriptor.
  if (::unlink(path.c_str()) != 0) discard(path);
  if (!surely([&] { return !fingerprint(path); })) return false;
  const std::lock_guard lock(mutex_);
  stamps_.erase(path);
  doubted_.erase(path);
  unsynced_.erase(path);
  keeps_files_ = !stamps_.empty();
  return true;
}

bool BlobStore::ByHash::operator()(std::string_view left, std::string_view right) const {
  const auto key = [](std::string_view path) {
    return std::tuple(path.substr(path.size() - std::min(path.size(), hash_digits)), path.size(), path);
  };
  return key(left) < key(right);
}

std::vector<fs::path> BlobStore::copies_of(const Blob& blob) {
  std::vector<fs::path> paths{cache_ / plain_name(blob.hash)};
  const std::lock_guard lock(mutex_);
  for (auto kept = stamps_.lower_bound(blob.hash); kept != stamps_.end() && kept->first.ends_with(blob.hash);
       ++kept)
    paths.emplace_back(kept->first);
  return paths;
}

BlobStore::Search BlobStore::search(const Blob& blob) {
  Search result;
  std::set<std::optional<Fingerprint>> tried;
  const auto is_good = [&](const fs::path& path) {
    try {
      if (tried.insert(fingerprint(path)).second && is_sound(path, blob.hash)) result.path = path;
    } catch (const std::system_error&) {
      result.error = std::current_exception();
    }
    return result.path.has_value();
  };
  if (is_good(cache_ / plain_name(blob.hash))) {
    const std::lock_guard lock(mutex_);
    last_used_[blob.hash] = now();
    return result;
  }
  for (const fs::path& path : copies_of(blob)) {
    if (is_good(path)) break;
  }
  return result;
}

std::optional<fs::path> BlobStore::find(const Blob& blob) { return search(blob).path; }

Blob BlobStore::add(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected) {
  if (!expected) {
    Blob result = admit(fill, expected);
    const std::lock_guard lock(mutex_);
    results_.insert(result.hash);
    return result;
  }
  {
    const std::lock_guard lock(mutex_);
    ++uploads_;
    uploaded_.insert(expected->hash);
  }
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    const std::lock_guard lock(mutex_);
    --uploads_;
    upload_ended_ = now();
  });
  return admit(fill, expected);
}

void BlobStore::adopt(const fs::path& file, const std::string& hash) {
  const fs::path path = cache_ / plain_name(hash);
  if (::rename(file.c_str(), path.c_str()) != 0) add([&](const Sink& sink) { consume_chunks(file, sink); });
  if (!verify(path, hash)) {
    condemn(path);
    throw std::runtime_error(file.string() + " changed on the disk after it was written");
  }
  const std::lock_guard lock(mutex_);
  results_.insert(hash);
}

void BlobStore::note_wanted(const Blob& blob) {
  const std::lock_guard lock(mutex_);
  uploaded_.erase(blob.hash);
}

Blob BlobStore::admit(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected) {
  fs::create_directories(cache_);
  Draft draft(cache_);
  draft.expect_sync();
  const Sink append =
      expected ? arrive(draft, *expected, "", [] { return false; }) : std::bind_front(&Draft::append, &draft);
  fill(append);
  if (expected && draft.blob().hash != expected->hash)
    throw Refusal("the file changed while it was being sent");
  return admit(draft);
}

Blob BlobStore::admit(Draft& draft) {
  Blob blob = draft.blob();
  const fs::path path = cache_ / blob.hash;
  fs::permissions(draft.path(), fs::perms::owner_all);
  {
    const std::lock_guard lock(mutex_);
    last_used_[blob.hash] = now();
  }
  for (;;) {
    const auto seen = fingerprint(path);
    if (surely([&] { return verify(path, blob.hash); })) return blob;
    const std::lock_guard lock(admitting_);
    if (fingerprint(path) != seen) continue;
    draft.publish_private(path);
    remember(path, blob.hash);
    return blob;
  }
}

Sink BlobStore::arrive(Draft& draft, const Blob& blob, const std::string& source,
                       std::function<bool()> is_over) {
  const auto arrival = std::make_shared<Arrival>(Arrival{Descriptor(draft.path(), O_RDONLY), source});
  const std::shared_ptr<void> ending(nullptr, [this, arrival, blob](void*) {
    const std::lock_guard lock(mutex_);
    arrival->over = true;
    arrivals_.erase(blob.hash);
    arrived_.notify_all();
  });
  return [this, &draft, blob, arrival, ending, is_over = std::move(is_over)](std::string_view bytes) {
    draft.append(bytes);
    const std::lock_guard lock(mutex_);
    if (is_over() && arrival->holds_up_another) throw std::runtime_error("the attempt is over");
    arrival->bytes += bytes.size();
    arrivals_[blob.hash] = arrival;
    arrived_.notify_all();
  };
}

bool BlobStore::fetch_from(const std::string& address, const Blob& blob, bool expected,
                           const std::atomic<bool>& over) {
  std::unique_ptr<Connection> source = caller_.connect(address, expected ? 2 * usual_timeout : usual_timeout);
  fs::create_directories(cache_);
  Draft draft(cache_);
  draft.expect_sync();
  const Sink append = arrive(draft, blob, address, [&] { return over.load(); });
  if (!download(*source, blob, append, expected)) return false;
  caller_.keep(address, std::move(source));
  admit(draft);
  return true;
}

void BlobStore::fetch(const Blob& blob, const std::string& relay, const Names& sources,
                      const std::atomic<bool>& over) {
  require_room(blob.bytes);
  Names addresses = sources;
  if (!relay.empty()) addresses.insert(addresses.begin(), relay);
  std::string unanswered;
  std::string refused;
  // Damage on the way breaks a connection, so each source gets a second try.
  for (std::size_t next = 0, sources_count = addresses.size(); next < addresses.size(); ++next) {
    const std::string address = addresses[next];
    try {
      if (fetch_from(address, blob, address == relay, over)) return;
    } catch (const DamagedCopy&) {
      continue;
    } catch (const Refusal& refusal) {
      refused = refusal.what();
    } catch (const NetworkError& error) {
      unanswered = error.what();
      if (next < sources_count && error.cause() == NetworkError::Cause::closed) addresses.push_back(address);
    }
  }
  if (!unanswered.empty()) throw NetworkError(NetworkError::Cause::silent, unanswered);
  if (!refused.empty()) throw UnreadableCopy(refused);
  throw NoCopy(blob.hash);
}

fs::path BlobStore::obtain(const Blob& blob, const std::string& relay, const Names& sources,
                           const std::atomic<bool>& over) {
  {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, [&] {
      if (const auto found = arrivals_.find(blob.hash); found != arrivals_.end()) {
        Arrival& earlier = *found->second;
        if (earlier.source != relay && std::ranges::count(sources, earlier.source) == 0)
          earlier.holds_up_another = true;
      }
      return fetching_.insert(blob.hash).second;
    });
  }
  const std::shared_ptr<void> turn(nullptr, [&](void*) {
    const std::lock_guard lock(mutex_);
    fetching_.erase(blob.hash);
    arrived_.notify_all();
  });
  note_wanted(blob);
  fs::path cached = cache_ / blob.hash;
  Search here = search(blob);
  for (; here.path; here = search(blob)) {
    const fs::path& found = *here.path;
    if (!surely([&] { return verify(found, blob.hash); })) continue;
    if (found != cached) admit([&](const Sink& sink) { read_chunks(found, sink); }, blob);
    return cached;
  }
  try {
    fetch(blob, relay, sources, over);
  } catch (const NoCopy&) {
    here.throw_if_unsure();
    throw;
  }
  return cached;
}

void BlobStore::serve(Connection& client, const Json& request) {
  const Blob blob = request.at("blob");
  Search here;
  const std::optional<fs::path>& path = here.path;
  std::shared_ptr<Arrival> arrival;
  Descriptor file;
  // A file leaves the cache as it is kept, which may be just after it was found there.
  const auto opens = [&] {
    while ((here = search(blob)).path) {
      file = Descriptor(::open(path->c_str(), O_RDONLY | O_CLOEXEC));
      if (file.get() >= 0) return true;
      if (errno != ENOENT) throw_errno("cannot open " + path->string());
    }
    return false;
  };
  note_wanted(blob);
  client.send(client.keep_alive([&]() -> Json {
    // The asker may have heard of an attempt before this machine did.
    const Instant patience = now() + 2s;
    while (!opens() && request.value("expected", false)) {
      std::unique_lock lock(mutex_);
      if (arrivals_.contains(blob.hash)) arrival = arrivals_[blob.hash];
      if (arrival) break;
      if (now() > patience && !fetching_.contains(blob.hash)) break;
      arrived_.wait_for(lock, 20ms);
      if (now() > patience + 1min) break;
    }
    if (!arrival) here.throw_if_unsure();
    if (!path) return {{"found", arrival != nullptr}};
    struct stat status {};
    if (::fstat(file.get(), &status) != 0) throw_errno("cannot look at " + path->string());
    return {{"found", true}, {"bytes", status.st_size}};
  }));
  if (arrival) return pass_on(client, blob, *arrival);
  if (path) read_checking(file, *path, blob, std::bind_front(&Connection::send_bytes, &client));
}

bool BlobStore::read_checking(const Descriptor& file, const fs::path& path, const Blob& blob,
                              const Sink& sink) {
  Checksum checksum;
  read_open_file(file, path, [&](std::string_view bytes) {
    checksum.add(bytes);
    sink(bytes);
  });
  if (checksum.blob().hash == blob.hash) return true;
  distrust(path);
  return false;
}

launch::InputChecksums BlobStore::checksums_of(const Blob& blob) {
  while (const std::optional<fs::path> path = find(blob)) {
    const Fingerprint seen = fingerprint(*path).value_or(Fingerprint{});
    std::unique_lock lock(mutex_);
    if (const auto known = verified_.find(seen); known != verified_.end() && known->second.checksums)
      return *known->second.checksums;
    lock.unlock();
    (void)verify(*path, blob.hash);
  }
  throw NoCopy(blob.hash);
}

std::optional<std::string> BlobStore::read_extents(const std::string& job, const Blob& blob,
                                                   std::span<const launch::Extent> extents) {
  const std::string name = plain_name(kept_name(job, blob));
  std::optional<std::string> bytes;
  for (const fs::path& path : {kept_ / "node0" / name, kept_ / "node1" / name, cache_ / blob.hash}) {
    if (::access(path.c_str(), F_OK) != 0) continue;
    if (surely([&] { return (bytes = keeper::read_extents(path, extents)).has_value(); })) break;
    distrust(path);
  }
  return bytes;
}

// The bytes are unchecked as yet, but the asker checks them too.
void BlobStore::pass_on(Connection& client, const Blob& blob, const Arrival& arrival) {
  std::string chunk(passed_chunk_bytes, '\0');
  for (std::uint64_t sent = 0; sent < blob.bytes;) {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, [&] { return arrival.bytes > sent || arrival.over; });
    const std::size_t wanted = std::min<std::uint64_t>(arrival.bytes - sent, chunk.size());
    lock.unlock();
    const ssize_t count = ::pread(arrival.file.get(), chunk.data(), wanted, static_cast<off_t>(sent));
    if (count <= 0) throw NetworkError(NetworkError::Cause::closed, "the rest of a file did not arrive");
    client.send_bytes({chunk.data(), static_cast<std::size_t>(count)});
    sent += static_cast<std::uint64_t>(count);
  }
}

void BlobStore::note_term(std::uint64_t term) {
  const std::lock_guard lock(mutex_);
  if (term <= term_) return;
  term_ = term;
  *std::exchange(term_over_, std::make_shared<std::atomic<bool>>()) = true;
}

fs::path BlobStore::keep(const std::string& job, const Blob& blob, unsigned node, Stamp stamp,
                         const Names& sources) {
  const fs::path folder = kept_ / ("node" + std::to_string(node));
  fs::path path = folder / plain_name(kept_name(job, blob));
  note_term(stamp.term);
  std::unique_lock keeping(keeping_);
  std::unique_lock lock(mutex_);
  const bool unsynced = unsynced_.contains(path);
  const auto over = stamp.term < term_ ? std::make_shared<std::atomic<bool>>(true) : term_over_;
  lock.unlock();
  if (unsynced || !surely([&] { return is_sound(path, blob.hash); })) {
    const fs::path cached = cache_ / blob.hash;
    // The copy is read back, so a cached file that was sound need not be read before that too.
    for (bool trusts_cache = true;; trusts_cache = false) {
      keeping.unlock();
      if (!trusts_cache || find(blob) != cached) {
        (void)obtain(blob, "", sources, *over);
        trusts_cache = false;
      }
      keeping.lock();
      make_private_folder(folder);
      try {
        place_copy(cached, blob, node == 0 && !unsynced, path);
        break;
      } catch (const std::runtime_error&) {
        if (!trusts_cache || surely([&] { return !fs::exists(cached) || verify(cached, blob.hash); })) throw;
      }
    }
  } else if (!is_synced(path)) {
    sync_kept(path);
  }
  lock.lock();
  stamps_[path] = std::max(stamps_[path], stamp);
  doubted_.erase(path);
  uploaded_.erase(blob.hash);
  keeps_files_ = true;
  return path;
}

// Whatever had the name stays until this copy is on the disk and has been read back.
void BlobStore::place_copy(const fs::path& cached, const Blob& blob, bool may_link, const fs::path& target) {
  Draft link(cache_);
  fs::remove(link.path());
  std::optional<Draft> copy;
  if (!may_link || !hard_link(cached, link.path())) {
    if (blob.bytes > catalog_room_bytes) require_room(blob.bytes);
    copy.emplace(cache_);
    read_chunks(cached, [&](std::string_view bytes) { copy->append(bytes); });
    copy->close();
  }
  Draft& draft = copy ? *copy : link;
  const OpenFile file(draft.path(), O_RDONLY);
  try {
    file.sync();
  } catch (const std::system_error&) {
    // After a failed sync Linux marks the pages clean, so a second one would succeed and prove nothing.
    if (!copy) drop_cached(blob);
    throw;
  }
  // The cached file may be old, and Linux forgets a failed write once it has evicted the file.
  if (!verify(draft.path(), blob.hash)) throw std::runtime_error(cached.string() + " is damaged");
  draft.publish_private(target);
  {
    const std::lock_guard lock(mutex_);
    stamps_.try_emplace(target);
    keeps_files_ = true;
    unsynced_.insert(target);
  }
  file.sync();  // a rename may change the inode too
  sync_name(target);
  const std::lock_guard lock(mutex_);
  unsynced_.erase(target);
}

// For a file that an earlier keeper left.
void BlobStore::sync_kept(const fs::path& path) {
  const OpenFile file(path, O_RDONLY);
  try {
    file.sync();
  } catch (const std::system_error&) {
    const std::lock_guard lock(mutex_);
    unsynced_.insert(path);
    throw;
  }
  sync_name(path);
}

std::set<std::string> BlobStore::sound_among(const std::set<std::string>& names) {
  std::set<std::string> sound;
  std::set<std::optional<Fingerprint>> read;  // many jobs may have links to one program
  for (const fs::path& node : list_folder(kept_)) {
    for (const std::string& name : names) {
      const fs::path path = node / plain_name(name);
      const auto reads_right = [&] {
        if (!read.insert(fingerprint(path)).second) return is_sound(path, hash_of_kept(path));
        evict(path);
        return verify(path, hash_of_kept(path));
      };
      if (surely(reads_right)) sound.insert(name);
    }
  }
  return sound;
}

std::vector<fs::path> BlobStore::kept_files() {
  const std::lock_guard lock(mutex_);
  std::vector<fs::path> files;
  for (const auto& [path, stamp] : stamps_) files.emplace_back(path);
  return files;
}

std::optional<bool> BlobStore::was_sound(const fs::path& path) {
  std::optional<Fingerprint> seen;
  if (!surely([&] { return (seen = fingerprint(path)).has_value(); })) return false;
  const std::lock_guard lock(mutex_);
  if (const auto known = verified_.find(*seen); known != verified_.end())
    return known->second.hash == hash_of_kept(path);
  return doubted_.contains(path) ? std::optional(false) : std::nullopt;
}

bool BlobStore::release(const std::set<std::string>& names, Stamp stamp,
                        const std::function<void(const std::set<std::string>&)>& then) {
  const std::lock_guard keeping(keeping_);
  std::unique_lock lock(mutex_);
  const std::map<fs::path, Stamp> kept(stamps_.begin(), stamps_.end());
  lock.unlock();
  std::set<std::string> gone = names;
  bool complete = true;
  for (const auto& [path, kept_at] : kept) {
    if (!names.contains(path.filename()) || (kept_at < stamp && condemn(path))) continue;
    gone.erase(path.filename());
    complete = complete && kept_at >= stamp;
  }
  then(gone);
  return complete;
}

void BlobStore::drop_cached(const Blob& blob) {
  condemn(cache_ / plain_name(blob.hash));
  const std::lock_guard lock(mutex_);
  results_.erase(blob.hash);
}

bool BlobStore::has_no_variables(const std::string& hash) const {
  return without_variables_.contains(hash) || results_.contains(hash);
}

void BlobStore::drop_cached_variables() {
  for (const fs::path& path : list_folder(cache_)) {
    std::unique_lock lock(mutex_);
    if (has_no_variables(path.filename())) continue;
    lock.unlock();
    if (may_be_variables_file(path, path.filename())) condemn(path);
  }
}

void BlobStore::scrub(const std::set<std::string>& in_use) {
  caller_.prune();
  std::unique_lock lock(mutex_);
  const auto kept = now() < next_scrub_ ? decltype(stamps_)() : stamps_;
  if (!kept.empty())
    next_scrub_ = now() + scrub_period_each_file * (std::ssize(kept) - files_scrubbed_at_once);
  in_use_ = in_use;
  in_use_at_ = now();
  lock.unlock();
  for (const auto& [path, stamp] : kept) scrub_kept(path);
  trim_cache();
}

// A file in doubt is read again now and then, since the fault may be the cable's or the server's.
void BlobStore::scrub_kept(const fs::path& path) {
  const auto reads_right = [&] { return surely([&] { return is_sound(path, hash_of_kept(path)); }); };
  std::unique_lock lock(mutex_);
  const auto doubt = doubted_.find(path);
  const bool was_doubted = doubt != doubted_.end();
  if (was_doubted && now() < doubt->second) return;
  lock.unlock();
  const Instant began = now();
  if (reads_right()) {
    lock.lock();
    damage_ += doubted_.erase(path);  // so that the coordinator looks again
    return;
  }
  const Instant next = now() + std::max<Duration>(least_doubt_period, 20 * (now() - began));
  const std::lock_guard keeping(keeping_);
  if (!was_doubted && reads_right()) return;  // it was being replaced
  lock.lock();
  if (!stamps_.contains(path) || !doubted_.insert_or_assign(path, next).second) return;
  log_line(path.string() + " is missing or damaged, or cannot be read");
  ++damage_;
}

std::vector<BlobStore::Cached> BlobStore::idle_files() {
  std::vector<Cached> files;
  for (const fs::path& path : list_folder(cache_)) {
    const std::string hash = path.filename();
    std::error_code error;
    const std::uint64_t bytes = fs::file_size(path, error);
    std::unique_lock lock(mutex_);
    if (error || !is_hash(hash) || !in_use_ || in_use_->contains(hash)) continue;
    const Instant used = last_used_.try_emplace(hash, now()).first->second;
    const bool more_follow = uploads_ > 0 || now() < upload_ended_ + budget_.grace;
    if (more_follow && uploaded_.contains(hash) && now() < used + longest_upload) continue;
    const bool is_known = has_no_variables(hash);
    lock.unlock();
    files.push_back({used, bytes, path, !is_known && may_be_variables_file(path, hash)});
    lock.lock();
    if (!files.back().may_have_variables && last_used_.contains(hash)) without_variables_.insert(hash);
  }
  std::ranges::sort(files, std::greater(), &Cached::used);
  return files;
}

void BlobStore::drop_if_idle_for(const Cached& file, Duration time) {
  std::unique_lock lock(mutex_);
  const std::string hash = file.path.filename();
  if (now() - last_used_[hash] < time) return;
  last_used_.erase(hash);
  without_variables_.erase(hash);
  uploaded_.erase(hash);
  results_.erase(hash);
  lock.unlock();
  condemn(file.path);
}

void BlobStore::trim_cache() {
  std::uint64_t total = 0;
  for (const Cached& file : idle_files()) {
    total += file.bytes;
    const Duration usual = total > budget_.bytes ? budget_.grace : Duration(24h);
    drop_if_idle_for(file, file.may_have_variables ? least_idle_time : usual);
  }
}

}  // namespace troth::keeper
