#include "sim_keeper/user.hpp"

#include "folder/letter.hpp"

namespace troth::keeper::simulated {

Json User::about_job(Json request) const {
  request.update({{"job", id_}, {"life", life_}});
  return request;
}

void User::play(Instant until) {
  while (now() < until && submit()) {
    while (now() < until && !look(dice().one_in(3))) meddle();
    sleep_for(dice().up_to(6s));
    if (now() >= until || dice().one_in(3)) return;
    follow();
    remove();
  }
}

bool User::submit() {
  program_ = {cluster_.monitor.on_submission(), dice().between(1, 30), dice().between(0, 3),
              dice().one_in(4)};
  if (cluster_.has_groups) program_.groups = dice().between(1, 5);
  sent_ = 0;
  const FilePointer file = program_.file(id_);
  const Submission submission{.id = id_,
                              .command = program_.command(),
                              .program = file->blob(),
                              .machines = dice().between(0, 2),
                              .checkpoints = !dice().one_in(8),
                              .priority = dice().among({0, 0, 1})};
  for (Json request{{"submission", submission}, {"ticket", nullptr}};;) {
    const Json answer = client_.ask("submit", request);
    if (answer.contains("refused")) return false;
    if (answer.contains("missing")) client_.put(answer["missing"], *file);
    request["ticket"] = answer.value("ticket", answer.value("deletions", request["ticket"]));
    if (answer.value("state", "submitting") == "submitting") continue;
    life_ = answer.at("life");
    cluster_.monitor.on_summary(answer, now());
    log_line("job " + id_ + " is accepted as " + life_);
    return true;
  }
}

void User::meddle() {
  sleep_for(dice().up_to(3s));
  const std::uint64_t choice = dice().below(24);
  if (choice == 0) {
    cluster_.monitor.on_cancel(life_);
    (void)client_.try_once("cancel", about_job());
  } else if (choice < 4) {
    hold();
    sleep_for(dice().up_to(12s));
    resume();
  } else if (choice < 8) {
    follow();
  } else if (choice < 10 && sent_ > 0) {
    send(dice().between(0, sent_ - 1));
  } else if (sent_ < program_.letters) {
    send(sent_++);
  }
}

// Its bytes may differ from those that it was last sent with.
void User::send(unsigned index) {
  const std::string name = letter_name(index);
  const FilePointer file = make_letter(id_, life_, false, name, dice().among({"one", "one", "another"}));
  for (Json request = about_job({{"emitted", false}, {"letters", std::vector{Letter{name, file->blob()}}}});
       ;) {
    const Json answer = client_.ask("post", request);
    if (answer.contains("kept")) return cluster_.monitor.on_shown(id_, file->blob());
    if (!answer.contains("missing") && !answer.contains("waiting")) return;
    if (answer.contains("missing") && client_.put(answer["missing"], *file))
      request["from"] = answer["missing"];
    sleep_for(answer.value("waiting", "").empty() ? 0ms : 200ms);
  }
}

void User::hold() {
  const Instant asked_at = now();
  if (client_.ask("hold", about_job()).contains("refused")) return;
  for (;; sleep_for(200ms)) {
    const Json job = client_.ask("wait", about_job({{"current", true}}));
    if (job.value("state", "") == "held")
      return cluster_.monitor.on_held(life_, job.at("attempts"), asked_at);
    if (!job.value("held", false)) return;
  }
}

void User::resume() {
  cluster_.monitor.on_resume(life_);
  (void)client_.ask("resume", about_job());
}

void User::follow() {
  const Json answer = client_.ask("letters", about_job({{"emitted", true}, {"after", 0}, {"at_once", true}}));
  if (answer.contains("letters"))
    cluster_.monitor.on_listing(life_, answer["letters"], has_ended(answer.at("state")));
}

void User::remove() {
  const Instant asked_at = now();
  const Json lives = client_.ask("lives", {{"jobs", Names{id_ + "@" + life_}}});
  for (const Json& each : lives.value("lives", Json::array())) {
    if (each.contains("set_aside")) continue;
    cluster_.monitor.on_delete(life_);
    if (client_.ask("delete", each).contains("refused")) return;
    cluster_.monitor.on_deleted(life_, asked_at);
    // A deposed coordinator may still have it.
    for (int tries = 0; tries < 2; ++tries) {
      client_.try_another();
      look(false);
    }
  }
}

bool User::look(bool waits) {
  const Instant asked_at = now();
  const Json job = client_.ask("wait", about_job({{"at_once", !waits}}));
  if (job.contains("refused")) {
    cluster_.monitor.on_denial(life_, job["refused"]);
    return true;
  }
  cluster_.monitor.on_summary(job, asked_at);
  return has_ended(job.at("state"));
}

void User::see_through(const std::string& life, const Program& program) {
  life_ = life;
  resume();
  for (unsigned index = 0; index < program.letters; ++index) send(index);
  while (!look(true)) sleep_for(1s);
  follow();
}

}  // namespace troth::keeper::simulated
