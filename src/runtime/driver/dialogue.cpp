#include "runtime/driver/dialogue.hpp"

#include "runtime/domain/budget.hpp"
#include "runtime/domain/error_ledger.hpp"
#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

// A call waits while the log has this much. At half of either of the first two, it asks for a checkpoint.
constexpr std::size_t most_logged_frames = 32 << 10;
constexpr std::size_t most_logged_bytes = std::size_t{256} << 20;
constexpr std::size_t most_unsent_frames = 8 << 10;
constexpr std::size_t send_ahead_bytes = 64 << 10;

std::string describe(const Called& called) {
  return describe(
      TaskSpec{.name = child_name(name_of_caller(called.id), static_cast<std::uint32_t>(called.id)),
               .site = called.site,
               .kind = called.kind});
}

}  // namespace

void Dialogue::connect(int socket) {
  wire_ = std::make_unique<Wire>(socket, new_own_parcel_with_buffers,
                                 [](Parcel& parcel) { detail::ParcelRelease()(&parcel); });
  ++line_;
  has_hello_ = is_comparing_ = false;
  hurried_at_.reset();
  for (auto& [ticket, get] : gets_) get.after = end();
}

bool Dialogue::has_room(std::size_t bytes) const {
  return log_.size() < most_logged_frames && end() - next_ < most_unsent_frames &&
         (bytes < Budget::notable_bytes || bytes_ < most_logged_bytes);
}

void Dialogue::add(Entry entry) {
  bytes_ += entry.head.size() + (entry.arguments ? entry.arguments->total_bytes : 0);
  log_.push_back(std::move(entry));
}

void Dialogue::forget_before(std::uint64_t position) {
  for (; first_ < position; ++first_, log_.pop_front())
    bytes_ -= log_.front().head.size() + (log_.front().arguments ? log_.front().arguments->total_bytes : 0);
}

void Dialogue::call(const Called& called, detail::OwnedParcel arguments, const hints& wishes) {
  head_.clear();
  write_head(head_, {.type = Frame::Type::call, .kind = called.kind, .id = called.id, .site = called.site},
             arguments.get(), &wishes);
  std::ranges::fill(arguments->handles(), Handle{});
  add({{head_.bytes().begin(), head_.bytes().end()}, std::move(arguments), nullptr});
  needed_until_ = end();
}

void Dialogue::log(const Frame& frame) {
  const Bytes head = std::as_bytes(std::span(&frame, 1));
  add({{head.begin(), head.end()}, nullptr, nullptr});
  if (frame.type == Frame::Type::close) needed_until_ = UINT64_MAX;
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
    while (next_ < end() && wire_->unsent_bytes() < send_ahead_bytes && put(log_[next_ - first_])) ++next_;
    for (auto& [ticket, get] : gets_) {
      if (!get.answer && get.after <= next_ && std::exchange(get.asked.line, line_) != line_)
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
      add({{}, nullptr, std::make_unique<Witness>(get.asked)});
    }
    get.answer = std::move(value);
    return;
  }
  Witness& witness = *log_[next_ - first_].witness;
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
