#include "values.h"

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "../../chaos/job/jobs.hpp"

using chaos::Word;

namespace {

int64_t word_at(int64_t index, int64_t words, int64_t head) {
  return static_cast<int64_t>(Word(head) + Word(index) * Word(words) * 0x9e3779b97f4a7c15U);
}

}  // namespace

int64_t record_blend(int64_t left, int64_t right) {
  return static_cast<int64_t>(chaos::mix(Word(left), Word(right)) >> 1U);
}

int64_t record_head(const int64_t* row, int64_t words) {
  for (int64_t index = 1; index < words; ++index) {
    if (row[index] != word_at(index, words, row[0])) return -1;
  }
  return words < 2 ? -1 : row[0];
}

void record_fill(int64_t* row, int64_t words, int64_t head) {
  for (int64_t index = 0; index < words; ++index) row[index] = word_at(index, words, head);
}

int64_t record_clock() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void record_nap(int64_t milliseconds) { chaos::nap(Word(milliseconds)); }

void record_toil(const int64_t* line) {
  const char* const trail = std::getenv("CHAOS_TRAIL");
  const char* const machine = std::getenv("CHAOS_MACHINE");
  const char* const job = std::getenv("RECORD_JOB");
  if (line[MILLISECONDS] == 0 || trail == nullptr || machine == nullptr || job == nullptr) return;
  const int64_t began = record_clock();
  for (int64_t left = line[MILLISECONDS];; left -= 50) {
    std::ofstream(std::string(trail) + ".runs", std::ios::app)
        << job << ' ' << line[SALT] << ' ' << std::filesystem::path(machine).filename().string() << ' '
        << began << ' ' << record_clock() << '\n';
    if (left <= 0) return;
    record_nap(std::min<int64_t>(left, 50));
  }
}

void record_branch(const int64_t* line, int64_t which, int64_t* branch) {
  branch[SALT] = record_blend(line[SALT], which);
  branch[COUNT] = line[COUNT] - which;
  branch[WORDS] = line[WORDS];
  branch[MILLISECONDS] = branch[SALT] % 32 == 0 ? 30 : branch[SALT] % 3 / 2;
}
