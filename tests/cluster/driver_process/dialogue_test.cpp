// A driver's Dialogue against a model of its desks, under seeds. Lines break, attempts go back to their last
// cut, commits stall, workers stop, and the job is held. Every value must be right, and the driver must end.
#include "runtime/driver/dialogue.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <filesystem>
#include <random>

#include "runtime/driver/call_credit.hpp"

namespace troth::runtime {
namespace {

using Word = std::uint64_t;

detail::OwnedParcel parcel_of(Word word, std::uint32_t handles = 0) {
  detail::OwnedParcel parcel(new_own_parcel({.handles = handles, .body_bytes = sizeof word}));
  std::ranges::fill(parcel->handles(), Handle{});
  std::memcpy(parcel->body, &word, sizeof word);
  return parcel;
}

Word word_in(const Parcel& parcel) { return ByteReader({parcel.body, parcel.body_bytes}).get<Word>(); }
Word compute(Word input, Word argument) { return input * 31 + argument; }

// What a cut has.
struct JobState {
  std::uint64_t position = 0;
  std::map<Word, Word> named;
  std::deque<Word> unfinished;  // the workers take the oldest first
  bool is_closed = false;
};

class ModelDesk {
 public:
  ModelDesk(int socket, JobState restored)
      : state(std::move(restored)),
        wire_(socket, new_own_parcel_with_buffers, [](Parcel& parcel) { detail::ParcelRelease()(&parcel); }) {
    wire_.put({.type = Frame::Type::hello, .id = hash_of_kinds(), .number = state.position});
  }

  void serve(Instant now) {
    while (std::optional<Arrival> arrival = wire_.take()) apply(*arrival);
    std::erase_if(gets_, [this](const Frame& get) { return answer(get); });
    if (now >= credit_.next_census()) {
      DriverCensus found{credit_.begin_census(now), state.unfinished.size()};
      std::erase_if(found.unset, [this](const Address& each) { return is_finished(each.slot); });
      credit_.end_census(found);
    }
    if (std::exchange(told_, credit_.allowed()) != credit_.allowed())
      wire_.put({.type = Frame::Type::credit, .number = told_});
    wire_.flush();
  }
  void tell_synced(std::uint64_t position) { wire_.put({.type = Frame::Type::synced, .number = position}); }

  JobState state;

 private:
  [[nodiscard]] bool is_finished(Word id) const {
    return state.unfinished.empty() || id < state.unfinished.front();
  }

  void apply(const Arrival& arrival) {
    const Frame& frame = arrival.frame;
    const detail::OwnedParcel arguments(arrival.parcel);
    ASSERT_NE(frame.type, Frame::Type::skip);
    if (frame.type == Frame::Type::get) gets_.push_back(frame);
    if (frame.type > Frame::Type::close) return;
    ++state.position;
    if (frame.type == Frame::Type::close) state.is_closed = true;
    if (frame.type == Frame::Type::release) {
      EXPECT_EQ(state.named.erase(frame.id), 1U);
    }
    if (frame.type != Frame::Type::call) return;
    const Word input = arrival.handles.empty() ? 0 : state.named.at(arrival.handles.front().id);
    EXPECT_TRUE(state.named.emplace(frame.id, compute(input, word_in(*arguments))).second);
    state.unfinished.push_back(frame.id);
    credit_.note_call(frame.id, {.slot = static_cast<std::uint32_t>(frame.id)});
    EXPECT_LE(credit_.calls(), told_);
  }

  bool answer(const Frame& get) {
    const detail::OwnedParcel value = parcel_of(state.named.at(get.id));
    if (!is_finished(get.id)) return false;
    ByteWriter head;
    write_head(head, {.type = Frame::Type::value, .number = get.number}, value.get());
    wire_.put(head.bytes());
    wire_.lend(*value);
    return true;
  }

  Wire wire_;
  CallCredit credit_{1};
  std::uint64_t told_ = 0;
  std::vector<Frame> gets_;
};

class World {
 public:
  explicit World(unsigned seed) : random_(seed) {}

