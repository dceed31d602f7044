// One machine's share of one attempt: it prepares, starts its domains, and turns what they say into a Share
// and a Tally. Destroying it kills them. For the loop's thread only.
// attempt_checkpoints.cpp has the functions about checkpoint parts.
#pragma once

#include "keeper/node/activity.hpp"
#include "keeper/node/attempt_audit.hpp"
#include "keeper/node/attempt_mail.hpp"
#include "keeper/node/checkpoint_copier.hpp"
#include "keeper/node/desk_door.hpp"
#include "keeper/node/launcher.hpp"
#include "keeper/node/lingerers.hpp"
#include "keeper/node/root_exit.hpp"
#include "keeper/node/sampler.hpp"
#include "keeper/node/shared_input_watch.hpp"

namespace troth::keeper {

class Attempt {
 public:
  struct Events {
    Action on_share;
    Action on_checkpoint;  // the tally has news that should not wait for the next tick
    // A trunk's `groups`, or a group's `done`, and the folder of its files.
    std::function<void(const Json&, const fs::path&)> on_groups;
    Lingerers* lingerers = nullptr;  // null in a group
  };
  using Addresses = std::function<std::string(const std::string& machine)>;

  // `position` is this machine's in order.machines.
  Attempt(Machine& machine, Order order, std::size_t position, const Addresses& address_of, Events events);
  ~Attempt();
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  Attempt(Attempt&&) = delete;
  Attempt& operator=(Attempt&&) = delete;

  // Repeats are harmless.
  void follow_layout(const Json& packed);
  void follow(const Signal& signal);
  void tick();
  // For an attempt that is over: lets the domains save what they have done since `restore`. Returns false if
  // none could. Otherwise `then` follows, and may destroy this.
  bool salvage(const Checkpoint& restore, const Action& then);
  // After that: the domains whose tasks might linger.
  [[nodiscard]] std::vector<Lingerers::Remains> take_remains();
  // Repeats are harmless.
  void tell_of_lingerers();

  void tell_root(const Json& message) const;
  // For a lone machine, once it is laid out: the addresses that get its checkpoints from now on.
  void use_partners(const Names& addresses) { copier_->use_partners(addresses); }
  // A verdict against the job stands only if this machine's files are sound, which takes a while to find out.
  void complain(Verdict verdict);

  // Puts a question to every domain. `then` gets the answers, each with its "domain" and first "node". One
  // that did not come in time is marked "silent".
  void ask(const Json& question, Timeout patience, std::function<void(Json)> then);
  [[nodiscard]] const std::string& machine_of(std::uint32_t domain) const {
    return layout_.domains.at(domain).machine;
  }

  [[nodiscard]] const Share& share() const { return share_; }
  [[nodiscard]] Tally tally() const;
  void add_to(Activity& activity) const;

 private:
  struct Domain {
    DomainSlot slot;
    std::unique_ptr<DomainProcess> process;
    bool started = false;
    bool is_refused = false;  // it has another protocol or two programs, so nothing that it says counts
    bool exited = false;
    unsigned quiet_ticks = 0;
    std::vector<int> pids;
    Tally progress;
    DomainActivity activity;
    std::optional<launch::LingererNews> news;                         // that it was last told
    std::map<std::uint32_t, std::pair<Instant, Instant>> unanswered;  // first and last report of each domain
  };
  // Of the keeper of a machine whose nodes do not answer.
  struct Inquiry {
    bool is_pending = false;
    bool has_failed = false;
    Instant starved_at;
  };
  struct Question {
    Json answers = Json::array();
    std::map<std::uint32_t, std::uint32_t> awaited;  // domains, with their first nodes
    std::function<void(Json)> then;
  };
  // Of this machine's parts of one cut.
  struct Saving {
    std::size_t synced = 0;
    std::size_t copied = 0;
    bool is_audited = false;
  };
  struct Salvage {
    std::set<std::uint32_t> awaited;  // domains
    std::vector<SavedPart> parts;
    Action then;
  };

