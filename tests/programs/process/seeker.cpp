// A shared library that moves about in a file.
#include <unistd.h>

#include <cstdio>

extern "C" bool seek_descriptor(std::FILE* file, long place) {
  return lseek(fileno(file), place, SEEK_SET) == place;
}

extern "C" bool seek_stream(std::FILE* file, long place) { return std::fseek(file, place, SEEK_SET) == 0; }

extern "C" bool seek_large_stream(std::FILE* file, long place) {
  return fseeko64(file, place, SEEK_SET) == 0;
}

extern "C" bool set_large_position(std::FILE* file, long place) {
  fpos64_t position{};
  position.__pos = place;
  return fsetpos64(file, &position) == 0;
}