  void run() {
    for (int step = 0; !desk_ || !desk_->state.is_closed; ++step) {
      ASSERT_LT(step, 100'000) << "the driver has not ended";
      drive();
      dialogue_.receive();
      dialogue_.send();
      if (dialogue_.is_log_full(0)) spills += (dialogue_.spill(), 1);
      disturb();
      if (!desk_ || is_held_) continue;
      desk_->serve(Instant(std::chrono::milliseconds(step)));
      for (auto count = workers_stand_ ? 0 : random_() % 600;
           count-- > 0 && !desk_->state.unfinished.empty();)
        desk_->state.unfinished.pop_front();
    }
    EXPECT_EQ(desk_->state.named.size(), remotes_.size());
  }

  int spills = 0;

 private:
  struct Remote {
    Word id;
    Word value;
    Word last_use;
  };
  static constexpr Word calls = 60'000;

  bool happens(unsigned one_in) { return random_() % one_in == 0; }
  Remote& any_remote() { return remotes_[random_() % remotes_.size()]; }

  void drive() {
    if (get_) {
      const detail::OwnedParcel value = dialogue_.take_answer(get_->first);
      if (!value) return;
      EXPECT_EQ(word_in(*value), std::exchange(get_, std::nullopt)->second);
    }
    for (auto count = random_() % 2000; count-- > 0 && last_id_ < calls && dialogue_.has_room(0);) call();
    if (last_id_ == calls) {
      if (!std::exchange(has_closed_, true)) dialogue_.close();
    } else if (!remotes_.empty() && happens(4)) {
      const Remote& wanted = any_remote();
      get_ = {dialogue_.ask({wanted.id}, nullptr), wanted.value};
    }
  }

  void call() {
    const Word argument = random_();
    Remote* const input = !remotes_.empty() && happens(2) ? &any_remote() : nullptr;
    detail::OwnedParcel arguments = parcel_of(argument, input != nullptr ? 1 : 0);
    Cell named{};
    ++last_id_;
    if (input != nullptr) {
      named.address.slot = static_cast<std::uint32_t>(input->id);
      arguments->handles().front() = {&named, Role::input};
      input->last_use = last_id_;
    }
    dialogue_.call({last_id_}, std::move(arguments), {});
    remotes_.push_back({last_id_, compute(input != nullptr ? input->value : 0, argument), last_id_});
    if (remotes_.size() < 3000) return;
    Remote& dropped = any_remote();
    dialogue_.release(dropped.id, dropped.last_use);
    dropped = remotes_.back();
    remotes_.pop_back();
  }

  void disturb() {
    for (bool* const flag : {&is_held_, &workers_stand_}) *flag = *flag != happens(*flag ? 30 : 60);
    commits_stall_ = commits_stall_ != happens(400);
    if (desk_ && !commits_stall_ && happens(10)) {
      cut_ = desk_->state;
      if (!happens(4)) desk_->tell_synced(cut_.position);
    }
    if (desk_ && happens(250)) {
      // Either the line alone is lost, or the attempt.
      next_state_ = happens(2) ? desk_->state : cut_;
      desk_.reset();
      dialogue_.hang_up();
    }
    if (desk_ || !happens(10)) return;
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    desk_.emplace(ends[0], next_state_);
    dialogue_.connect(ends[1]);
  }

  std::mt19937_64 random_;
  Dialogue dialogue_{true, std::filesystem::temp_directory_path()};
  std::vector<Remote> remotes_;
  Word last_id_ = 0;
  std::optional<std::pair<std::uint64_t, Word>> get_;  // its ticket, and the right answer
  bool has_closed_ = false;

  std::optional<ModelDesk> desk_;
  JobState cut_;
  JobState next_state_;
  bool is_held_ = false;
  bool workers_stand_ = false;
  bool commits_stall_ = happens(2);
};

TEST(Dialogue, EveryValueIsRightAndTheDriverEnds) {
  int spills = 0;
  for (unsigned seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    world.run();
    spills += world.spills;
  }
  EXPECT_GT(spills, 0);
}

}  // namespace
}  // namespace troth::runtime
