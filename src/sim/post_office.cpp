#include "sim/post_office.hpp"

namespace troth::sim {

PostOffice::PostOffice(const Settings& settings, const Program& program, Letters& letters, Probes& probes,
                       Timeline& timeline, std::uint32_t attempt, Reply reply)
    : settings_(settings),
      program_(program),
      letters_(letters),
      probes_(probes),
      timeline_(timeline),
      dice_(mix(mix(settings.seed, 9), attempt)),
      reply_(std::move(reply)) {
  rouse_client();
}

void PostOffice::later(std::function<void()> step) {
  const Duration longest = dice_.one_in(8) ? settings_.fault_window : settings_.commit_time;
  timeline_.at(timeline_.now() + dice_.up_to(longest), std::move(step));
}

void PostOffice::post(const runtime::Domain& domain, const launch::MailRequest& request) {
  expect(request.emits || domain.index == 0, "G9: a domain other than the first waits for a message");
  later([this, request, asker = Asker{&domain, request.serial}] {
    if (request.emits) return keep(asker, request.name);
    if (letters_.sent.contains(request.name)) return deliver(asker, request.name);
    ++probes_[Probe::messages_awaited];
    waiting_.emplace(request.name, asker);
    reply_(0, asker.serial, false);
  });
}

void PostOffice::keep(const Asker& asker, const std::string& name) {
  const runtime::Envelope envelope(*asker.domain, asker.serial);
  std::string bytes(envelope.size(), '\0');
  envelope.take(std::as_writable_bytes(std::span(bytes)));
  const auto right = program_.emitted.find(name);
  expect(right != program_.emitted.end() && right->second == bytes,
         "G9: a file was emitted with wrong bytes");
  ++probes_[letters_.emitted.emplace(name, bytes).second ? Probe::files_emitted : Probe::files_emitted_again];
  rouse_client();
  // The attempt may end in between.
  later([this, asker] { reply_(asker.domain->index, asker.serial, true); });
}

void PostOffice::deliver(const Asker& asker, const std::string& name) {
  runtime::Envelope(*asker.domain, asker.serial).write(std::as_bytes(std::span(letters_.sent.at(name))));
  reply_(0, asker.serial, true);
}

void PostOffice::rouse_client() {
  if (!program_.client) return;
  for (const auto& message : program_.client(letters_.emitted)) {
    // It may have been sent while a group was being simulated.
    if (letters_.sent.contains(message.first) && !waiting_.contains(message.first)) continue;
    later([this, message] {
      letters_.sent.insert(message);
      while (const auto entry = waiting_.extract(message.first)) deliver(entry.mapped(), message.first);
    });
  }
}

}  // namespace troth::sim
