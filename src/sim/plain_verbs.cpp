#include "sim/plain_verbs.hpp"

#include <algorithm>
#include <cstring>

#include "rma/source.hpp"
#include "rma/words.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {
namespace {

using rma::Bytes;
using rma::Post;
using rma::Status;
using rma::Step;
using rma::Verb;

constexpr std::size_t verb_header_bytes = 28;  // of a RoCE request, without IP

template <class T>
Bytes bytes_of(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

class Lowering : public Counted<Lowering> {
 public:
  explicit Lowering(const FlightPointer& chain)
      : chain_(chain), parsed_(rma::parse_frame(chain->post().frame())) {
    expect(program_.read(parsed_.code).empty(), "a chain is malformed");
  }

  // Notices and deliveries are sends already.
  [[nodiscard]] bool is_plain() const {
    return std::ranges::all_of(program_.steps(), [](const Step& step) {
      return step.verb == Verb::notify || step.verb == Verb::deliver;
    });
  }

  void run_from(std::size_t index, Poller& sender) {
    for (index_ = index; index_ < program_.steps().size();) {
      const Step& now = step();
      if (now.verb == Verb::branch) {
        index_ = rma::holds(now.condition, results_[now.condition.step]) ? now.target : index_ + 1;
      } else if (now.verb == Verb::notify || now.verb == Verb::deliver) {
        delivers_ |= now.verb == Verb::deliver;
        now.verb == Verb::deliver ? sends_.deliver(resolve(now.notice), std::span<const Bytes>())
                                  : sends_.notify(resolve(now.notice));
        ++index_;
      } else if (now.verb == Verb::answer || (now.verb == Verb::fetch && results_[now.source] == 0)) {
        return answer(sender, {.bytes = claim_landing(sender, 0)});
      } else {
        return now.verb == Verb::fetch ? read_source(sender) : begin_word_step(sender);
      }
    }
    sender.outgoing.push_back(last_send());
  }

 private:
  using Action = std::function<void(Poller&)>;
  using Next = void (Lowering::*)(Poller&);

  [[nodiscard]] const Step& step() const { return program_.steps()[index_]; }
  [[nodiscard]] rma::Peer target() const { return chain_->post().to; }

  [[nodiscard]] rma::Notice resolve(rma::Notice notice) const {
    for (rma::Operand& word : notice.words) word = word.is_result ? results_[word.value] : word.value;
    return notice;
  }

  void fly(Poller& from, rma::Peer to, std::size_t bytes, Action action) {
    const Post post{.record_bytes = sizeof(Post), .to = to, .priority = chain_->post().priority};
    const FlightPointer flight(new Flight(from.exposure.endpoint.self, bytes_of(post)));
    flight->unsent_bytes = verb_header_bytes + bytes;
    flight->extra_delay = std::exchange(chain_->extra_delay, {});
    flight->verb = std::move(action);
    from.outgoing.push_back(flight);
  }

  // One round trip. `verb` is what the target's card does, and `bytes` come back.
  void issue(Poller& sender, std::size_t bytes, Action verb, Next next) {
    fly(sender, target(), 0,
        [self = boost::intrusive_ptr(this), bytes, verb = std::move(verb), next](Poller& card) {
          verb(card);
          self->fly(card, self->chain_->from, bytes, [self, next](Poller& back) { (*self.*next)(back); });
        });
  }

  // The card checks the key and the bounds, and leaves what the word held in `seen_`.
  template <class Atomic>
  void on_word(Poller& sender, Atomic atomic, Next next) {
    const auto verb = [this, atomic](Poller& card) {
      const rma::Tables& tables = card.exposure.endpoint.tables;
      std::uint64_t* const word = rma::locate(tables, step());
      expect(word != nullptr, "a chain reached for a word that it may not have");
      source_offsets_[index_] = tables[step().word.table].source_offset;
      seen_ = atomic(card, std::atomic_ref(*word));
    };
    issue(sender, sizeof seen_, verb, next);
  }

  void compare_swap(Poller& sender, std::uint64_t value, Next next) {
    expected_ = seen_;
    on_word(
        sender,
        [old = seen_, value](Poller&, auto word) {
          std::uint64_t seen = old;
          word.compare_exchange_strong(seen, value);
          return seen;
        },
        next);
  }

  void begin_word_step(Poller& sender) {
    const Step& now = step();
    if (!now.generation && now.verb == Verb::fetch_add)
      return on_word(
          sender, [&now](Poller&, auto word) { return word.fetch_add(now.operand); }, &Lowering::end_step);
    if (!now.generation && now.verb == Verb::put) {
      return on_word(
          sender,
          [&now](Poller&, auto word) {
            word.store(now.operand);
            return 0;
          },
          &Lowering::end_step);
    }
    if (!now.generation && now.verb == Verb::compare_swap) {
      seen_ = now.expected;
      return compare_swap(sender, now.operand, &Lowering::end_step);
    }
    on_word(
        sender, [](Poller&, auto word) { return word.load(); },
        now.verb == Verb::enlist ? &Lowering::try_push : &Lowering::try_update);
  }

  void end_step(Poller& sender) {
    results_[index_] = step().verb == Verb::put ? 0 : seen_;
    run_from(index_ + 1, sender);
  }

  // A swap, or a step with a generation, is a compare-and-swap in a loop.
  void try_update(Poller& sender) {
    if (rma::is_stale(step(), seen_)) return fail(sender, Status::stale_generation);
    const auto value = rma::next_value(step(), seen_);
    value ? compare_swap(sender, *value, &Lowering::after_update) : end_step(sender);
  }
  void after_update(Poller& sender) { seen_ == expected_ ? end_step(sender) : try_update(sender); }

  // Writes the node, with a compare-and-swap fenced behind it. The node stands for one of a few that the
  // target has leased to the sender, so taking it and giving it back cost no trip.
  void try_push(Poller& sender) {
    if (seen_ == rma::closed_list) return end_step(sender);
    expected_ = seen_;
    on_word(
        sender,
        [this](Poller& card, auto word) {
          auto* const node = static_cast<std::byte*>(card.allocator.allocate(rma::list_node_bytes));
          expect(node != nullptr, "no memory for a list's node");
          std::memset(node, 0, rma::list_node_bytes);
          std::ranges::copy(step().contents, std::ranges::copy(bytes_of(expected_), node).out);
          std::uint64_t seen = expected_;
          if (!word.compare_exchange_strong(seen, reinterpret_cast<std::uintptr_t>(node)))
            card.allocator.deallocate(node, rma::list_node_bytes);
          return seen;
        },
        &Lowering::after_push);
  }
  void after_push(Poller& sender) {
    if (seen_ != expected_) return try_push(sender);
    seen_ = 0;
    end_step(sender);
  }

  // A fetch is three reads: the Source, what follows it, and the pieces.
  void read_layout(Poller& sender, std::size_t bytes, Next next) {
    const std::uint64_t address = results_[step().source] + source_offsets_[step().source];
    layout_.resize(bytes);
    issue(
        sender, bytes,
        [this, address](Poller&) {
          std::memcpy(layout_.data(), reinterpret_cast<const void*>(address), layout_.size());
        },
        next);
  }
  [[nodiscard]] const rma::Source& source() const {
    return *reinterpret_cast<const rma::Source*>(layout_.data());
  }
  void read_source(Poller& sender) { read_layout(sender, sizeof(rma::Source), &Lowering::read_table); }
  void read_table(Poller& sender) {
    const std::size_t bytes = rma::pieces_offset(source()) + source().piece_count * sizeof(rma::Piece);
    read_layout(sender, bytes, &Lowering::read_pieces);
  }

  void read_pieces(Poller& sender) {
    const rma::Selection selection = rma::select(source(), step().extent);
    if (parsed_.frame.ticket != 0) {
      fetched_.bytes = claim_landing(sender, selection.size);
    } else if (selection.size > rma::inline_bytes) {
      fetched_.bytes = rma::take_room(sender.allocator, selection.size, selection.head);
      if (fetched_.bytes.empty()) return fail(sender, Status::no_memory);
      fetched_.owned = true;
    } else {
      view_.resize(selection.size);
      fetched_.bytes = view_;
    }
    fetched_.head_only = selection.head_only || fetched_.bytes.size() < selection.size;
    const std::size_t end = selection.begin + fetched_.bytes.size();
    const auto copy = [this, begin = selection.begin, end](Poller&) {
      auto out = fetched_.bytes.begin();
      rma::for_each_run(source(), begin, end, [&](Bytes run) { out = std::ranges::copy(run, out).out; });
    };
    if (end > source().inline_bytes) return issue(sender, fetched_.bytes.size(), copy, &Lowering::end_fetch);
    copy(sender);
    end_fetch(sender);
  }
  void end_fetch(Poller& sender) {
    sender.views.push_back(std::move(view_));
    answer(sender, fetched_);
  }

  std::span<std::byte> claim_landing(Poller& sender, std::size_t size) const {
    const std::uint32_t ticket = parsed_.frame.ticket;
    return ticket != 0 ? sender.exposure.landings.claim(target(), ticket, size).value()
                       : std::span<std::byte>();
  }

  void answer(Poller& sender, rma::Completion completion) {
    const rma::Notice notice = resolve(step().notice);
    completion.tag = notice.tag;
    std::ranges::transform(notice.words, completion.words.begin(), &rma::Operand::value);
    complete(sender, completion);
  }

  void fail(Poller& sender, Status status) {
    const rma::Word word = step().word;
    complete(sender, {.kind = rma::Completion::Kind::failed,
                      .status = status,
                      .words = {word.table, word.index, word.slot}});
  }

  void complete(Poller& sender, rma::Completion completion) {
    completion.peer = target();
    sender.agent.raise(completion);
    sender.held_back.push_back(last_send());
  }

  // The chain's notices, with its payload. It goes even if there are none, so that the chain is counted as
  // finished and gets its receipt.
  FlightPointer last_send() {
    const Post& old = chain_->post();
    rma::Frame frame = parsed_.frame;
    frame.code_bytes = static_cast<std::uint16_t>(sends_.code().size());
    Post post = old;
    Bytes payload = parsed_.payload;
    if (!delivers_) {
      frame.payload_bytes = frame.head_bytes = post.piece_count = post.copied_bytes = post.large_bytes = 0;
      payload = {};
    }
    post.frame_bytes =
        static_cast<std::uint32_t>(rma::header_of(frame).size() + frame.code_bytes + payload.size());
    post.record_bytes =
        static_cast<std::uint32_t>(post.frame_offset() + post.frame_bytes + post.copied_bytes);
    std::vector<std::byte> record;
    for (const Bytes part :
         {bytes_of(post), std::as_bytes(old.pieces().first(post.piece_count)), rma::header_of(frame),
          sends_.code(), payload, old.copied().first(post.copied_bytes)})
      record.insert(record.end(), part.begin(), part.end());
    return {new Flight(chain_->from, record)};
  }

  const FlightPointer chain_;
  const rma::ParsedFrame parsed_;
  rma::Program program_;
  std::size_t index_ = 0;
  std::array<std::uint64_t, rma::max_steps> results_{};
  std::array<std::uint32_t, rma::max_steps> source_offsets_{};
  std::uint64_t seen_ = 0;
  std::uint64_t expected_ = 0;
  std::vector<std::byte> layout_;  // a copy of the Source, its inline bytes and its table
  std::vector<std::byte> view_;
  rma::Completion fetched_;
  rma::Chain sends_;
  bool delivers_ = false;
};

}  // namespace

void lower_to_plain_verbs(const FlightPointer& chain, Poller& sender) {
  const boost::intrusive_ptr lowering(new Lowering(chain));
  if (lowering->is_plain()) return sender.outgoing.push_back(chain);
  lowering->run_from(0, sender);
}

}  // namespace troth::sim
