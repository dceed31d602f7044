// Holds the requests of folder/letter.hpp until there is news for them. For the loop's thread only.
#pragma once

#include "keeper/coordinator/files/repairer.hpp"
#include "keeper/coordinator/mail/lasting_letters.hpp"

namespace troth::keeper {

class MailDesk {
 public:
  using Answer = std::function<void(Json)>;

  MailDesk(const Leadership& leadership, const Jobs& jobs) : leadership_(leadership), jobs_(jobs) {}

  // Throws if the request is malformed.
  void take(Job& job, const Json& request, Answer answer);
  void advance();

 private:
  struct Asker {
    std::string job;
    std::string life;
    Instant until;
    bool at_once = false;  // unless letters are withheld until they are lasting
    // Returns the answer, and whether it is news.
    std::function<std::pair<Json, bool>(Job&)> look;
    Answer answer;
  };

  // Returns whether it has been dealt with.
  [[nodiscard]] bool serve(const Asker& asker) const;

  const Leadership& leadership_;
  const Jobs& jobs_;
  LastingLetters lasting_{leadership_.machine, [this] { leadership_.wake(); }};
  std::vector<Asker> askers_;
};

}  // namespace troth::keeper
