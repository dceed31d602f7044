#include "keeper/coordinator/mail/mailbox.hpp"

#include <numeric>

#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t most_letters_listed = 1000;
// A page is copied again as a whole, to one machine.
constexpr std::uint64_t full_page_bytes = std::uint64_t{256} << 20;
constexpr std::chrono::seconds batch_patience{30};
// A sender asks several times, and one reading of its copies serves for all.
constexpr std::chrono::seconds reading_life{1};

Json waiting_for(const std::string& why) { return {{"waiting", why}}; }
Json objection(const std::string& why) { return {{"objection", why}}; }

bool has_room(const MailPage& page, std::size_t letters) {
  const std::vector<Blob>& blobs = page.file.blobs;
  return blobs.size() + letters <= max_letters_in_page &&
         std::transform_reduce(blobs.begin(), blobs.end(), std::uint64_t{0}, std::plus(),
                               std::mem_fn(&Blob::bytes)) < full_page_bytes;
}

MailPage with_only(const MailPage& page, const std::function<bool(const std::string& hash)>& keeps) {
  MailPage part{{.copies = page.file.copies, .lacking = page.file.lacking}};
  for (std::size_t row = 0; row < page.entries.size(); ++row) {
    if (!keeps(page.file.blobs[row].hash)) continue;
    part.file.blobs.push_back(page.file.blobs[row]);
    part.entries.push_back(page.entries[row]);
  }
  return part;
}

}  // namespace

Mailbox::Mailbox(Leadership& leadership, std::string job, std::string life, std::vector<MailPage> pages)
    : leadership_(leadership),
      job_(std::move(job)),
      life_(std::move(life)),
      lifetime_(leadership.machine.loop),
      pages_(std::move(pages)) {
  // A split may have been cut short between its two writes.
  for (auto page = pages_.rbegin(); page != pages_.rend(); ++page)
    *page = with_only(*page, [this](const std::string& hash) { return hashes_.insert(hash).second; });
  for (std::uint32_t page = 0; page < pages_.size(); ++page) {
    files_.add(pages_[page].file, {}, true);
    recorded_copies_.push_back(pages_[page].file.copies);
    for (std::uint32_t row = 0; row < pages_[page].entries.size(); ++row) index({page, row});
  }
  for (Kind* const each : {&sent_, &emitted_}) each->recorded = each->places.size();
}

void Mailbox::index(Place place) {
  const MailPage::Entry& entry = pages_[place.page].entries[place.row];
  Kind& letters = kind(entry.is_emitted);
  letters.places.resize(std::max<std::size_t>(letters.places.size(), entry.position + 1));
  letters.places[entry.position] = place;
  letters.positions[entry.name] = entry.position;
  hashes_.insert(pages_[place.page].file.blobs[place.row].hash);
}

BlobReplicator& Mailbox::replicator_of(std::uint32_t page) {
  return files_.at(pages_[page].file.blobs.front().hash);
}

Letter Mailbox::letter_at(bool is_emitted, std::size_t position) {
  const auto [page, row] = kind(is_emitted).places[position];
  Letter letter{pages_[page].entries[row].name, pages_[page].file.blobs[row]};
  letter.bytes = letter.blob.bytes - letter_line(job_, life_, is_emitted, letter.name).size();
  const BlobReplicator& copies = replicator_of(page);
  letter.may_be_lost = !copies.lost_hash().empty() && copies.missing().contains(letter.blob.hash);
  letter.addresses = leadership_.roster.addresses_of(copies.copies());
  return letter;
}

std::vector<Letter> Mailbox::named(bool is_emitted, const std::string& name) {
  const Kind& letters = kind(is_emitted);
  const auto found = letters.positions.find(name);
  if (found == letters.positions.end() || found->second >= letters.recorded) return {};
  return {letter_at(is_emitted, found->second)};
}

std::vector<Letter> Mailbox::after(bool is_emitted, std::size_t seen) {
  std::vector<Letter> letters;
  for (; seen < count(is_emitted) && letters.size() < most_letters_listed; ++seen)
    letters.push_back(letter_at(is_emitted, seen));
  return letters;
}

