#include "keeper/store/blob_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "control/loop.hpp"
#include "keeper/config.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::uint64_t cache_budget_bytes = std::uint64_t{1} << 30;
constexpr std::uint64_t catalog_room_bytes = std::uint64_t{32} << 20;
constexpr Duration recheck_period = 6h;
constexpr std::size_t passed_chunk_bytes = std::size_t{256} << 10;

std::optional<std::array<std::int64_t, 4>> fingerprint(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return {{static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec,
           status.st_mtim.tv_nsec}};
}

std::string hash_of_kept(const fs::path& path) {
  const std::string name = path.filename();
  return name.substr(name.rfind('.') + 1);
}

}  // namespace

bool download(Connection& source, const Blob& blob, const Sink& sink, bool expected) {
  if (!source.call("fetch", {{"blob", blob}, {"expected", expected}}).value("found", false)) return false;
  Checksum checksum;
  source.receive_bytes(blob.bytes, [&](std::string_view bytes) {
    checksum.add(bytes);
    sink(bytes);
  });
  if (checksum.blob().hash != blob.hash) throw Refusal("the copy is damaged");
  return true;
}

BlobStore::BlobStore(const fs::path& dir, Tls tls, DiskWatch& disk)
    : cache_(dir / "cache"), kept_(dir / kept_folder), tls_(std::move(tls)), disk_(disk) {
  make_private_folder(cache_);
  make_private_folder(kept_);
  for (const fs::path& node : list_folder(kept_)) {
    for (const fs::path& file : list_folder(node)) stamps_[file] = {};
  }
  keeps_files_ = !stamps_.empty();
  for (const fs::path& file : list_folder(cache_)) {
    if (file.filename().string().starts_with('.')) discard(file);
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
  // Decay is on the disk, and the page cache would hide it.
  if (matches)
    ::posix_fadvise(Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)).get(), 0, 0, POSIX_FADV_DONTNEED);
  return verify(path, hash);
}

bool BlobStore::verify(const fs::path& path, const std::string& hash) {
  const auto seen = fingerprint(path);
  if (!seen) return false;
  bool sound = false;
  try {
    sound = identify(path).hash == hash;
  } catch (const std::system_error& error) {
    // Running out of descriptors says nothing about the file.
    if (error.code() != std::errc::io_error && error.code() != std::errc::no_such_file_or_directory) throw;
  }
  const std::lock_guard lock(mutex_);
  if (sound) {
    verified_[*seen] = {hash, now()};
  } else {
    verified_.erase(*seen);
  }
  return sound;
}

bool BlobStore::is_intact(const Blob& blob) { return verify(cache_ / plain_name(blob.hash), blob.hash); }

bool BlobStore::is_synced(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  const auto kept = stamps_.find(path);
  return kept != stamps_.end() && kept->second != Stamp{};
}

void BlobStore::require_room(std::uint64_t bytes) const {
  if (fs::space(cache_.parent_path()).available < bytes + catalog_room_bytes)
    throw Refusal("the disk is full");
}

void BlobStore::remember(const fs::path& path, const std::string& hash) {
  const auto seen = fingerprint(path);
  const std::lock_guard lock(mutex_);
  if (seen) verified_[*seen] = {hash, now()};
  arrived_.notify_all();
}

void BlobStore::distrust(const fs::path& path) {
  const auto seen = fingerprint(path);
  const std::lock_guard lock(mutex_);
  if (seen) verified_.erase(*seen);
}

void BlobStore::condemn(const fs::path& path) {
  if (std::error_code ignored; fs::hard_link_count(path, ignored) == 1) distrust(path);
  discard(path);
  const std::lock_guard lock(mutex_);
  stamps_.erase(path);
  keeps_files_ = !stamps_.empty();
}

std::vector<fs::path> BlobStore::copies_of(const Blob& blob) {
  std::vector<fs::path> paths{cache_ / plain_name(blob.hash)};
  const std::lock_guard lock(mutex_);
  for (const auto& [path, stamp] : stamps_) {
    if (path.native().ends_with(blob.hash)) paths.push_back(path);
  }
  return paths;
}

std::optional<fs::path> BlobStore::find(const Blob& blob) {
  if (fs::path cached = cache_ / plain_name(blob.hash); is_sound(cached, blob.hash)) {
    const std::lock_guard lock(mutex_);
    last_used_[blob.hash] = now();
    return cached;
  }
  std::set<std::optional<Fingerprint>> tried;
  for (const fs::path& path : copies_of(blob)) {
    if (tried.insert(fingerprint(path)).second && is_sound(path, blob.hash)) return path;
  }
  return std::nullopt;
}

