// What a job's attempts have taught its policies, as its record keeps that for the next coordinator. A policy
// lists its members once, and the list serves both to write and to read them. Nothing here touches a clock.
#pragma once

#include "base/clock.hpp"
#include "control/records.hpp"

namespace troth::keeper {

class Lessons {
 public:
  // A cluster that has been started again may have had its machines mended.
  enum class Use { write, read, read_after_restart };

  Lessons(Json& stored, Use use, Instant now) : stored_(stored), use_(use), now_(now) {}

  template <class Value>
  void of_job(const char* name, Value& value) {
    if (use_ != Use::write) {
      if (stored_.contains(name)) unpack(stored_[name], value);
    } else if (Json packed = pack(value); packed != pack(Value()) && to_text(packed).size() <= most_bytes) {
      stored_[name] = std::move(packed);
    }
  }
  template <class Value>
  void of_machines(const char* name, Value& value) {
    if (use_ != Use::read_after_restart) of_job(name, value);
  }

 private:
  // A record is bounded, so a long list of machines is learnt again.
  static constexpr std::size_t most_bytes = 2048;
  using Times = std::map<std::string, Instant>;

  // Machines' clocks differ, so a time is kept as its distance from the writing.
  template <class Value>
  [[nodiscard]] Json pack(const Value& value) const {
    if constexpr (std::same_as<Value, Duration>) {
      return value.count();
    } else if constexpr (std::same_as<Value, Instant>) {
      return value == Instant::max() ? Json() : pack(value - now_);
    } else if constexpr (std::same_as<Value, std::optional<Instant>>) {
      return value ? pack(*value) : Json();
    } else if constexpr (std::same_as<Value, Times>) {
      Json times;
      for (const auto& [name, time] : value) times[name] = pack(time);
      return times;
    } else {
      return value;
    }
  }
  template <class Value>
  void unpack(const Json& packed, Value& value) const {
    if constexpr (std::same_as<Value, Duration>) {
      value = Duration(packed.get<Duration::rep>());
    } else if constexpr (std::same_as<Value, Instant> || std::same_as<Value, std::optional<Instant>>) {
      value = packed.is_null() ? Instant::max() : now_ + Duration(packed.get<Duration::rep>());
    } else if constexpr (std::same_as<Value, Times>) {
      for (const auto& [name, time] : packed.items()) unpack(time, value[name]);
    } else {
      packed.get_to(value);
    }
  }

  Json& stored_;
  Use use_;
  Instant now_;
};

}  // namespace troth::keeper
