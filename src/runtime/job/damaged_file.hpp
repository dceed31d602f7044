#pragma once

#include <stdexcept>
#include <string>

namespace troth::runtime {

// A checkpoint cannot be loaded, because of one of its files.
class DamagedFile : public std::runtime_error {
 public:
  DamagedFile(const std::string& file, const std::string& why) : std::runtime_error(why), file_(file) {}
  [[nodiscard]] const char* file() const { return file_.what(); }

 private:
  std::runtime_error file_;  // a string whose copying cannot throw
};

// Whatever `work` throws is blamed on `file`, unless it already names one.
template <class Work>
auto blaming(const std::string& file, const Work& work) {
  try {
    return work();
  } catch (const DamagedFile&) {
    throw;
  } catch (const std::exception& problem) {
    throw DamagedFile(file, problem.what());
  }
}

}  // namespace troth::runtime
