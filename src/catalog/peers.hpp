// What this machine knows of the others, and its calls to them.
//
// Every request and every answer carries its sender's view and the newest layout that it knows, so news
// spreads with any traffic. Holders greet each other twice a second, and other machines greet the
// holders every two seconds. A machine that misses a holder also tries every contact that it has ever heard
// of, slowly if they are many. An aloof machine that is no holder does neither, except when one of its own
// calls has failed. Holders also keep calling the last machine that held the catalog alone, while it is away.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "catalog/layout.hpp"
#include "catalog/network.hpp"
#include "catalog/pace.hpp"

namespace troth::catalog {

struct Answer {
  std::optional<json> value;
  bool maybe_delivered = true;
  std::string error;  // if there is no value
};

struct Rivalry {
  std::uint64_t era = 0;   // of the last layout that Peers::adopt() has refused, or 0
  bool contested = false;  // there is a disputant, or the voters of a newer fork may be about to answer
};

// Thread-safe. Only ask() blocks.
class Peers {
 public:
  // How long a machine may be quiet before it is not counted on: a holder to a holder, and any other pair.
  static constexpr Duration holder_silence = 1500ms;
  static constexpr Duration other_silence = 5s;

  // The last machine to hold the catalog alone listens only for a moment, if it returns with a disk of that
  // time.
  static constexpr Duration calling_interval = 100ms;

  // Any news quickens `pace`. `own_view` and Options::cluster must not block, or call this object.
  Peers(Network& network, Pace& pace, const Options& options, std::function<View()> own_view);

  [[nodiscard]] Layout layout() const;
  // If it is newer, unless it was given up, or bypassed or forked from an era that this machine holds. The
  // catalog must then be handed over past it.
  void adopt(const Layout& layout);
  // In one look, since a fork that is heard of between two would be passed before anyone could concede.
  [[nodiscard]] Rivalry rivalry() const;
  // "", or a live voter of the older of two forks that stand against each other. Nothing is then answered.
  [[nodiscard]] std::string disputant() const;
  // The fork that this machine stands against, if a live voter of it does so in turn.
  [[nodiscard]] std::optional<Layout> opposed() const;
  void note_forgotten(const std::vector<std::string>& machines);

  void introduce(const std::string& contact);                           // greet it now
  void remind(const std::string& machine, const std::string& contact);  // greet it if a holder is missed
  [[nodiscard]] std::map<std::string, std::string> contacts() const;    // by machine

  // The machine's last view, unless that is older than `silence` or its process is known to be gone.
  [[nodiscard]] std::optional<View> view_of(const std::string& machine, Duration silence) const;
  // Whether it has lately been heard to serve from that seat.
  [[nodiscard]] bool is_working(const Holder& holder) const;
  [[nodiscard]] bool refuses_connections(const std::string& machine) const;

  // Live machines that are not in `layout`, other than this one, in order of name after a suggested one.
  [[nodiscard]] std::vector<View> outsiders(const Layout& layout) const;

  // Sends the greetings that are due. Call it often.
  void greet();
  // Whether one is due every `calling_interval`.
  [[nodiscard]] bool is_calling() const;

  // Something failed, so greet the holders now.
  void hurry();

  void set_allowance(Duration allowance) { allowance_ = allowance; }
  [[nodiscard]] Duration allowance() const { return allowance_; }
  void set_aloof(bool aloof);
  [[nodiscard]] bool aloof() const;
  void suggest(const Move& move);
  [[nodiscard]] Move suggested() const;

  // By machine, a name of the process that was last heard there.
  [[nodiscard]] std::map<std::string, std::string> processes() const;

  // Asks all at once. Only the machine named will act on it, whoever has its address now.
  [[nodiscard]] std::vector<Answer> ask(const std::vector<Holder>& machines, const std::string& verb,
                                        const json& question, Instant deadline);
  [[nodiscard]] Answer ask(const Holder& machine, const std::string& verb, const json& question,
                           Instant deadline);

  // Sends and does not wait, since some may be silent.
  void tell(const std::vector<Holder>& machines, const std::string& verb, const json& news);

  // The other end of ask(). What `act` throws becomes the answer's error.
  [[nodiscard]] std::string answer(const std::string& request, const std::function<json(const json&)>& act);

 private:
  struct Acquaintance {
    View view;
    std::string process;
    std::uint64_t sequence = 0;
    Instant heard;
    bool refused = false;
  };

  struct Contact {
    Instant greeted;
    Instant awaited_until;  // unless the answer comes sooner
  };

  [[nodiscard]] json envelope(const json& payload);
  [[nodiscard]] bool goes_with(const Layout& successor) const;  // as is_taken_along() has it
  void absorb(const json& envelope);                            // throws if it is from another cluster
  [[nodiscard]] Answer open(const std::string& contact, Instant sent, const Reply& reply);
  [[nodiscard]] std::vector<std::string> due_greetings();

  // These require mutex_.
  [[nodiscard]] std::string contact_of(const Holder& holder) const;
  void note_contact(const std::string& machine, const std::string& contact);
  [[nodiscard]] bool has_been_left(const std::string& contact) const;
  [[nodiscard]] bool misses_last_alone(const std::string& own) const;
  [[nodiscard]] const std::pair<const std::string, Layout>* find_opponent() const;
  [[nodiscard]] std::string heard_disputant() const;
  [[nodiscard]] std::string find_disputant() const;  // whom this machine or a holder has heard
  [[nodiscard]] bool is_rival(const Layout& layout) const;
  [[nodiscard]] bool alive(const std::string& machine, Duration silence) const;

  Network& network_;
  Pace& pace_;
  const Options& options_;
  const std::function<View()> own_view_;
  const std::string process_;

  std::atomic<Duration> allowance_{};

  mutable std::mutex mutex_;
  std::uint64_t sequence_ = 0;
  Layout layout_;
  Layout rival_;
  Layout disputed_;  // a newer fork, which this machine stands against
  Instant disputed_at_;
  std::map<std::string, Layout>
      opponents_;  // the forks of the machines that stood against it when last heard
  std::map<std::string, Acquaintance> machines_;
  std::map<std::string, Contact> contacts_;
  std::map<std::string, std::string> owners_;  // by contact, the machine that had it, where that is known
  std::set<std::string> introduced_;           // and not yet greeted
  bool hurried_ = false;
  bool aloof_ = false;
  Move suggested_;
  Instant last_search_;
};

}  // namespace troth::catalog
