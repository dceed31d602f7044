#include "keeper/machine/out_folder.hpp"

#include <fmt/ranges.h>

#include <mutex>
#include <thread>

#include "folder/emitted_file.hpp"
#include "folder/letter.hpp"
#include "keeper/machine/out_drafts.hpp"
#include "keeper/machine/written_names.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t segments_filled_at_once = 64;
constexpr std::uint64_t read_back_bytes = 8 << 20;  // at each opening of a file
constexpr std::size_t most_clashes_named = 10;      // the catalog keeps the message
constexpr std::chrono::seconds lease_renewal{1};
constexpr std::chrono::seconds unanswered_lease_patience{30};
constexpr std::chrono::milliseconds out_retry_pause{200};

void read_sound_copy(BlobStore& blobs, const Blob& blob, const Sink& sink) {
  const std::optional<fs::path> file = blobs.find(blob);
  if (!file || !blobs.read_checking({*file, O_RDONLY}, *file, blob, sink))
    throw Refusal("its copy of the result is damaged or gone");
}

void ask_a_holder(Machine& machine, const Names& addresses, const std::function<void(Connection&)>& ask) {
  for (const std::string& address : addresses) {
    try {
      Connection holder(machine.tls, address);
      return ask(holder);
    } catch (const std::runtime_error&) {
      if (&address == &addresses.back()) throw;
    }
  }
}

void fill_from_holders(Machine& machine, const Json& request, const std::string& drafts,
                       const std::vector<Filling>& fillings) {
  const auto for_each = [&](std::size_t threads,
                            const std::function<void(Connection&, const Filling&)>& ask) {
    for_each_filling(fillings, threads, [&](const Filling& filling) {
      Names holders = request.at("holders").at(filling.segment.hash);
      // One that has fallen silent may yet write to these drafts, so nobody finishes them in its place.
      if (!request.at("alone")) holders.resize(1);
      ask_a_holder(machine, holders, [&](Connection& holder) { ask(holder, filling); });
    });
  };
  // Some machines may not see the folder, or their writes to one page of a file may undo each other.
  if (request.at("alone")) {
    return for_each(1, [](Connection& holder, const Filling& filling) {
      if (!download(holder, filling.segment, filling.sink())) throw Refusal("a segment has no sound copy");
    });
  }
  for (const bool checks : {false, true}) {
    for_each(segments_filled_at_once, [&](Connection& holder, const Filling& filling) {
      Names files(filling.files.size());
      std::ranges::transform(filling.files, files.begin(), &fs::path::filename);
      holder.call("fill_out",
                  {{"segment", filling.segment},
                   {"folder", request.at("folder")},
                   {"account", request.at("account")},
                   {"drafts", drafts},
                   {"files", files},
                   {"checks", checks}},
                  table_of(std::span(filling.landings)));
    });
  }
}

void read_back(const fs::path& file, std::span<const launch::Extent> extents) {
  evict(file);
  for (std::size_t count = 0; !extents.empty(); extents = extents.subspan(std::exchange(count, 0))) {
    for (std::uint64_t bytes = 0; count < extents.size() && bytes < read_back_bytes;)
      bytes += extents[count++].bytes;
    if (!read_extents(file, extents.first(count)))
      throw Refusal("a file reads otherwise than it was written");
  }
}

// While one lasts, a try of that life may be inside a rename.
class Naming {
 public:
  explicit Naming(const std::string& life) {
    const std::lock_guard lock(mutex_);
    own_ = lives_.insert(life);
  }
  ~Naming() {
    const std::lock_guard lock(mutex_);
    lives_.erase(own_);
  }
  Naming(const Naming&) = delete;
  Naming& operator=(const Naming&) = delete;
  Naming(Naming&&) = delete;
  Naming& operator=(Naming&&) = delete;

  [[nodiscard]] static bool any_of(const std::string& life) {
    const std::lock_guard lock(mutex_);
    return lives_.contains(life);
  }

 private:
  static inline std::mutex mutex_;
  static inline std::multiset<std::string> lives_;
  std::multiset<std::string>::iterator own_;
};

// What one try asks of the coordinator that ordered it. Each call throws a Refusal once it is not wanted.
class OutOrder {
 public:
  OutOrder(const Caller& caller, const Json& request) : caller_(caller), request_(request) {}

