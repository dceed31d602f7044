// One job's messages and emitted files; folder/letter.hpp has the requests. For the loop's thread only.
//
// Invariants:
// 1. The catalog gets a letter once two machines have synced it. Until then its copies are provisional, and
//    nobody is told of it before their holders have been. A provisional copy goes when its job is over.
// 2. The first letter of a name that is written stays its only one.
// 3. None is written after the job's end has been, so whoever sees that end has seen them all.
// 4. A letter of which no copy can be had holds up no other. It moves to a page of its own, which goes on
//    naming the machines that had it.
#pragma once

#include <list>

#include "folder/letter.hpp"
#include "keeper/coordinator/files/kept_files.hpp"
#include "keeper/coordinator/mail/mail_page.hpp"

namespace troth::keeper {

class Mailbox {
 public:
  struct Post {
    bool is_emitted = false;
    std::vector<Letter> letters;
    std::string from;
  };
  enum class Door { open, shut_for_now, shut };

  Mailbox(Leadership& leadership, std::string job, std::string life, std::vector<MailPage> pages);

  // Takes the next step, and returns how it stands. Call it again whenever the coordinator is woken.
  [[nodiscard]] Json post(const Post& post, Door door);
  [[nodiscard]] std::size_t count(bool is_emitted) const { return kind(is_emitted).recorded; }
  // These two give only what is recorded.
  [[nodiscard]] std::vector<Letter> named(bool is_emitted, const std::string& name);
  [[nodiscard]] std::vector<Letter> after(bool is_emitted, std::size_t seen);

  // Runs `then` once every letter that has been written so far counts as recorded.
  void after_writes(Action then);
  // Records what has become of the copies, and goes on with the letters that are arriving.
  void review();
  // Nothing is written afterwards.
  void erase();
  [[nodiscard]] bool is_secure() const { return files_.secure(); }
  [[nodiscard]] bool keeps(const std::string& hash) const { return hashes_.contains(hash); }
  void list_rows(std::vector<FileRow>& rows);
  // These have no rows, since machines must go on showing a lost past's letter that is being sent again.
  void list_arriving(Account& account);

 private:
  struct Place {
    std::uint32_t page = 0;
    std::uint32_t row = 0;
  };
  struct Kind {
    std::vector<Place> places;
    std::size_t recorded = 0;                        // the rest are being written
    std::map<std::string, std::uint32_t> positions;  // by name
    std::map<std::string, std::string> arriving;     // the batch that has each name
  };
  // Letters that are being copied. It goes by the hash of the first.
  struct Batch {
    Post post;
    Instant asked_at;
  };
  // How many letters of each kind are recorded once this write is over, and all before it.
  struct Writing {
    std::size_t sent = 0;
    std::size_t emitted = 0;
    bool is_over = false;
    std::vector<Action> waiters{};
  };

  [[nodiscard]] Kind& kind(bool is_emitted) { return is_emitted ? emitted_ : sent_; }
  [[nodiscard]] const Kind& kind(bool is_emitted) const { return is_emitted ? emitted_ : sent_; }
  [[nodiscard]] BlobReplicator& replicator_of(std::uint32_t page);
  [[nodiscard]] Letter letter_at(bool is_emitted, std::size_t position);
  void index(Place place);
  // Returns null if the page has a copy of the letter, and otherwise how it stands.
  [[nodiscard]] Json keep_again(std::uint32_t page, const std::string& hash, const Post& post);
  void split(std::uint32_t page);
  [[nodiscard]] Json begin(const Post& fresh);
  [[nodiscard]] Json advance(const std::string& batch);
  [[nodiscard]] std::uint32_t shelve(const std::string& batch);
  void record(const std::string& batch);
  void drop(const std::string& batch);
  // `fresh` are the letters that it adds to the page.
  void write(std::uint32_t page, const std::vector<Blob>& fresh = {});
  void tell_holders(std::uint32_t page, const std::vector<Blob>& fresh, const Action& then);

  Leadership& leadership_;
  const std::string job_;
  const std::string life_;
  Lifetime lifetime_;
  std::vector<MailPage> pages_;
  std::vector<std::vector<Copy>> recorded_copies_;  // of each page
  std::map<Names, std::uint32_t> open_pages_;       // by their holders
  std::set<std::string> hashes_;
  const std::shared_ptr<std::set<std::string>> unrecorded_ = std::make_shared<std::set<std::string>>();
  std::list<Writing> writings_;
  std::set<std::string> resent_;  // the hashes of lost letters that their senders have put on a machine again
  bool is_erased_ = false;
  Kind sent_;
  Kind emitted_;
  std::map<std::string, Batch> batches_;
  KeptFiles files_{leadership_, job_, life_, unrecorded_};
  KeptFiles arriving_{leadership_, job_, life_, unrecorded_};
};

}  // namespace troth::keeper
