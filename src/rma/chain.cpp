#include "rma/chain.hpp"

#include <cstring>
#include <utility>

#include "base/require.hpp"
#include "rma/code.hpp"
#include "rma/frame.hpp"
#include "rma/source.hpp"

namespace troth::rma {
namespace {

// Each returns where the next goes.
std::byte* put_byte(std::byte* out, std::uint64_t value) {
  *out = static_cast<std::byte>(value);
  return out + 1;
}

std::byte* put_number(std::byte* out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out = put_byte(out, value | 0x80);
  return put_byte(out, value);
}

}  // namespace

std::byte* Chain::begin_step(Verb verb) { return put_byte(&code_[size_], static_cast<unsigned>(verb)); }

std::byte* Chain::begin_step(Verb verb, Word word, Generation generation) {
  require(word.table < max_tables && word.index < Table::max_words, "a chain names no possible word");
  std::byte* out =
      put_byte(&code_[size_], static_cast<unsigned>(verb) | (generation ? checks_generation : 0));
  out = put_number(put_byte(out, word.table << table_shift | word.index), word.slot);
  return generation ? put_number(out, *generation) : out;
}

std::byte* Chain::begin_step(Verb verb, const Notice& notice) {
  std::byte* const masks_at = begin_step(verb);
  std::byte* out = put_number(masks_at + 1, notice.tag);
  unsigned masks = 0;
  for (unsigned index = 0; index < max_notice_words; ++index) {
    const Operand& word = notice.words[index];
    if (!word.is_result && word.value == 0) continue;
    masks |= 1U << (word.is_result ? index + result_shift : index);
    out = put_number(out, word.value);
  }
  put_byte(masks_at, masks);
  return out;
}

Result Chain::end_step(const std::byte* end) {
  size_ = static_cast<std::uint16_t>(end - code_.data());
  require(steps_ < max_steps && size_ <= max_code_bytes, "a chain is too long");
  return {steps_++};
}

Result Chain::get(Word word, Generation generation) {
  return end_step(begin_step(Verb::get, word, generation));
}

void Chain::put(Word word, std::uint64_t value, Generation generation) {
  end_step(put_number(begin_step(Verb::put, word, generation), value));
}

Result Chain::fetch_add(Word word, std::uint64_t amount, Generation generation) {
  std::byte* const out = begin_step(Verb::fetch_add, word, generation);
  std::memcpy(out, &amount, sizeof amount);
  return end_step(out + sizeof amount);
}

Result Chain::swap(Word word, std::uint64_t value, Generation generation) {
  return end_step(put_number(begin_step(Verb::swap, word, generation), value));
}

Result Chain::compare_swap(Word word, std::uint64_t expected, std::uint64_t value, Generation generation) {
  return end_step(put_number(put_number(begin_step(Verb::compare_swap, word, generation), expected), value));
}

Result Chain::enlist(Word list, Bytes contents) {
  require(contents.size() <= max_node_contents, "a list's node is too large");
  std::byte* const out = put_byte(begin_step(Verb::enlist, list, {}), contents.size());
  return end_step(std::ranges::copy(contents, out).out);
}

Chain::Branch Chain::skip_if(Condition condition) {
  const Branch branch{static_cast<std::uint16_t>(size_ + 1)};
  std::byte* out = put_byte(put_byte(begin_step(Verb::branch), end_of_chain), condition.step);
  out = put_byte(out, static_cast<unsigned>(condition.test));
  end_step(put_number(put_number(out, ~condition.mask), condition.value));
  return branch;
}

void Chain::resume(Branch branch) { put_byte(&code_[branch.place], steps_); }

void Chain::notify(const Notice& notice) { end_step(begin_step(Verb::notify, notice)); }

void Chain::deliver(const Notice& notice, std::span<const Bytes> pieces) {
  require(!std::exchange(delivers_, true), "a chain has two deliveries");
  payload_.assign(pieces.begin(), pieces.end());
  end_step(begin_step(Verb::deliver, notice));
}

void Chain::deliver(const Notice& notice, const Source& source, const Extent& extent, Bytes prefix) {
  require(prefix.size() <= inline_bytes, "a delivery's prefix is too long to copy");
  deliver(notice, std::span<const Bytes>());
  const Bytes gap = zeros_after(prefix.size());
  if (!prefix.empty()) payload_.assign({prefix, gap});
  const auto [begin, size, head_only, head] = select(source, extent);
  if (head_only) frame_flags_ |= Frame::head_only;
  if (head != 0) head_bytes_ = static_cast<std::uint32_t>(prefix.size() + gap.size() + head);
  for_each_run(source, begin, begin + size, [&](Bytes run) { payload_.push_back(run); });
}

void Chain::answer(const Notice& notice) {
  frame_flags_ |= Frame::has_priority;
  end_step(begin_step(Verb::answer, notice));
}

void Chain::fetch(Result source, const Notice& notice, const Extent& extent, std::span<std::byte> into) {
  require(
      into.empty() || std::min(extent.size, std::max<std::size_t>(extent.limit, extent.head)) <= into.size(),
      "a fetch could overrun where it lands");
  frame_flags_ |= Frame::has_priority;
  into_ = into;
  std::byte* const out = put_number(put_byte(begin_step(Verb::fetch, notice), source.step), extent.offset);
  end_step(put_number(put_number(put_number(out, ~extent.size), ~extent.limit), extent.head));
}

}  // namespace troth::rma