  void require_lease() {
    if (leased_at_ && now() < *leased_at_ + lease_renewal) return;
    for (leased_at_.reset(); !leased_at_ || now() > *leased_at_ + out_lease - lease_renewal;) {
      leased_at_ = now();
      if (ask("wait", {{"current", true}}).value("out_token", "") != request_.at("token").get<std::string>())
        throw Refusal("the order has been withdrawn");
    }
  }

  void begin_naming() {
    naming_.emplace(request_.at("life").get<std::string>());
    require_lease();
  }

  [[nodiscard]] std::vector<Letter> emitted_files(Json which) const {
    which.update({{"emitted", true}, {"at_once", true}});
    return ask("letters", which).at("letters");
  }

  // Waits for a holder that is away. Throws NoCopy if there is none to wait for.
  void read(Letter file, const std::function<Sink()>& begin) {
    naming_.reset();
    for (bool is_fresh = false; !read_letter(caller_, file, begin); is_fresh = true) {
      if (is_fresh && file.may_be_lost) throw NoCopy(file.blob.hash);
      if (is_fresh) std::this_thread::sleep_for(out_retry_pause);
      require_lease();
      file = emitted_files({{"name", file.name}}).at(0);
    }
  }

 private:
  [[nodiscard]] Json ask(const std::string& type, Json question) const {
    question.update({{"job", request_.at("job")}, {"life", request_.at("life")}});
    for (const Instant deadline = now() + unanswered_lease_patience; now() < deadline;
         std::this_thread::sleep_for(out_retry_pause)) {
      Json answer = caller_.call(request_.at("coordinator"), type, question);
      if (answer.contains("redirect")) break;
      if (!answer.contains("again")) return answer;
    }
    throw Refusal("the coordinator has changed, or cannot reach the catalog");
  }

  const Caller& caller_;
  const Json& request_;
  std::optional<Instant> leased_at_;
  std::optional<Naming> naming_;
};

// A file that is lost costs only itself.
void write_emitted_files(OutOrder& order, const fs::path& folder, const Staging& staging, Unpacked& result) {
  std::map<std::string, std::string> listed;
  for (std::vector<Letter> files; !(files = order.emitted_files({{"after", listed.size()}})).empty();) {
    for (const Letter& file : files) {
      listed[file.name] = file.blob.hash;
      try {
        write_emitted(folder, file.name, std::bind_front(&OutOrder::read, &order, file), result, staging);
      } catch (const NoCopy&) {
        result.spared.push_back(lost_letter_error(true, file.name));
      }
    }
  }
  check_emitted_files(result, listed);
}

// The cluster's own faults pass. A folder's may not, and nobody can fetch the result until the job is done.
Json seconds_to_bear(const std::exception& error) {
  if (dynamic_cast<const NetworkError*>(&error) != nullptr || dynamic_cast<const Refusal*>(&error) != nullptr)
    return nullptr;
  const auto* const failure = dynamic_cast<const std::system_error*>(&error);
  switch (failure != nullptr ? failure->code().value() : EINVAL) {
    case EINVAL:
    case EEXIST:
    case EISDIR:
    case ENOTDIR:
    case ENAMETOOLONG:
      return 0;
    case ENOENT:  // which is likelier deleted than being mounted again
      return 15;
    default:
      return 60;
  }
}

// `rest` describes those that are left out, from their number.
Names first_few(Names texts, fmt::format_string<std::size_t> rest) {
  if (const std::size_t count = texts.size(); count > most_clashes_named) {
    texts.resize(most_clashes_named);
    texts.push_back(fmt::format(rest, count - most_clashes_named));
  }
  return texts;
}

std::string list_clashes(const GuardedFolder& out, const std::set<std::string>& strangers,
                         const Names& spared) {
  Names errors = first_few(spared, "{} more files have spare names");
  Names files;
  for (const std::string& name : strangers) files.push_back(out.name() / name);
  if (!files.empty()) {
    errors.push_back(fmt::format("files of another result of the job lie beside this one's: {}",
                                 fmt::join(first_few(files, "and {} more"), ", ")));
  }
  return out.reveal(fmt::to_string(fmt::join(errors, "\ntroth: ")));
}

GuardedFolder open_out(const Json& request) {
  const Json& account = request.at("account");
  return GuardedFolder(request.at("folder").get<std::string>(),
                       account.is_null() ? std::nullopt : std::optional(account.get<uid_t>()));
}