  void on_prepared(std::shared_ptr<Prepared> prepared);
  [[nodiscard]] HeldParts held_of(const Checkpoint& cut) const;
  // Takes the layout. What is prepared then has only the parts of the cut that is to be restored.
  void choose_cut(const Json& packed_layout);
  void repair();
  // Fetches the parts of which this machine loads a share and has no copy, and then starts the domains.
  void fetch_shared_parts();
  void start_domains();
  void start_domain(const std::shared_ptr<Launcher>& launcher, std::size_t local);
  void adopt(std::size_t local, Started started);
  void on_message(Domain& domain, const Json& message);
  void on_crashed(const Domain& domain, const Json& message);
  void on_started(Domain& domain, const Json& message);
  void on_checkpoint_file(const Json& message);
  void on_checkpoint(const Domain& domain, const Json& message);
  void copy_parts();
  void on_salvaged(const Domain& domain, const Json& message);
  void keep_salvage();
  void report_cut(std::int64_t epoch);
  void on_failed_cut(std::int64_t epoch, const std::string& error);
  void on_restore_failed(const Domain& domain, const Json& message);
  void on_unreachable(Domain& domain, std::uint32_t other);
  void inquire(const std::string& other);
  void on_groups(const Json& message);
  void on_mail(const Domain& domain, const Json& message);
  void on_done(const Json& message);
  void on_answer(const Domain& domain, Json answer);
  void on_exit(Domain& domain, int status);
  void close_question(std::uint64_t id);
  void finish();
  void let_main_go_on();
  void conclude(const Verdict& of_exit);
  [[nodiscard]] Verdict unless_disk_is_full(Verdict verdict) const;
  void report(Verdict verdict);
  // Checks the files again. Unless it is for a checkpoint, the logs are complete by `then` too.
  void audit(Occasion occasion, const Action& then);
  // This machine's part of an AttemptAudit.
  void check_here(const AttemptAudit::Then& then);
  // Calls `then` once what the attempt has computed so far may leave it.
  void clear_to_leave(std::function<void(const launch::LibraryCopies&)> then);
  // Does the checking, off the loop.
  [[nodiscard]] std::function<Verdict()> auditor(Occasion occasion) const;
  // Whether nothing that this machine has done in the attempt may count.
  [[nodiscard]] bool spoiled() const {
    return share_.verdict.trouble == Trouble::damaged || share_.verdict.trouble == Trouble::failed;
  }
  [[nodiscard]] SavedPart part_of(const Domain& domain, const Json& message) const;
  [[nodiscard]] std::vector<SavedPart> parts_to_load(const Domain& domain) const;

  Machine& machine_;
  const Order order_;
  const std::size_t position_;
  const Addresses address_of_;
  const Events events_;
  Lifetime lifetime_;
  std::shared_ptr<std::atomic<bool>> over_ = std::make_shared<std::atomic<bool>>(false);
  std::optional<CheckpointCopier> copier_;
  const std::shared_ptr<LatestMoment> latest_ = std::make_shared<LatestMoment>(order_.moment);
  std::optional<AttemptMail> mail_;
  std::optional<DeskDoor> door_;
  Sampler sampler_;
  SharedInputWatch shared_inputs_{machine_.loop, order_};
  AttemptAudit audit_of_all_{machine_, order_, position_, address_of_,
                             std::bind_front(&Attempt::check_here, this)};

  std::shared_ptr<Prepared> prepared_;
  Layout layout_;
  Signal signal_;
  std::vector<Domain> domains_;
  Share share_;
  Tally checkpoint_;                                         // the fields about checkpoints
  std::map<std::int64_t, std::vector<SavedPart>> uncopied_;  // by epoch
  std::map<std::int64_t, Saving> savings_;
  std::set<std::int64_t> young_epochs_;  // whose parts a partner has yet to get
  std::vector<SavedPart> to_repair_;     // of the checkpoint, if a newer cut is restored in its place
  FileSizes newest_files_;               // that only the pending cut has
  Instant committed_at_;
  std::optional<Salvage> salvage_;
  std::optional<RootExit> root_exit_;  // which then has the only process
  bool copying_ = false;
  std::map<std::string, Inquiry> inquiries_;  // by machine
  unsigned ticks_in_main_ = 0;                // before any domain of the attempt had started
  unsigned audits_ = 0;                       // under way
  Verdict held_;                              // until they are over
  bool done_ = false;
  std::uint64_t next_question_ = 1;
  std::map<std::uint64_t, Question> questions_;
};

}  // namespace troth::keeper
