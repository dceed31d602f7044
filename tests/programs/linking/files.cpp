// files FOLDER: uses the functions of the C library that Troth replaces.
#include <dirent.h>
#include <sys/wait.h>

#include <troth/troth.hpp>

namespace {

// NOLINTBEGIN(concurrency-mt-unsafe,cert-env33-c,cert-err33-c)
std::array<int, 4> root(const std::vector<std::string>& arguments) {
  const std::string path = arguments.at(0) + "/letters";
  const int status = std::system(("printf abcd >" + path + "; exit 3").c_str());
  std::FILE* const file = std::fopen(path.c_str(), "r");
  std::fpos_t third{};
  std::fseek(file, -2, SEEK_END);
  std::fgetpos(file, &third);
  const int first_read = std::fgetc(file);
  std::fsetpos(file, &third);
  int names = 0;
  for (DIR* const folder = opendir(arguments.at(0).c_str()); const dirent* entry = readdir(folder);)
    names += entry->d_name[0] != '.' ? 1 : 0;
  return {WEXITSTATUS(status), first_read, std::fgetc(file), names};
}
// NOLINTEND(concurrency-mt-unsafe,cert-env33-c,cert-err33-c)

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