// Any link may be followed, since only that life's own drafts are removed.
bool sweep(const Json& request) {
  try {
    remove_all_drafts(GuardedFolder(fs::canonical(request.at("folder").get<std::string>())),
                      request.at("life"));
    return true;
  } catch (const std::system_error& error) {
    return means_absence(error.code());
  } catch (const ForeignLink&) {
    return false;
  }
}

std::string look(const Json& request) {
  if (!fs::is_directory(request.at("folder").get<std::string>())) return "";
  const GuardedFolder out = open_out(request);
  return list_clashes(
      out, WrittenNames(out, request.at("life"), request.at("result").get<Blob>().hash).strangers(), {});
}

// Returns what is wrong with the folder, though the files are written.
std::string write_files(Machine& machine, const Json& request, const GuardedFolder& out,
                        const GuardedFolder& drafts, OutOrder& order) {
  const std::string life = request.at("life");
  order.require_lease();
  remove_all_drafts(out, life, drafts.name().filename());
  WrittenNames written(out, life, request.at("result").get<Blob>().hash);
  Staging staging{drafts.path(), [&order] { order.begin_naming(); }};
  if (!request.at("mode").is_null()) staging.mode = request["mode"].get<fs::perms>();
  staging.announce = std::bind_front(&WrittenNames::announce, &written, std::cref(staging));
  ResultReader reader(out.path(), staging);
  read_sound_copy(machine.blobs, request.at("result"), std::bind_front(&ResultReader::append, &reader));
  Unpacked result = reader.publish(std::bind_front(fill_from_holders, std::ref(machine), std::cref(request),
                                                   drafts.name().filename().string()));
  write_emitted_files(order, out.path(), staging, result);
  if (!out.is_in_place()) throw std::system_error(ENOENT, std::generic_category(), "it has been moved");
  std::set<std::string> strangers = written.strangers();
  // Only a job that an earlier release has submitted names no account.
  strangers.merge(written.of_earlier_releases(request.at("account").is_null()));
  return list_clashes(out, strangers, result.spared);
}

}  // namespace

Json write_out(Machine& machine, const Json& request) {
  if (request.contains("only_asks")) return {{"swept", !Naming::any_of(request.at("life"))}};
  if (request.contains("only_looks")) return {{"error", look(request)}};
  if (!request.contains("token")) return {{"swept", sweep(request)}};
  OutOrder order(machine.caller, request);
  std::optional<GuardedFolder> out;
  std::optional<GuardedFolder> drafts;
  const std::shared_ptr<void> ending(nullptr, [&](void*) {
    if (drafts) run_logged([&] { remove_drafts(*out, drafts->name().filename()); });
  });
  try {
    // So that a late request makes no folder. That lease is not used.
    OutOrder(machine.caller, request).require_lease();
    out = open_out(request);
    drafts = make_drafts(*out, request.at("life"), request.at("token"));
    return {{"written", true}, {"error", write_files(machine, request, *out, *drafts, order)}};
  } catch (const std::exception& error) {
    std::string text = fmt::format("{} could not write the result's files to {}: {}", machine.self.name,
                                   request.at("folder").get<std::string>(), error.what());
    if (drafts) text = drafts->reveal(text);
    if (out) text = out->reveal(text);
    log_line(text);
    return {{"written", false}, {"error", text}, {"patience_seconds", seconds_to_bear(error)}};
  }
}

void fill_out(Machine& machine, Connection& asker, const Json& request) {
  std::vector<Landing> landings = rows_of<Landing>(asker.receive_attachment(request));
  asker.send(asker.keep_alive([&] {
    const GuardedFolder drafts = open_out(request).private_folder(request.at("drafts"));
    std::vector<fs::path> files;
    for (const Json& name : request.at("files")) files.push_back(drafts.path() / plain_name(name));
    const Filling filling{request.at("segment"), files, std::move(landings)};
    std::map<std::uint64_t, std::vector<launch::Extent>> by_file;
    for (const auto& [extent, file, position] : filling.landings)
      by_file[file].emplace_back(extent).offset = position;
    const bool checks = request.at("checks");
    if (!checks) read_sound_copy(machine.blobs, filling.segment, filling.sink());
    for (const auto& [file, extents] : by_file)
      checks ? read_back(files.at(file), extents) : OpenFile(files.at(file), O_WRONLY | only_a_draft).sync();
    return Json::object();
  }));
}

}  // namespace troth::keeper
