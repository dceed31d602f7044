#include "runtime/job/waves.hpp"

#include <bit>

#include "runtime/domain/overlay.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t longest_text = 2000;

void merge(Answer& into, const Answer& more) {
  for (std::size_t i = 0; i < into.sums.size(); ++i) into.sums[i] += more.sums[i];
  into.columns.resize(std::max(into.columns.size(), more.columns.size()));
  for (std::size_t i = 0; i < more.columns.size(); ++i) into.columns[i] += more.columns[i];
  into.items.insert(into.items.end(), more.items.begin(), more.items.end());
  if (into.lines.size() < longest_text) into.lines += more.lines;
  into.libraries.merge(more.libraries);
  launch::include(into.moments, more.moments);
}

std::uint32_t bit_of(Inquiry inquiry) { return 1U << static_cast<unsigned>(inquiry); }

}  // namespace

Waves::Waves(const Domain& domain, Messenger& messenger) : domain_(domain), messenger_(messenger) {}

void Waves::ask(Inquiry inquiry, const Words& question, std::function<void(const Answer&)> done) {
  lane(inquiry).done = std::move(done);
  pass_down(inquiry, question);
}

void Waves::pass_down(Inquiry inquiry, const Words& question) {
  Lane& wave = lane(inquiry);
  const std::uint32_t first = domain_.index * Overlay::radix + 1;
  const std::uint32_t end = std::min(first + Overlay::radix, domain_.attempt.topology.domains());
  for (Peer child = first; child < end; ++child) {
    ByteWriter& out = messenger_.begin(Topic::question);
    out.put(inquiry);
    out.put_all(question);
    messenger_.send_control(child);
    ++wave.awaited;
  }
  if (wave.handler.begin) wave.handler.begin(question);
  if (wave.awaited == 0) due_ |= bit_of(inquiry);
}

void Waves::on_message(Message& message) {
  const auto inquiry = message.in.get<Inquiry>();
  if (message.topic == Topic::question) return pass_down(inquiry, message.in.get_all<Words>());
  Lane& wave = lane(inquiry);
  if (inquiry == Inquiry::totals)
    launch::include(wave.gathered.moments, message.in.get_all<launch::Moments>());
  merge(wave.gathered, {message.in.get<decltype(Answer::sums)>(), message.in.get_all<Words>(),
                        message.in.get_all<std::string>(), message.in.get_all<Words>(),
                        OpenedLibraries::decode(message.in)});
  if (--wave.awaited == 0) due_ |= bit_of(inquiry);
}

bool Waves::tend() {
  bool moved = false;
  for (std::uint32_t due = due_; due != 0; due &= due - 1) {
    const auto inquiry = static_cast<Inquiry>(std::countr_zero(due));
    Lane& wave = lane(inquiry);
    const std::optional<Answer> own = wave.handler.answer ? wave.handler.answer() : Answer{};
    polled_ |= bit_of(inquiry);
    if (!own) continue;
    moved = true;
    polled_ &= ~bit_of(inquiry);
    due_ &= ~bit_of(inquiry);
    Answer total = std::exchange(wave.gathered, {});
    merge(total, *own);
    if (domain_.index == 0) {
      std::exchange(wave.done, {})(total);
      continue;
    }
    ByteWriter& out = messenger_.begin(Topic::answer);
    out.put(inquiry);
    if (inquiry == Inquiry::totals) out.put_all(total.moments);
    out.put(total.sums);
    out.put_all(total.items);
    out.put_all(total.lines);
    out.put_all(total.columns);
    total.libraries.encode(out);
    messenger_.send_control(Overlay(domain_.attempt.topology.domains(), domain_.index).parent(0));
  }
  return moved;
}

}  // namespace troth::runtime
