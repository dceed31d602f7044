// A set of channels that any thread changes with no lock.
#pragma once

#include <atomic>
#include <bit>
#include <vector>

#include "rma/tcp/channel.hpp"

namespace troth::rma {

class ChannelSet {
 public:
  explicit ChannelSet(std::size_t channels) : words_((channels + word_bits - 1) / word_bits) {}

  // Returns whether it is new.
  bool insert(Channel channel) {
    std::atomic<std::uint64_t>& word = words_[channel / word_bits];
    return (word.load() & bit_of(channel)) == 0 && (word.fetch_or(bit_of(channel)) & bit_of(channel)) == 0;
  }
  void erase(Channel channel) { words_[channel / word_bits].fetch_and(~bit_of(channel)); }

  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      for (std::uint64_t bits = words_[index].load(); bits != 0; bits &= bits - 1)
        visit(static_cast<Channel>(index * word_bits + std::countr_zero(bits)));
    }
  }

 private:
  static constexpr std::size_t word_bits = 64;
  static constexpr std::uint64_t bit_of(Channel channel) { return std::uint64_t{1} << channel % word_bits; }

  std::vector<std::atomic<std::uint64_t>> words_;
};

}  // namespace troth::rma
