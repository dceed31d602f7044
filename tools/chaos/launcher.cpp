// troth-chaos: runs main.py on the build that made this program.
#include <unistd.h>

#include <cstdio>
#include <string>
#include <vector>

int main(int argc, char** argv) {
  std::vector<std::string> words{CHAOS_PYTHON, "-B", CHAOS_MAIN, "--build", CHAOS_BUILD};
  words.insert(words.end(), argv + 1, argv + argc);
  std::vector<char*> pointers(words.size() + 1, nullptr);
  for (std::size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  execv(pointers[0], pointers.data());
  std::perror(CHAOS_PYTHON);
  return 1;
}
