#include "runtime/driver/dialogue.hpp"

#include "runtime/domain/budget.hpp"
#include "runtime/domain/error_ledger.hpp"
#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

// The log has this much in memory at the most. At half of either, it asks for a checkpoint.
constexpr std::size_t most_logged_frames = 32 << 10;
constexpr std::size_t most_logged_bytes = std::size_t{256} << 20;
constexpr std::size_t most_held_calls = 8 << 10;
constexpr std::size_t stretch_bytes = 1 << 20;
constexpr std::size_t send_ahead_bytes = 64 << 10;

std::string describe(const Called& called) {
  return describe(
      TaskSpec{.name = child_name(name_of_caller(called.id), static_cast<std::uint32_t>(called.id)),
               .site = called.site,
               .kind = called.kind});
}

std::vector<std::byte> head_of(const Frame& frame) {
  const Bytes head = std::as_bytes(std::span(&frame, 1));
  return {head.begin(), head.end()};
}

}  // namespace

std::uint64_t Dialogue::Entry::id_of_call() const {
  if (head.empty()) return 0;
  const auto frame = ByteReader(head).get<Frame>();
  return frame.type == Frame::Type::call ? frame.id : 0;
}

void Dialogue::connect(int socket) {
  wire_ = std::make_unique<Wire>(socket, new_own_parcel_with_buffers,
                                 [](Parcel& parcel) { detail::ParcelRelease()(&parcel); });
  ++line_;
  has_hello_ = is_comparing_ = false;
  calls_sent_ = credit_ = 0;
  hurried_at_.reset();
  for (auto& [ticket, get] : gets_) get.after = end();
}

bool Dialogue::has_room(std::size_t bytes) const {
  return last_call_ - admitted_ < most_held_calls && log_.size() < most_logged_frames &&
         (bytes < Budget::notable_bytes || bytes_ < most_logged_bytes);
}

bool Dialogue::is_log_full(std::size_t bytes) const {
  return keeps_ && resident_ < next_ &&
         (log_.size() >= most_logged_frames ||
          (bytes >= Budget::notable_bytes && bytes_ >= most_logged_bytes));
}

void Dialogue::add(Entry entry, bool is_held) {
  bytes_ += entry.bytes();
  (is_held ? held_ : log_).push_back(std::move(entry));
}

bool Dialogue::admit_next() {
  if (held_.empty()) return false;
  if (const std::uint64_t id = held_.front().id_of_call(); id != 0) {
    if (calls_sent_ >= credit_) return false;
    admitted_ = id;
    needed_until_ = std::max(needed_until_, end() + 1);
  }
  log_.push_back(std::move(held_.front()));
  held_.pop_front();
  return true;
}

void Dialogue::drop_oldest() {
  bytes_ -= log_.front().bytes();
  log_.pop_front();
  ++resident_;
}

void Dialogue::forget_before(std::uint64_t position) {
  first_ = std::max(first_, position);
  spilled_.forget_before(first_);
  while (resident_ < first_) drop_oldest();
}

// Each entry is its size and its bytes on the line, or 0 and its witness.
void Dialogue::spill() {
  if (wire_ && wire_->unsent_bytes() != 0) return;  // it may have borrowed arguments
  while (resident_ < next_) {
    ByteWriter out;
    std::uint64_t position = resident_;
    for (; position < next_ && out.bytes().size() < stretch_bytes; ++position) {
      const Entry& entry = log_[position - resident_];
      std::vector<Bytes> pieces{entry.head};
      if (entry.arguments) visit_bytes(*entry.arguments, [&](Bytes bytes) { pieces.push_back(bytes); });
      std::uint64_t size = 0;
      for (const Bytes piece : pieces) size += piece.size();
      out.put(size);
      for (const Bytes piece : pieces) out.append(piece);
      if (entry.witness) out.append(std::as_bytes(std::span(entry.witness.get(), 1)));
    }
    spilled_.append(resident_, position, out.bytes());
    while (resident_ < position) drop_oldest();
  }
}

Dialogue::Entry& Dialogue::entry_at(std::uint64_t position) {
  if (position >= resident_) {
    loaded_.clear();
    return log_[position - resident_];
  }
  if (position - first_loaded_ >= loaded_.size()) {
    const SpilledLog::Stretch stretch = spilled_.read(position);
    loaded_.clear();
    first_loaded_ = stretch.first;
    for (ByteReader in(stretch.bytes); !in.rest().empty();) {
      const Bytes head = in.take(in.get<std::uint64_t>());
      Entry& entry = loaded_.emplace_back(Entry{{head.begin(), head.end()}, nullptr, nullptr});
      if (!head.empty()) continue;
      entry.witness = std::make_unique<Witness>();
      std::memcpy(entry.witness.get(), in.take(sizeof(Witness)).data(), sizeof(Witness));
    }
  }
  return loaded_[position - first_loaded_];
}

