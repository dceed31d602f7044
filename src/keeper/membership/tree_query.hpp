// Sends a question down the tree, and adds up the answers on the way back. One message crosses each link in
// each direction, and a machine that is late is left out. For the loop's thread only.
#pragma once

#include <algorithm>

#include "keeper/membership/tree.hpp"

namespace troth::keeper {

// `Sum` converts to and from JSON, and has include(Sum).
template <class Sum>
class TreeQuery {
 public:
  using Then = std::function<void(Sum)>;

  struct Rules {
    // Gives this machine's own answer, now or later.
    std::function<void(const Json& question, Timeout patience, Then)> answer;
    // Readies a sum to be passed on. `late` are the children whose answers it lacks.
    std::function<void(Sum&, const std::set<std::string>& late)> close;
    // Whether the remaining answers could add nothing.
    std::function<bool(const Json& question, const Sum&)> is_settled;
  };

  // Every keeper has one TreeQuery for each `topic`.
  TreeQuery(Loop& loop, Tree& tree, std::string topic, Rules rules)
      : loop_(loop), tree_(tree), topic_(std::move(topic)), rules_(std::move(rules)) {
    tree.hear_asides([this](const Json& aside, const std::string& sender) { hear(aside, sender); });
  }

  // Asks this machine and those below it. Nobody waits for the keepers that are `spared`.
  void ask(const Json& question, Timeout patience, const Names& spared, Then then) {
    open(security::random_hex(8), question, patience, spared, std::move(then));
  }

 private:
  static constexpr Timeout widest_margin{400};

  struct Round {
    Json question;
    std::set<std::string> awaited;
    bool has_own = false;
    Sum sum;
    Then then;
  };

  void open(const std::string& id, const Json& question, Timeout patience, const Names& spared, Then then) {
    if (rounds_.contains(id)) return;  // this keeper has just changed parents
    // A relay gives up before its parent does, so that one late machine does not hide the others.
    const Timeout shorter = patience - std::min(patience / 3, widest_margin);
    std::set<std::string> awaited = tree_.tell_children({{"topic", topic_},
                                                         {"id", id},
                                                         {"question", question},
                                                         {"patience_ms", shorter.count()},
                                                         {"spared", spared}});
    for (const std::string& name : spared) awaited.erase(name);
    rounds_[id] = {.question = question, .awaited = std::move(awaited), .then = std::move(then)};
    loop_.after(patience, [this, id] { close(id); });
    rules_.answer(question, patience * 9 / 10, [this, id](Sum own) {
      const auto round = rounds_.find(id);
      if (round == rounds_.end()) return;
      round->second.has_own = true;
      add(id, round->second, std::move(own));
    });
  }

  void hear(const Json& aside, const std::string& sender) {
    if (aside.value("topic", "") != topic_) return;
    const std::string id = aside.at("id");
    if (aside.contains("question")) {
      open(id, aside["question"], Timeout(aside.at("patience_ms")), aside.at("spared"), [this, id](Sum sum) {
        tree_.tell_parent({{"topic", topic_}, {"id", id}, {"sum", sum}});
      });
    } else if (const auto round = rounds_.find(id); round != rounds_.end()) {
      if (round->second.awaited.erase(sender) != 0) add(id, round->second, aside.at("sum").get<Sum>());
    }
  }

  void add(const std::string& id, Round& round, Sum part) {
    round.sum.include(std::move(part));
    const bool settled = rules_.is_settled && rules_.is_settled(round.question, round.sum);
    if (settled) round.awaited.clear();
    if (settled || (round.has_own && round.awaited.empty())) close(id);
  }

  void close(const std::string& id) {
    auto entry = rounds_.extract(id);
    if (!entry) return;
    Round& round = entry.mapped();
    rules_.close(round.sum, round.awaited);
    round.then(std::move(round.sum));
  }

  Loop& loop_;
  Tree& tree_;
  const std::string topic_;
  const Rules rules_;
  std::map<std::string, Round> rounds_;
};

}  // namespace troth::keeper