Json Mailbox::post(const Post& post, Door door) {
  const Kind& letters = kind(post.is_emitted);
  Post fresh{post.is_emitted, {}, post.from};
  std::set<std::string> batches;
  bool all_kept = true;
  Json doubt;
  for (const Letter& letter : post.letters) {
    if (const std::vector<Letter> kept = named(post.is_emitted, letter.name); !kept.empty()) {
      if (kept.front().blob.hash != letter.blob.hash)
        return objection(launch::second_value_error(post.is_emitted, letter.name));
      Json standing =
          keep_again(letters.places[letters.positions.at(letter.name)].page, letter.blob.hash, post);
      if (!standing.is_null() && !doubt.contains("missing")) doubt = std::move(standing);
      continue;
    }
    all_kept = false;
    if (const auto batch = letters.arriving.find(letter.name); batch != letters.arriving.end()) {
      batches.insert(batch->second);
    } else if (!letters.positions.contains(letter.name) &&
               std::ranges::count(fresh.letters, letter.name, &Letter::name) == 0) {
      fresh.letters.push_back(letter);
    }
  }
  if (all_kept && !doubt.is_null()) return doubt;
  if (all_kept) return {{"kept", true}};
  if (door == Door::shut) return objection(fmt::format("job {} has ended", job_));
  if (door == Door::shut_for_now) return waiting_for("");
  Json standing = waiting_for("");
  for (const std::string& batch : batches) standing = advance(batch);
  return fresh.letters.empty() ? standing : begin(fresh);
}

Json Mailbox::keep_again(std::uint32_t page, const std::string& hash, const Post& post) {
  BlobReplicator& copies = replicator_of(page);
  // A job that goes back to a checkpoint emits many files again, and should not wait for all to be read.
  const bool is_fresh = post.is_emitted || now() < copies.read_at() + reading_life;
  if (is_fresh && (resent_.contains(hash) ? copies.secure() : !copies.confirmed().empty())) {
    resent_.erase(hash);
    // The job must not be sent to the machines that have lost it.
    if (files_.update(pages_[page].file)) write(page);
    return recorded_copies_[page] == pages_[page].file.copies ? Json() : waiting_for("");
  }
  if (!copies.busy() && copies.missing().contains(hash)) {
    if (resent_.erase(hash) > 0 || post.from.empty())
      return {{"missing", leadership_.machine.self.name}, {"waiting", copies.problem()}};
    resent_.insert(hash);
    copies.hint(post.from);
    copies.reread();
  }
  if (!is_fresh) copies.reread();
  copies.advance();
  return waiting_for(copies.problem());
}

Json Mailbox::begin(const Post& fresh) {
  std::size_t all = fresh.letters.size();
  for (const Kind* const each : {&sent_, &emitted_}) all += each->places.size() + each->arriving.size();
  if (all > max_letters) {
    return objection(fmt::format("{} is over the limit of {} messages and emitted files in one job",
                                 launch::describe_letter(fresh.is_emitted, fresh.letters.back().name),
                                 max_letters));
  }
  if (fresh.from.empty()) return {{"missing", leadership_.machine.self.name}};
  const std::string& batch = fresh.letters.front().blob.hash;
  KeptFile file;
  for (const Letter& letter : fresh.letters) {
    file.blobs.push_back(letter.blob);
    kind(fresh.is_emitted).arriving[letter.name] = batch;
    unrecorded_->insert(letter.blob.hash);
  }
  batches_[batch].post = fresh;
  arriving_.add(file, {fresh.from}, true);
  return advance(batch);
}

Json Mailbox::advance(const std::string& batch) {
  batches_.at(batch).asked_at = now();
  const BlobReplicator& copies = arriving_.at(batch);
  if (!copies.busy() && copies.secure()) {
    record(batch);
    return waiting_for("");
  }
  if (!copies.busy() && copies.out_of_reach()) {
    Json standing{{"missing", leadership_.machine.self.name}, {"waiting", copies.problem()}};
    drop(batch);
    return standing;
  }
  if (!copies.busy()) arriving_.advance();
  return waiting_for(copies.problem());
}

// Has a page's replicator take the batch's over, and returns that page.
std::uint32_t Mailbox::shelve(const std::string& batch) {
  const std::vector<Letter>& letters = batches_.at(batch).post.letters;
  KeptFile held{{letters.front().blob}};
  arriving_.update(held);
  const Names holders = machines_of(held.copies);
  if (const auto open = open_pages_.find(holders); open != open_pages_.end()) {
    const std::uint32_t page = open->second;
    if (has_room(pages_[page], letters.size()) && pages_[page].file.copies == held.copies &&
        replicator_of(page).absorb(arriving_.at(batch)))
      return page;
  }
  files_.take(arriving_, batch);
  recorded_copies_.push_back(held.copies);
  pages_.push_back({{.copies = held.copies}});
  return open_pages_[holders] = static_cast<std::uint32_t>(pages_.size() - 1);
}

void Mailbox::record(const std::string& batch) {
  const std::uint32_t page = shelve(batch);
  const Post& post = batches_.at(batch).post;
  std::vector<MailPage::Entry>& entries = pages_[page].entries;
  for (const Letter& letter : post.letters) {
    pages_[page].file.blobs.push_back(letter.blob);
    entries.push_back(
        {post.is_emitted, static_cast<std::uint32_t>(kind(post.is_emitted).places.size()), letter.name});
    index({page, static_cast<std::uint32_t>(entries.size() - 1)});
  }
  const std::vector<Blob>& blobs = pages_[page].file.blobs;
  write(page, {blobs.end() - std::ssize(post.letters), blobs.end()});
  drop(batch);
}