Blob BlobStore::add(const std::function<void(const Sink&)>& fill, const std::optional<Blob>& expected) {
  fs::create_directories(cache_);
  Draft draft(cache_);
  fill([&](std::string_view bytes) { draft.append(bytes); });
  if (expected && draft.blob().hash != expected->hash)
    throw Refusal("the file changed while it was being sent");
  return admit(draft);
}

Blob BlobStore::admit(Draft& draft) {
  Blob blob = draft.blob();
  fs::permissions(draft.path(), fs::perms::owner_all);
  {
    const std::lock_guard lock(mutex_);
    last_used_[blob.hash] = now();
  }
  draft.publish(cache_ / blob.hash);
  remember(cache_ / blob.hash, blob.hash);
  return blob;
}

bool BlobStore::fetch_from(const std::string& address, const Blob& blob, bool expected) {
  Connection source(tls_, address, expected ? 2 * usual_timeout : usual_timeout);
  fs::create_directories(cache_);
  Draft draft(cache_);
  const auto arrival = std::make_shared<Arrival>(Arrival{Descriptor(draft.path(), O_RDONLY)});
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    const std::lock_guard lock(mutex_);
    arrival->over = true;
    arrivals_.erase(blob.hash);
    arrived_.notify_all();
  });
  const auto append = [&](std::string_view bytes) {
    draft.append(bytes);
    const std::lock_guard lock(mutex_);
    arrival->bytes += bytes.size();
    arrivals_[blob.hash] = arrival;
    arrived_.notify_all();
  };
  if (!download(source, blob, append, expected)) return false;
  admit(draft);
  return true;
}

void BlobStore::fetch(const Blob& blob, const std::string& relay, const Names& sources) {
  require_room(blob.bytes);
  Names addresses = sources;
  if (!relay.empty()) addresses.insert(addresses.begin(), relay);
  std::string unanswered;
  // Damage on the way breaks a connection, so each source gets a second try.
  for (std::size_t next = 0, sources_count = addresses.size(); next < addresses.size(); ++next) {
    const std::string address = addresses[next];
    try {
      if (fetch_from(address, blob, address == relay)) return;
    } catch (const Refusal&) {
      continue;
    } catch (const NetworkError& error) {
      unanswered = error.what();
      if (next < sources_count && error.cause() == NetworkError::Cause::closed) addresses.push_back(address);
    }
  }
  if (unanswered.empty()) throw NoCopy(blob.hash);
  throw NetworkError(NetworkError::Cause::silent, unanswered);
}

fs::path BlobStore::obtain(const Blob& blob, const std::string& relay, const Names& sources) {
  {
    std::unique_lock lock(mutex_);
    arrived_.wait(lock, [&] { return fetching_.insert(blob.hash).second; });
  }
  const std::shared_ptr<void> turn(nullptr, [&](void*) {
    const std::lock_guard lock(mutex_);
    fetching_.erase(blob.hash);
    arrived_.notify_all();
  });
  fs::path cached = cache_ / blob.hash;
  while (const std::optional<fs::path> found = find(blob)) {
    if (!verify(*found, blob.hash)) continue;
    if (*found != cached) add([&](const Sink& sink) { read_chunks(*found, sink); }, blob);
    return cached;
  }
  fetch(blob, relay, sources);
  return cached;
}

