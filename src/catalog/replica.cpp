#include "catalog/replica.hpp"

#include <fmt/format.h>

#include "base/whole_file.hpp"
#include "catalog/etcd_database.hpp"
#include "catalog/fork.hpp"
#include "catalog/reserve.hpp"

namespace troth::catalog {
namespace {

constexpr Duration starting_limit = 15s;
constexpr Duration working_limit = 3500ms;

// One failure may be a passing shortage of memory.
constexpr int max_failed_recoveries = 3;

constexpr std::size_t max_unused_seats = 1000;

}  // namespace

Replica::Replica(const security::Credentials& credentials, const Options& options, const std::string& contact,
                 Network& network, Peers& peers)
    : options_(options),
      network_(network),
      peers_(peers),
      file_(options.dir / "records", credentials.cluster_id(), options.erasable),
      offers_file_(options.dir / "offers", credentials.cluster_id()),
      launcher_(credentials, options),
      client_port_(options),
      peer_port_(options),
      view_{.offer = {options.machine, "", contact, client_port_.endpoint(), peer_port_.endpoint()},
            .failure_domain = options.failure_domain} {
  note_copy(load());
  examine(false);
  renew_offer();
}

void Replica::note_copy(const std::optional<Copy>& copy) {
  const std::scoped_lock lock(state_mutex_);
  view_.copy = copy ? copy->layout.token : "";
}

View Replica::view() const {
  const std::scoped_lock lock(state_mutex_);
  View view = view_;
  view.starting = worked_ < seated_ && now() - std::max(seated_, loaded_) < starting_limit;
  view.working = worked_ >= seated_ && now() - worked_ < working_limit && !view.seat.empty();
  view.doubts = now() < doubts_until_;
  return view;
}

std::shared_ptr<FileSeat> Replica::file_seat(const std::string& token) const {
  const std::scoped_lock lock(state_mutex_);
  return files_ && files_->token() == token ? files_ : nullptr;
}

void Replica::note_working() {
  const std::scoped_lock lock(state_mutex_);
  worked_ = now();
  view_.falters = false;
  view_.trouble.clear();
}

void Replica::note_faltering() {
  const std::scoped_lock lock(state_mutex_);
  view_.falters = true;
}

void Replica::note_loading() {
  const std::scoped_lock lock(state_mutex_);
  loaded_ = now();
}

void Replica::note_leaving() {
  const std::scoped_lock lock(state_mutex_);
  view_.leaving = true;
}

void Replica::note_doubt(Duration time) {
  const std::scoped_lock lock(state_mutex_);
  doubts_until_ = std::max(doubts_until_, now() + time);
}

void Replica::note_trouble(const std::string& trouble) {
  {
    const std::scoped_lock lock(state_mutex_);
    if (std::exchange(view_.trouble, trouble) == trouble) return;
  }
  if (!trouble.empty()) options_.log(trouble);
}

std::optional<Copy> Replica::load() const { return file_.load(); }

Table Replica::peek() const try {
  std::optional<Copy> copy = load();
  if (copy && copy->layout.etcd) copy = launcher_.peek(*copy);
  return copy ? copy->table : Table();
} catch (const std::runtime_error&) {
  return {};
}

void Replica::examine(bool thorough) {
  if (const std::string objection = thorough ? launcher_.objection() : ""; !objection.empty())
    options_.log(objection);
  const bool available = launcher_.available();
  std::error_code unknown;  // which gives the greatest figure
  const std::uintmax_t bytes = std::filesystem::file_size(path(), unknown);
  const std::uintmax_t needed = (unknown ? 0 : bytes) + max_transaction_bytes;
  const bool full = std::filesystem::space(options_.dir, unknown).available < needed;
  const std::scoped_lock lock(state_mutex_);
  view_.has_etcd = available;
  view_.full = full;
}

void Replica::mend_file() {
  try {
    if (mend_ && mend_()) options_.log(path().string() + " was damaged or gone, and has been written again");
    if (etcd_ && launcher_.mend_identity())
      options_.log("etcd's certificate was damaged or gone, and has been written again");
  } catch (const std::exception& failure) {
    note_trouble(failure.what());
  }
}

void Replica::mend() {
  const std::unique_lock lock(command_mutex_, std::try_to_lock);
  if (!lock) return;
  drop_if_replaced();
  mend_file();
  if (etcd_) reserve_for_database(launcher_.data_dir(view().seat));
}

// A full disk cannot note the new layout, so after a restart its copy would pass for one of the last era.
void Replica::drop_if_replaced() {
  const Layout layout = peers_.layout();
  if (view().full && !layout.etcd && is_held_by_others(layout)) drop();
}

bool Replica::is_held_by_others(const Layout& layout) const {
  const auto serves = [&](const Holder& holder) {
    const std::optional<View> theirs = peers_.view_of(holder.machine, Peers::other_silence);
    return holder.machine != options_.machine && theirs && theirs->seat == holder.seat &&
           (theirs->working || !layout.etcd);
  };
  return layout.holders.size() > 1 && std::ranges::all_of(layout.holders, serves);
}

bool Replica::clear_up_to(std::uint64_t era) {
  const std::unique_lock lock(command_mutex_, std::try_to_lock);
  const Layout layout = peers_.layout();
  if (!lock || (layout.etcd && layout.era <= era) || !is_held_by_others(layout)) return false;
  if (const std::optional<Copy> copy = load();
      copy && copy->layout.era <= era && copy->layout.era < layout.era) {
    launcher_.keep_only("");
    drop();
  }
  return true;
}

void Replica::dismiss(const std::string& offer) {
  const std::scoped_lock lock(command_mutex_);
  if (offer == view().offer.seat) drop();
}

void Replica::drop() {
  mend_ = nullptr;
  file_.remove();
  note_copy(std::nullopt);
}

std::set<std::string> Replica::note_unused_offer() {
  auto seats = offers_file_.load().value_or(json::array()).get<std::set<std::string>>();
  if (seats.size() < max_unused_seats) seats.insert(view().offer.seat);
  offers_file_.save(seats);
  return seats;
}

Inventory Replica::volunteer(std::uint64_t era) {
  replace_whole_file(options_.dir / "writable", "");
  examine(false);
  if (view().full) throw std::runtime_error("its disk is full");
  return seal(era);
}

void Replica::renew_offer() {
  const std::scoped_lock lock(state_mutex_);
  view_.offer.seat = security::random_hex(8);
}

void Replica::vacate() {
  std::shared_ptr<FileSeat> files;
  {
    const std::scoped_lock lock(state_mutex_);
    files = std::exchange(files_, nullptr);
    view_.seat.clear();
  }
  if (files) files->close();
  start_etcd_ = nullptr;
  if (etcd_ && !etcd_->running()) last_seat_.clear();  // its files may have been restored meanwhile
  etcd_.reset();
}

Inventory Replica::seal(std::uint64_t era) {
  const std::scoped_lock lock(command_mutex_);
  if (peers_.layout().era > era) throw std::runtime_error("the catalog has already moved");
  vacate();
  renew_offer();
  mend_file();
  return take_inventory();
}

Inventory Replica::take_inventory() {
  Inventory inventory{view().offer, view().has_etcd};
  const std::optional<Copy> copy = load();
  note_copy(copy);
  if (!copy) {
    inventory.unused_seats = note_unused_offer();
    return inventory;
  }
  for (const auto& file : {path(), launcher_.data_dir(copy->seat) / "member/snap/db"}) {
    std::error_code missing;
    if (const std::uintmax_t bytes = std::filesystem::file_size(file, missing); !missing)
      inventory.bytes += bytes;
  }
  inventory.layout = copy->layout;
  inventory.is_own = copy->seat == last_seat_;
  inventory.doubted = failed_recoveries_ >= max_failed_recoveries;
  inventory.position = copy->layout.etcd ? read_log_position(launcher_.data_dir(copy->seat))
                                         : LogPosition{0, copy->table.version};
  inventory.cut_short = copy->layout.etcd && is_log_damaged(launcher_.data_dir(copy->seat));
  if (copy->layout.etcd) inventory.applied = last_applied_index(launcher_.data_dir(copy->seat));
  if (inventory.cut_short) {
    inventory.reached = read_position_past_damage(launcher_.data_dir(copy->seat)).value_or(inventory.reached);
    inventory.damaged_entries = find_damaged_entries(launcher_.data_dir(copy->seat));
  }
  // A learner that got nothing before it stopped has nothing.
  if (copy->table.version != 0 || inventory.position.second != 0) inventory.era = copy->layout.era;
  return inventory;
}

Copy Replica::sealed_copy(const std::string& offer) const {
  std::optional<Copy> copy = load();
  if (offer != view().offer.seat || !copy) throw std::runtime_error("another handover has begun");
  return std::move(*copy);
}

LogEntries Replica::entries_at(const std::set<std::uint64_t>& indexes) {
  const std::scoped_lock lock(command_mutex_);
  const std::optional<Copy> copy = load();
  return copy ? read_entries(launcher_.data_dir(copy->seat), indexes) : LogEntries();
}

Inventory Replica::mend_log(const std::string& offer, const LogEntries& entries) {
  const std::scoped_lock lock(command_mutex_);
  const std::filesystem::path folder = launcher_.data_dir(sealed_copy(offer).seat);
  try {
    restore_entries(folder, entries);
  } catch (const std::system_error& failure) {
    options_.log(failure.what());  // the other logs may suffice
  }
  Inventory inventory = take_inventory();
  if (!inventory.cut_short) options_.log("etcd's log was damaged, and has been mended from the others");
  return inventory;
}

Copy Replica::fetch(const std::string& offer) {
  const std::scoped_lock lock(command_mutex_);
  Copy copy = sealed_copy(offer);
  if (!copy.layout.etcd || read_log_position(launcher_.data_dir(copy.seat)).second == 0) return copy;
  try {
    Copy recovered = launcher_.recover(copy, network_);
    if (recovered.table.version == 0) throw std::runtime_error("etcd's log has no records");
    failed_recoveries_ = recovered.damaged.empty() ? 0 : failed_recoveries_ + 1;
    return recovered;
  } catch (const std::exception& failure) {
    // A full disk says nothing against the copy, which may have writes that no other has.
    if (launcher_.is_full()) {
      throw std::runtime_error(
          fmt::format("{}; its disk needs {} MiB free", failure.what(), etcd_room_bytes >> 20));
    }
    ++failed_recoveries_;
    throw;
  }
}

void Replica::weigh_against(const Layout& fork) {
  const Layout layout = peers_.layout();
  const Origin* const origin = fork_between(layout, fork);
  if (origin == nullptr) return;
  const Inventory inventory = seal(layout.era);
  if (inventory.cut_short) return;
  if (inventory.era != 0) {
    const Copy copy = fetch(inventory.offer.seat);
    // One from before they parted has nothing of this side's.
    const bool has_parted = copy.layout.token == layout.token || parting_of(copy.layout, fork) != nullptr ||
                            parting_of(fork, copy.layout) != nullptr;
    if (!copy.damaged.empty() ||
        (has_parted && !adds_nothing(options_.digest(copy.table.select("", true)), layout, fork)))
      return;
  }
  {
    const std::scoped_lock lock(state_mutex_);
    if (view_.offer.seat != inventory.offer.seat) throw std::runtime_error("a handover has begun");
    view_.concedes = origin->token;
  }
  options_.log("the catalog has gone on from old disks elsewhere, and this copy has nothing that it lacks");
}

void Replica::found(const Layout& layout, Table table) {
  const std::scoped_lock lock(command_mutex_);
  table.version = std::max(table.version, layout.version_base());
  take_seat(layout, std::move(table), true);
}

void Replica::enlist(const Layout& layout) {
  const std::scoped_lock lock(command_mutex_);
  if (peers_.layout().newer_than(layout)) throw std::runtime_error("the catalog has already moved");
  take_seat(layout, {}, false);
}

void Replica::take_seat(const Layout& layout, Table table, bool founder) {
  const Holder* const own = layout.find(options_.machine);
  if (own == nullptr || own->seat != view().offer.seat) throw std::runtime_error("the offer has lapsed");
  vacate();
  Copy copy{layout, own->seat, std::move(table), {}, true};
  std::shared_ptr<FileSeat> files;
  try {
    mend_ = nullptr;
    // On a full disk, only the files of the last etcd have room for the records.
    for (const auto& unused : launcher_.log_files(".tmp")) file_.make_room_for(copy, unused);
    file_.save(copy);
    for (const auto& superseded : launcher_.log_files(".wal")) file_.make_room_for(copy, superseded);
    if (std::filesystem::remove(offers_file_.path())) sync_name(path());
    failed_recoveries_ = 0;
    last_seat_ = own->seat;
    if (layout.etcd) {
      // Once etcd has the records, the file need only say where they are.
      mend_ = [this, pointer = Copy{layout, own->seat, {}, {}, true}] { return file_.mend(pointer); };
      start_etcd_ = [this, layout, holder = *own, founder] {
        client_port_.lend();
        peer_port_.lend();
        if (founder) await_first_founder(layout, holder, network_);
        return launcher_.start(layout, holder, founder);
      };
    } else {
      files = std::make_shared<FileSeat>(std::move(copy), file_, peers_);
      mend_ = [files] { return files->mend(); };
    }
  } catch (...) {
    renew_offer();
    throw;
  }
  {
    // In one step, so that nobody sees a machine that neither has the seat nor is about to.
    const std::scoped_lock lock(state_mutex_);
    view_.seat = std::exchange(view_.offer.seat, security::random_hex(8));
    view_.copy = layout.token;
    view_.concedes.clear();
    files_ = std::move(files);
    seated_ = now();
  }
  peers_.adopt(layout);
  launcher_.keep_only(own->seat);
}

void Replica::mirror(const std::string& token, Version version, const std::vector<Write>& last_writes) {
  const std::shared_ptr<FileSeat> seat = file_seat(token);
  if (!seat) throw std::runtime_error("the era is over");
  try {
    seat->mirror(version, last_writes);
    note_trouble("");
  } catch (const std::system_error& failure) {
    note_trouble(failure.what());
    throw;
  }
}

void Replica::resume_alone() {
  const std::scoped_lock lock(command_mutex_);
  std::optional<Copy> copy = load();
  if (!copy || peers_.layout().newer_than(copy->layout)) {
    throw std::runtime_error(path().string() +
                             " is missing, old or damaged, and no other machine has a copy");
  }
  note_copy(copy);
  sync_name(path());  // the last process may have died between renaming the file and syncing its folder
  if (copy->seat != last_seat_)
    copy->table.amend(options_.note_lapse(copy->table.select("", true), Lapse::possible));
  const std::string seat = last_seat_ = copy->seat;
  const auto files = std::make_shared<FileSeat>(std::move(*copy), file_, peers_);
  mend_ = [files] { return files->mend(); };
  mend_file();
  const std::scoped_lock state_lock(state_mutex_);
  view_.seat = seat;
  view_.concedes.clear();
  view_.offer.seat = security::random_hex(8);
  files_ = files;
}

bool Replica::check_seat() {
  const std::unique_lock lock(command_mutex_, std::try_to_lock);
  const std::string seat = view().seat;
  if (!lock || seat.empty()) return lock.owns_lock();
  const Layout layout = peers_.layout();
  const Holder* const own = layout.find(options_.machine);
  if (own == nullptr || own->seat != seat) {
    vacate();
  } else if (start_etcd_) {
    try {
      etcd_ = std::exchange(start_etcd_, nullptr)();
    } catch (...) {
      vacate();
      throw;
    }
  } else if (etcd_ && !etcd_->running()) {
    vacate();
    note_trouble("etcd stopped: " + launcher_.last_words());
  }
  return true;
}

std::optional<LogPosition> Replica::find_damage_in_log(const std::string& seat) {
  if (!view().working) return std::nullopt;
  try {
    const std::filesystem::path folder = launcher_.data_dir(seat);
    const LogPosition end = read_log_position(folder);
    if (longest_log_.first != seat || longest_log_.second < end) longest_log_ = {seat, end};
    const bool lacking =
        end.second == 0 || end < longest_log_.second || !std::filesystem::exists(folder / "member/snap/db");
    return lacking || is_log_damaged(folder) ? std::optional(end) : std::nullopt;
  } catch (const std::system_error&) {
    return std::nullopt;  // etcd deletes old files of its log as it goes
  }
}

void Replica::give_up_seat(const std::string& seat, const std::string& why) {
  const std::scoped_lock lock(command_mutex_);
  if (view().seat != seat) return;
  vacate();
  last_seat_.clear();
  note_trouble(why);
}

void Replica::leave() {
  const std::scoped_lock lock(command_mutex_);
  vacate();
}

}  // namespace troth::catalog