void Mailbox::drop(const std::string& batch) {
  arriving_.remove(batch);
  const Post post = std::move(batches_.extract(batch).mapped().post);
  for (const Letter& letter : post.letters) {
    kind(post.is_emitted).arriving.erase(letter.name);
    if (!keeps(letter.blob.hash)) unrecorded_->erase(letter.blob.hash);
  }
}

// Writes land in order, so all that was indexed before this one is recorded with it.
void Mailbox::write(std::uint32_t page, const std::vector<Blob>& fresh) {
  if (is_erased_) return;
  const Action show =
      [this, &writing = writings_.emplace_back(Writing{sent_.places.size(), emitted_.places.size()})] {
        std::vector<Action> due;
        for (writing.is_over = true; !writings_.empty() && writings_.front().is_over; writings_.pop_front()) {
          sent_.recorded = writings_.front().sent;
          emitted_.recorded = writings_.front().emitted;
          std::ranges::move(writings_.front().waiters, std::back_inserter(due));
        }
        for (const Action& then : due) then();
        leadership_.wake();
      };
  leadership_.ledger.write(mail_key(life_, page), pages_[page].text(),
                           lifetime_.bind([this, page, fresh, copies = pages_[page].file.copies, show] {
                             recorded_copies_[page] = copies;
                             fresh.empty() ? show() : tell_holders(page, fresh, show);
                           }));
}

void Mailbox::after_writes(Action then) {
  writings_.empty() ? then() : writings_.back().waiters.push_back(std::move(then));
}

// Any later try removes the marks too.
void Mailbox::tell_holders(std::uint32_t page, const std::vector<Blob>& fresh, const Action& then) {
  for (const Blob& blob : fresh) unrecorded_->erase(blob.hash);
  const auto conclude =
      lifetime_.bind([this, page, then, was_busy = replicator_of(page).busy()](bool all_heard) {
        if (was_busy || !all_heard) replicator_of(page).reread();
        then();
      });
  tell_each(leadership_, machines_of(replicator_of(page).copies()), "note_done",
            {{"job", job_}, {"blobs", fresh}}, conclude);
}

// The new page is written first, so that the catalog never lacks a letter.
void Mailbox::split(std::uint32_t page) {
  const MailPage whole = pages_[page];
  const Names hints = replicator_of(page).hints();
  const auto is_missing = [missing = replicator_of(page).missing()](const std::string& hash) {
    return missing.contains(hash);
  };
  files_.remove(whole.file.blobs.front().hash);
  pages_[page] = with_only(whole, std::not_fn(is_missing));
  pages_.push_back(with_only(whole, is_missing));
  recorded_copies_.push_back(recorded_copies_[page]);
  for (const MailPage::Entry& entry : pages_.back().entries) {
    log_line(fmt::format("job {}: no machine that is up gives a copy of {}", job_,
                         launch::describe_letter(entry.is_emitted, entry.name)));
  }
  for (const std::uint32_t each : {static_cast<std::uint32_t>(pages_.size() - 1), page}) {
    files_.add(pages_[each].file, hints, true);
    for (std::uint32_t row = 0; row < pages_[each].entries.size(); ++row) index({each, row});
    write(each);
  }
}

void Mailbox::review() {
  for (auto next = batches_.begin(); next != batches_.end();) {
    if (const auto& [hash, batch] = *next++; now() > batch.asked_at + batch_patience) drop(std::string(hash));
  }
  for (std::uint32_t page = 0; page < pages_.size(); ++page) {
    const std::size_t missing = replicator_of(page).missing().size();
    if (missing > 0 && missing < pages_[page].entries.size()) split(page);
  }
  arriving_.advance();
  for (std::uint32_t page = 0; page < pages_.size(); ++page) {
    if (files_.update(pages_[page].file)) write(page);
  }
}

void Mailbox::erase() {
  is_erased_ = true;
  for (std::size_t page = 0; page < pages_.size(); ++page)
    leadership_.ledger.write(mail_key(life_, page), std::nullopt, [] {});
}

void Mailbox::list_rows(std::vector<FileRow>& rows) {
  for (std::uint32_t page = 0; page < pages_.size(); ++page)
    rows.push_back({replicator_of(page), Need::Kind::letters, FileRow::Stage::recorded,
                    machines_of(recorded_copies_[page])});
}

void Mailbox::list_arriving(Account& account) {
  for (const auto& [hash, batch] : batches_)
    arriving_.at(hash).list_need(account, {Need::Kind::letters, job_});
}

}  // namespace troth::keeper
