#include "runtime/guest/forked_heap.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "runtime/task/worker.hpp"
#include "troth/detail/frame.hpp"

namespace troth::runtime {
namespace {

std::atomic<const ForkedHeap*> hidden_heap{nullptr};
// The child writes to it once it has its copies.
thread_local std::array<int, 2> copied_pipe{-1, -1};

int file_of_size(std::size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < bytes) return -1;
  const int file = memfd_create("troth-heap", MFD_CLOEXEC);
  if (ftruncate(file, static_cast<off_t>(bytes)) == 0) return file;
  close(file);
  return -1;
}

// Null unless this thread is running a coroutine.
const detail::Frame* innermost_frame() {
  const Task* const task = Worker::current() != nullptr ? Worker::current()->running() : nullptr;
  const bool has_frames = task != nullptr && task->coroutine != nullptr && task->coroutine->frame != nullptr;
  return has_frames ? task->coroutine->frame->innermost : nullptr;
}

// A write gives this process a page of its own.
[[gnu::no_sanitize_address]] void copy_pages(std::byte* first, const std::byte* end) {
  for (first -= reinterpret_cast<std::uintptr_t>(first) % memory::page_bytes; first < end;
       first += memory::page_bytes) {
    volatile std::byte& byte = *first;
    byte = std::byte{byte};
  }
}

}  // namespace

ForkedHeap::ForkedHeap(std::size_t bytes, bool shared)
    : is_shared_(shared), file_(shared ? file_of_size(bytes) : -1), mapping_(bytes, shared, file_) {}

ForkedHeap::~ForkedHeap() {
  hidden_heap.store(nullptr);
  if (file_ >= 0) close(file_);
}

void ForkedHeap::hide_from_children() const {
  if (!is_shared_) return;
  hidden_heap.store(this);
  pthread_atfork(before_fork, in_parent, in_child);
}

void ForkedHeap::before_fork() {
  const bool copies = hidden_heap.load() != nullptr && innermost_frame() != nullptr;
  if (!copies || pipe2(copied_pipe.data(), O_CLOEXEC) != 0) copied_pipe = {-1, -1};
}

void ForkedHeap::in_parent() {
  if (copied_pipe[0] < 0) return;
  const int before = errno;
  close(copied_pipe[1]);
  char word = 0;
  TEMP_FAILURE_RETRY(read(copied_pipe[0], &word, 1));
  close(copied_pipe[0]);
  errno = before;
}

void ForkedHeap::in_child() {
  const ForkedHeap* const heap = hidden_heap.exchange(nullptr);
  if (heap == nullptr) return;
  const std::span<std::byte> all = heap->bytes();
  // If it cannot have a view of its own, then a write must end it.
  if (heap->file_ < 0 || mmap(all.data(), all.size(), PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, heap->file_, 0) == MAP_FAILED) {
    mprotect(all.data(), all.size(), PROT_READ);
  } else {
    madvise(all.data(), all.size(), MADV_DONTDUMP);
    for (const detail::Frame* frame = innermost_frame(); frame != nullptr; frame = frame->caller) {
      auto* const first = static_cast<std::byte*>(frame->handle.address());
      const std::size_t to_end = std::to_address(all.end()) - first;
      copy_pages(first, first + std::min(to_end, Worker::largest_frame_bytes()));
    }
  }
  if (copied_pipe[0] < 0) return;
  TEMP_FAILURE_RETRY(write(copied_pipe[1], "", 1));
  for (const int end : copied_pipe) close(end);
}

}  // namespace troth::runtime