void Dialogue::call(const Called& called, detail::OwnedParcel arguments, const hints& wishes) {
  last_call_ = called.id;
  head_.clear();
  write_head(head_, {.type = Frame::Type::call, .kind = called.kind, .id = called.id, .site = called.site},
             arguments.get(), &wishes);
  std::ranges::fill(arguments->handles(), Handle{});
  add({{head_.bytes().begin(), head_.bytes().end()}, std::move(arguments), nullptr}, true);
}

void Dialogue::release(std::uint64_t id, std::uint64_t last_use) {
  add({head_of({.type = Frame::Type::release, .id = id}), nullptr, nullptr}, last_use > admitted_);
}

void Dialogue::close() {
  add({head_of({.type = Frame::Type::close}), nullptr, nullptr}, true);
  needed_until_ = UINT64_MAX;
}

std::uint64_t Dialogue::ask(const Called& called, detail::Fingerprinter fingerprinter) {
  gets_[++last_ticket_] = {{called, fingerprinter}, end()};
  return last_ticket_;
}

detail::OwnedParcel Dialogue::take_answer(std::uint64_t ticket) {
  const auto get = gets_.find(ticket);
  return get->second.answer ? std::move(gets_.extract(get).mapped().answer) : nullptr;
}

bool Dialogue::put(Entry& entry) {
  if (!entry.witness) {
    if (entry.id_of_call() != 0 && calls_sent_ >= credit_) return false;
    if (entry.id_of_call() != 0) ++calls_sent_;
    wire_->put(entry.head);
    if (entry.arguments) wire_->lend(*entry.arguments);
  } else if (entry.witness->line == line_) {
    wire_->put({.type = Frame::Type::mark});
  } else if (!std::exchange(is_comparing_, true)) {
    wire_->put({.type = Frame::Type::get, .id = entry.witness->called.id});
  }
  return !is_comparing_;
}

void Dialogue::hurry() {
  if (keeps_ && wire_ && has_hello_ && first_ < next_ && std::exchange(hurried_at_, first_) != first_)
    wire_->put({.type = Frame::Type::hurry});
}

void Dialogue::send() {
  while (wire_ && has_hello_ && wire_->flush()) {
    if (!keeps_) forget_before(next_);
    while (wire_->unsent_bytes() < send_ahead_bytes && (next_ < end() || admit_next()) &&
           put(entry_at(next_)))
      ++next_;
    for (auto& [ticket, get] : gets_) {
      if (!get.answer && get.after <= next_ && get.asked.called.id <= admitted_ &&
          std::exchange(get.asked.line, line_) != line_)
        wire_->put({.type = Frame::Type::get, .id = get.asked.called.id, .number = ticket});
    }
    if (log_.size() > most_logged_frames / 2 || bytes_ > most_logged_bytes / 2) hurry();
    if (wire_->unsent_bytes() == 0) return;
  }
}

void Dialogue::receive() {
  while (const std::optional<Arrival> arrival = wire_ ? wire_->take() : std::nullopt) {
    const Frame& frame = arrival->frame;
    if (frame.type == Frame::Type::hello) on_hello(frame);
    if (frame.has_parcel()) on_answer(frame, detail::OwnedParcel(arrival->parcel));
    if (frame.type == Frame::Type::credit) credit_ = frame.number;
    if (frame.type != Frame::Type::synced) continue;
    forget_before(frame.number);
    hurried_at_.reset();
  }
}

void Dialogue::on_hello(const Frame& hello) {
  if (hello.id != hash_of_kinds()) {
    throw error(
        "the job's nodes have other tasks than this driver; open libraries that have tasks before the "
        "troth::driver is made, and give every machine the same ones");
  }
  has_hello_ = true;
  next_ = std::max(hello.number, first_);
  if (hello.number >= first_) return;
  wire_->put({.type = Frame::Type::skip, .number = first_});
  loss_ = std::string(lost_remote_error) + "any call that had not ended by then";
}

void Dialogue::on_answer(const Frame& frame, detail::OwnedParcel value) {
  value->failed = frame.type == Frame::Type::failure;
  if (frame.number != 0) {
    Get& get = gets_.at(frame.number);
    if (keeps_ && value->handle_count == 0) {
      get.asked.fingerprint = fingerprint_of(*value, get.asked.fingerprinter);
      add({{}, nullptr, std::make_unique<Witness>(get.asked)}, false);
    }
    get.answer = std::move(value);
    return;
  }
  Witness& witness = *entry_at(next_).witness;
  const bool is_lost = value->failed && message_of(*value).starts_with(lost_remote_error);
  if (!is_lost &&
      (value->handle_count != 0 || fingerprint_of(*value, witness.fingerprinter) != witness.fingerprint)) {
    throw error(describe(witness.called) +
                " was computed again after a failure, and differs from what get() has returned; some task is "
                "not deterministic");
  }
  witness.line = line_;
  is_comparing_ = false;
}

}  // namespace troth::runtime
