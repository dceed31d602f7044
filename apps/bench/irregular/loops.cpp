// Two plain shapes with no hints: one loop of equal tasks, and small families that pass on a large value
// unread.
#include "bench/irregular/irregular.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;

Word experiment(const Settings& settings, Word number) {
  work(settings, settings.task_us);
  return number;
}

Word experiments(const Settings& settings) { return repeats(settings, settings.task_us / 1e6); }

future<Word> run_experiments(const Settings& settings) {
  std::vector<future<Word>> outcomes(experiments(settings));
  for (Word number = 0; number < outcomes.size(); ++number)
    outcomes[number] = spawn<experiment>(settings, number);
  return spawn<sum<Word>>(outcomes);
}

Word expected_sweep(const Settings& settings) {
  return experiments(settings) * (experiments(settings) - 1) / 2;
}

using Photo = troth::buffer<Word>;

constexpr Word judges = 4;
constexpr double look_us = 1250;

Word look(const Settings& settings, const Photo& photo) {
  work(settings, look_us);
  return photo[0];
}

future<Word> judge(const Settings& settings, const future<Photo>& photo) {
  return spawn<sum<Word>>(std::vector{spawn<look>(settings, photo), spawn<look>(settings, photo)});
}

Photo develop(const Settings& settings) {
  Photo photo(settings.bytes / sizeof(Word));
  photo.mutable_data()[0] = 1;
  return photo;
}

Word photo_count(const Settings& settings) { return repeats(settings, 2 * judges * look_us / 1e6); }

// Every other photo does not exist yet when its judges are spawned.
future<Word> judge_photos(const Settings& settings, Word done, Word marks_so_far) {
  if (done == photo_count(settings)) return troth::ready(marks_so_far);
  const future<Photo> photo = done % 2 == 0 ? troth::ready(develop(settings)) : spawn<develop>(settings);
  std::vector<future<Word>> marks{troth::ready(marks_so_far)};
  for (Word each = 0; each < judges; ++each) marks.push_back(spawn<judge>(settings, photo));
  return spawn<judge_photos>(settings, done + 1, spawn<sum<Word>>(marks));
}

future<Word> judge_all(const Settings& settings) { return spawn<judge_photos>(settings, Word{0}, Word{0}); }

Word expected_marks(const Settings& settings) { return 2 * judges * photo_count(settings); }

}  // namespace

Figure sweep(const Settings& settings) {
  return spawn<checked_seconds<run_experiments, expected_sweep>>(settings);
}
Figure photos(const Settings& settings) {
  return spawn<checked_seconds<judge_all, expected_marks>>(settings);
}

}  // namespace bench
