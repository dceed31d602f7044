#include "runtime/guest/read_ahead.hpp"

#include <stdio_ext.h>

#include <algorithm>
#include <cwchar>
#include <fstream>
#include <iostream>

#include "runtime/guest/other_readers.hpp"
#include "troth/error.hpp"

// The C library's list of its open streams.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
std::FILE* _IO_iter_begin();
std::FILE* _IO_iter_next(std::FILE* stream);
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace troth::runtime {
namespace {

// The library's own, which are never destroyed. One that the program has given std::cin may have been.
constinit std::filebuf* buffer_of_cin = nullptr;
constinit std::wfilebuf* buffer_of_wcin = nullptr;

// A file's buffer shows its pointers only to its own kind.
template <class Char>
struct Inside : std::basic_filebuf<Char> {
  static std::basic_string<Char> take(std::basic_filebuf<Char>* buffer) {
    std::basic_string<Char> unread;
    if (buffer == nullptr) return unread;
    const auto take_shown = [&] {
      for (auto left = (buffer->*&Inside::egptr)() - (buffer->*&Inside::gptr)(); left > 0; --left)
        unread += static_cast<Char>(buffer->sbumpc());
    };
    take_shown();
    (buffer->*&Inside::_M_destroy_pback)();  // a character that was put back hides the others
    take_shown();
    Char* const end = (buffer->*&Inside::egptr)();
    show(*buffer, end, end);
    return unread;
  }

  static void show(std::basic_filebuf<Char>& buffer, Char* begin, Char* end) {
    (buffer.*&Inside::setg)(begin, begin, end);
  }
};

// While there are characters that were put back, the buffer's own pointers are saved.
std::size_t unread_in(const std::FILE* stream) {
  constexpr int shows_put_back = 0x100;
  const auto saved =
      (stream->_flags & shows_put_back) != 0 ? stream->_IO_save_end - stream->_IO_save_base : 0;
  return static_cast<std::size_t>(std::max<std::ptrdiff_t>(stream->_IO_read_end - stream->_IO_read_ptr, 0) +
                                  saved);
}

}  // namespace

void note_untied_input() {
  excuse_reads_of_cin();
  buffer_of_cin = dynamic_cast<std::filebuf*>(std::cin.rdbuf());
  buffer_of_wcin = dynamic_cast<std::wfilebuf*>(std::wcin.rdbuf());
}

void ReadAhead::take() {
  has_met_end_ = std::feof(stdin) != 0 || (buffer_of_cin == std::cin.rdbuf() && std::cin.eof());
  is_wide_ = !Inside<wchar_t>::take(buffer_of_wcin).empty() || std::fwide(stdin, 0) > 0;
  of_cin_ = Inside<char>::take(buffer_of_cin);
  if (std::fwide(stdin, 0) <= 0) {
    of_stdio_.resize(unread_in(stdin));
    of_stdio_.resize(std::fread(of_stdio_.data(), 1, of_stdio_.size(), stdin));
  }
  // The flush makes it forget its place, or a seek backwards would be served from the buffer.
  __fpurge(stdin);
  (void)std::fflush(stdin);
  std::clearerr(stdin);
  if (std::cin.rdbuf() != nullptr) std::cin.clear();
  if (std::wcin.rdbuf() != nullptr) std::wcin.clear();
}

void ReadAhead::give_back() {
  std::for_each(of_stdio_.rbegin(), of_stdio_.rend(),
                [](char byte) { (void)std::ungetc(static_cast<unsigned char>(byte), stdin); });
  if (!of_cin_.empty()) Inside<char>::show(*buffer_of_cin, of_cin_.data(), of_cin_.data() + of_cin_.size());
}

const std::string& ReadAhead::bytes() const {
  if (is_wide_) throw error("standard_input() cannot go on from wide characters; read bytes in main()");
  if (!of_stdio_.empty() && !of_cin_.empty()) {
    throw error(
        "standard_input() cannot go on from both stdin and std::cin after sync_with_stdio(false); use one of "
        "them in main()");
  }
  return of_cin_.empty() ? of_stdio_ : of_cin_;
}

// ThreadSanitizer does not see the C library's lock.
__attribute__((no_sanitize("thread"))) bool has_other_stream_on(const std::vector<int>& descriptors) {
  bool found = false;
  _IO_list_lock();
  for (std::FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream))
    found = found || (stream != stdin && std::ranges::count(descriptors, int{stream->_fileno}) != 0);
  _IO_list_unlock();
  return found;
}

}  // namespace troth::runtime
