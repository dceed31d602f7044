#pragma once

#include <stdexcept>
#include <string>
#include <system_error>

namespace troth::runtime {

// A checkpoint cannot be loaded, because of one of its files.
class DamagedFile : public std::runtime_error {
 public:
  DamagedFile(const std::string& file, const std::string& why, bool unreadable = false)
      : std::runtime_error(why), file_(file), unreadable_(unreadable) {}
  [[nodiscard]] const char* file() const { return file_.what(); }
  // The system refused to read it, which says nothing of its bytes.
  [[nodiscard]] bool unreadable() const { return unreadable_; }

 private:
  std::runtime_error file_;  // a string whose copying cannot throw
  bool unreadable_;
};

// Whatever `work` throws is blamed on `file`, unless it already names one.
template <class Work>
auto blaming(const std::string& file, const Work& work) {
  try {
    return work();
  } catch (const DamagedFile&) {
    throw;
  } catch (const std::system_error& problem) {
    throw DamagedFile(file, problem.what(), problem.code() != std::errc::no_such_file_or_directory);
  } catch (const std::exception& problem) {
    throw DamagedFile(file, problem.what());
  }
}

}  // namespace troth::runtime
