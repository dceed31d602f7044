// Usage: pen_pal echo              emits each message in-K as out-K, until one is empty
//        pen_pal flood COUNT BYTES emits that many files out-K at once
//        pen_pal gather COUNT      asks that often, at once, for the messages in-0 to in-2
//        pen_pal sweep COUNT BAD GATE  groups emit out-K, but BAD throws; the last waits until GATE exists
//        pen_pal chorus COUNT      groups emit in-K as out-K
//        pen_pal write NAME TEXT...  emits each pair; the result has the file "result"
//        pen_pal lapse COUNT       groups emit out-K and drop the future, but the contents of out-1 fail
//        pen_pal busy FILE         emits a string as out-0, and always has a next task until FILE exists
//        pen_pal maybe             a droppable task emits
//        pen_pal sum               adds the doubles of the message "terms"
//        pen_pal name              the result has a file that the message in-0 names
//        pen_pal clock FILE        once FILE exists, the result has a file that the time names
#include <filesystem>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;
using Count = std::uint64_t;

std::string in(Count index) { return "in-" + std::to_string(index); }
std::string out(Count index) { return "out-" + std::to_string(index); }
troth::report saying(Count number) { return {std::to_string(number), {}}; }

troth::future<troth::report> echo(Count turn, const Bytes& message) {
  if (message.empty()) return troth::ready(saying(turn));
  troth::emit(out(turn), message);
  return troth::spawn<echo>({.place = troth::on_node(turn)}, turn + 1, troth::receive(in(turn + 1)));
}

Bytes filled(Count index, Count bytes) {
  Bytes made(bytes);
  if (bytes < (1 << 30)) std::fill_n(made.mutable_data(), bytes, static_cast<char>(index));
  return made;
}

troth::report total_size(const std::vector<Bytes>& messages) {
  return saying(std::transform_reduce(messages.begin(), messages.end(), Count{0}, std::plus(),
                                      std::mem_fn(&Bytes::size)));
}

troth::future<void> solve(Count index, Count bad, const std::string& gate) {
  while (!gate.empty() && !std::filesystem::exists(gate))
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (index == bad) throw troth::user_error("resonance");
  return troth::emit(out(index), std::vector<Count>(index, index));
}

std::string attempt(Count index) {
  if (index == 1) throw troth::user_error("resonance");
  return out(index);
}
void emit_and_forget(Count index) { troth::emit(out(index), troth::spawn<attempt>(index)); }

troth::future<void> repeat(Count index) { return troth::emit(out(index), troth::receive(in(index))); }

troth::task<troth::report> after_all(std::vector<troth::future<void>> files) {
  std::string failure;
  for (const troth::future<void>& file : files) {
    try {
      co_await file;
    } catch (const troth::error& error) {
      failure = error.what();
    }
  }
  if (!failure.empty()) throw troth::user_error(failure);
  co_return saying(files.size());
}

troth::report sum(const troth::buffer<double>& terms) {
  return saying(static_cast<Count>(std::reduce(terms.begin(), terms.end())));
}

troth::report named(const Bytes& name) { return {"named", {{std::string(name.begin(), name.end()), name}}}; }

troth::future<troth::report> keep_busy(const std::string& file) {
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return std::filesystem::exists(file) ? troth::ready(saying(1)) : troth::spawn<keep_busy>(file);
}

troth::future<troth::report> stamp(const std::string& file) {
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  if (!std::filesystem::exists(file)) return troth::spawn<stamp>(file);
  const std::string name = std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
  return troth::ready(troth::report{"stamped", {{name, Bytes()}}});
}

troth::future<troth::report> in_groups(const std::vector<std::string>& words) {
  std::vector<troth::future<void>> files;
  for (Count index = 0, count = std::stoull(words.at(1)); index < count; ++index) {
    const troth::hints group{
        .priority = static_cast<std::int64_t>(index), .team = troth::part(index, count), .group = true};
    files.push_back(words[0] == "lapse"    ? troth::spawn<emit_and_forget>(group, index)
                    : words[0] == "chorus" ? troth::spawn<repeat>(group, index)
                                           : troth::spawn<solve>(group, index, std::stoull(words.at(2)),
                                                                 index + 1 == count ? words.at(3) : ""));
  }
  return troth::spawn<after_all>(files);
}

troth::future<troth::report> root(const std::vector<std::string>& words) {
  const std::string& mode = words.at(0);
  if (mode == "echo") return troth::spawn<echo>(Count{0}, troth::receive(in(0)));
  if (mode == "name") return troth::spawn<named>(troth::receive(in(0)));
  if (mode == "clock") return troth::spawn<stamp>(words.at(1));
  if (mode == "sum") return troth::spawn<sum>(troth::receive<double>("terms"));
  if (mode == "sweep" || mode == "chorus" || mode == "lapse") return in_groups(words);
  if (mode == "maybe")
    return troth::spawn<after_all>(std::vector{troth::spawn<repeat>({.droppable = true}, Count{0})});
  if (mode == "busy") {
    troth::emit(out(0), out(0));
    return troth::spawn<keep_busy>(words.at(1));
  }
  if (mode == "write") {
    for (std::size_t next = 1; next < words.size(); next += 2) troth::emit(words[next], words.at(next + 1));
    return troth::ready(troth::report{"written", {{"result", Bytes()}}});
  }
  const Count count = std::stoull(words.at(1));
  std::vector<troth::future<Bytes>> messages;
  for (Count index = 0; index < count; ++index) {
    if (mode == "gather") messages.push_back(troth::receive(in(index % 3)));
    if (mode == "flood") troth::emit(out(index), troth::spawn<filled>(index, std::stoull(words.at(2))));
  }
  if (mode == "gather") (void)troth::receive("never read");
  return troth::spawn<total_size>(messages);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