void BlobStore::serve(Connection& client, const Json& request) {
  const Blob blob = request.at("blob");
  std::optional<fs::path> path;
  std::shared_ptr<Arrival> arrival;
  client.send(client.keep_alive([&]() -> Json {
    // The asker may have heard of an attempt before this machine did.
    const Instant patience = now() + 2s;
    while (!(path = find(blob)) && request.value("expected", false)) {
      std::unique_lock lock(mutex_);
      if (arrivals_.contains(blob.hash)) arrival = arrivals_[blob.hash];
      if (arrival) break;
      if (now() > patience && !fetching_.contains(blob.hash)) break;
      arrived_.wait_for(lock, 20ms);
      if (now() > patience + 1min) break;
    }
    return {{"found", path || arrival}};
  }));
  if (arrival) return pass_on(client, blob, *arrival);
  if (!path) return;
  Checksum checksum;
  read_chunks(*path, [&](std::string_view bytes) {
    checksum.add(bytes);
    client.send_bytes(bytes);
  });
  if (checksum.blob().hash != blob.hash) distrust(*path);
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

fs::path BlobStore::keep(const std::string& job, const Blob& blob, unsigned node, Stamp stamp,
                         const Names& sources) {
  const fs::path folder = kept_ / ("node" + std::to_string(node));
  fs::path path = folder / plain_name(kept_name(job, blob));
  std::unique_lock keeping(keeping_);
  const bool present = is_sound(path, blob.hash);
  if (!present) {
    keeping.unlock();
    const fs::path cached = obtain(blob, "", sources);
    keeping.lock();
    make_private_folder(folder);
    discard(path);
    if (node == 0) {
      fs::create_hard_link(cached, path);
    } else {
      Draft draft(cache_);
      read_chunks(cached, [&](std::string_view bytes) { draft.append(bytes); });
      if (draft.blob().hash != blob.hash) throw std::runtime_error(cached.string() + " is damaged");
      draft.publish(path);
      remember(path, blob.hash);
    }
  }
  const bool synced = present && is_synced(path);
  try {
    if (!synced) {
      const std::shared_ptr<void> pending = disk_.expect_sync(blob.bytes);
      OpenFile(path, O_RDONLY).sync();
      sync_name(path);
    }
  } catch (const std::system_error&) {
    // After a failed sync Linux marks the pages clean, so a second one would succeed and prove nothing.
    condemn(path);
    drop_cached(blob);
    throw;
  }
  // The cached file may be old, and Linux forgets a failed write once it has evicted the file. So read it
  // again.
  if (!present && !verify(path, blob.hash)) {
    condemn(path);
    drop_cached(blob);
    keeping.unlock();
    return keep(job, blob, node, stamp, sources);
  }
  const std::lock_guard lock(mutex_);
  stamps_[path] = std::max(stamps_[path], stamp);
  keeps_files_ = true;
  return path;
}

void BlobStore::release_all_but(const std::set<std::string>& names, Stamp stamp) {
  const std::lock_guard keeping(keeping_);
  std::unique_lock lock(mutex_);
  const std::map<fs::path, Stamp> kept = stamps_;
  lock.unlock();
  for (const auto& [path, kept_at] : kept) {
    if (kept_at < stamp && !names.contains(path.filename())) condemn(path);
  }
}

void BlobStore::drop_cached(const Blob& blob) { condemn(cache_ / plain_name(blob.hash)); }

void BlobStore::scrub(const std::set<std::string>& in_use) {
  std::unique_lock lock(mutex_);
  const std::map<fs::path, Stamp> kept = stamps_;
  lock.unlock();
  for (const auto& [path, stamp] : kept) {
    if (is_sound(path, hash_of_kept(path))) continue;
    const std::lock_guard keeping(keeping_);
    lock.lock();
    const bool still_kept = stamps_.contains(path);
    lock.unlock();
    if (!still_kept || is_sound(path, hash_of_kept(path))) continue;
    log_line(path.string() + " is missing or damaged");
    condemn(path);
    ++damage_;
  }
  trim_cache(in_use);
}

void BlobStore::trim_cache(const std::set<std::string>& in_use) {
  struct Entry {
    Instant used;
    std::uint64_t bytes;
    fs::path path;
  };
  std::vector<Entry> entries;
  for (const fs::path& path : list_folder(cache_)) {
    const std::string hash = path.filename();
    const auto seen = fingerprint(path);
    if (!seen || hash.starts_with('.') || in_use.contains(hash)) continue;
    const std::lock_guard lock(mutex_);
    entries.push_back(
        {last_used_.try_emplace(hash, now()).first->second, static_cast<std::uint64_t>((*seen)[1]), path});
  }
  std::ranges::sort(entries, std::greater(), &Entry::used);
  std::uint64_t total = 0;
  for (const Entry& entry : entries) {
    total += entry.bytes;
    // A recent one may be an upload whose job is still to come.
    if (now() - entry.used < (total > cache_budget_bytes ? Duration(5min) : Duration(24h))) continue;
    condemn(entry.path);
    const std::lock_guard lock(mutex_);
    last_used_.erase(entry.path.filename());
  }
}

}  // namespace troth::keeper
