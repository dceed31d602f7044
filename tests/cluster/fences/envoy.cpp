// Usage: envoy reply           emits "early", and returns the message "load" as its text and its file "late"
//        envoy ponder GATE     after the message "begin", a group reads "load", and returns it once GATE
//        exists envoy vouch WAY GATE  once GATE exists, the last machine says whether its program is sound
//        envoy fit WAY FOLDER  the first machine opens FOLDER/0/libfit.so, and the last FOLDER/1/libfit.so
//        envoy recite GATE     as ponder, but at once, and with the input "load"
//        envoy sheaf COUNT     returns that many files with long names
//        envoy perish          its one task kills its node after a while
//        envoy stamp GATE      its root differs at each run, and it ends once GATE exists
// WAY is "task" or "group", and says which of those emits the outcome as "word".
#include <dlfcn.h>

#include <csignal>
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using Bytes = troth::buffer<char>;

const troth::hints first{.place = troth::on_machine(0), .pinned = true};

bool is_open(const std::string& gate) {
  std::this_thread::sleep_for(20ms);
  return std::filesystem::exists(gate);
}

std::string vouch(const std::string& gate) {
  std::filesystem::create_directory(gate + ".reached");
  while (!is_open(gate)) continue;
  return std::filesystem::read_symlink("/proc/self/exe").string().ends_with("(deleted)") ? "damaged"
                                                                                         : "sound";
}

std::string fit(const std::string& folder) {
  void* const library = dlopen((folder + "/libfit.so").c_str(), RTLD_NOW);
  return std::to_string(reinterpret_cast<int (*)()>(dlsym(library, "fit"))());
}

troth::future<void> publish(const std::string& word, const std::string& library) {
  return troth::emit("word", library.empty() ? word : word + fit(library));
}

void rest() {}

troth::task<void> pass_on(std::vector<std::string> words) {
  const troth::hints last{.place = troth::on_machine(troth::machines() - 1), .pinned = true};
  const std::string library = words[0] == "fit" ? words.at(2) + "/0" : "";
  const std::string word = co_await (library.empty() ? troth::spawn<vouch>(last, words.at(2))
                                                     : troth::spawn<fit>(last, words.at(2) + "/1"));
  if (words[1] == "task") co_return co_await troth::spawn<publish>(first, word, library);
  const troth::future<void> other = troth::spawn<rest>({.team = troth::part(1, 2), .group = true});
  co_await troth::spawn<publish>({.team = troth::part(0, 2), .group = true}, word, library);
  co_await other;
}

void perish() {
  std::this_thread::sleep_for(300ms);
  (void)std::raise(SIGALRM);
}

bool is_open_for(const Bytes& /*stamp*/, const std::string& gate) { return is_open(gate); }

troth::task<std::string> ponder(std::string gate, bool is_input) {
  const troth::future<Bytes> coming = is_input ? troth::input("load") : troth::receive("load");
  const Bytes load = co_await coming;
  co_await troth::spawn<vouch>(gate);
  co_return std::string(load.begin(), load.end());
}

troth::task<troth::report> root(std::vector<std::string> words) {
  troth::report report;
  if (const std::string mode = words.at(0); mode == "reply") {
    co_await troth::emit("early", std::string("early"));
    const Bytes load = co_await troth::receive("load");
    report = {{load.begin(), load.end()}, {troth::file{"late", load}}};
  } else if (mode == "sheaf") {
    for (int index = std::stoi(words.at(1)); index > 0; --index) {
      const std::string name(245, '\1');  // each takes six bytes in JSON
      report.files.push_back({name + std::to_string(index), Bytes(0)});
    }
  } else if (mode == "ponder" || mode == "recite") {
    if (mode == "ponder") co_await troth::receive("begin");
    troth::spawn<rest>({.team = troth::part(1, 2), .group = true});
    report.text = co_await troth::spawn<ponder>({.team = troth::part(0, 2), .group = true}, words.at(1),
                                                mode == "recite");
  } else if (mode == "perish") {
    co_await troth::spawn<perish>();
  } else if (mode == "stamp") {
    const std::string time = std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
    Bytes stamp(time.size());
    time.copy(stamp.mutable_data(), time.size());
    while (!co_await troth::spawn<is_open_for>(stamp, words.at(1))) continue;
  } else {
    co_await troth::spawn<pass_on>(words);
  }
  co_return report;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
