#include "runtime/guest/forked_heap.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/require.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/task/held_memory.hpp"
#include "runtime/task/worker.hpp"
#include "troth/detail/frame.hpp"

namespace troth::runtime {
namespace {

std::atomic<const ForkedHeap*> hidden_heap{nullptr};
// The child writes to it once it has its copies.
thread_local std::array<int, 2> copied_pipe{-1, -1};
thread_local const ForkedHeap* forking_heap = nullptr;
thread_local Task* forking_task = nullptr;

int file_of_size(std::size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < bytes) return -1;
  const int file = memfd_create("troth-heap", MFD_CLOEXEC);
  if (ftruncate(file, static_cast<off_t>(bytes)) == 0) return file;
  close(file);
  return -1;
}

// Gives a child pages of its own. If a thread of the program's has forked, its task may have
// ended since. So nothing is read before it has been copied, and no address is trusted.
class Copier {
 public:
  Copier(std::span<std::byte> heap, bool is_private) : heap_(heap), is_private_(is_private) {}

  // Returns false if the heap does not have all of that.
  bool copy(const void* memory, std::size_t bytes) {
    const std::size_t start =
        reinterpret_cast<std::uintptr_t>(memory) - reinterpret_cast<std::uintptr_t>(heap_.data());
    if (start >= heap_.size() || bytes > heap_.size() - start) return false;
    for (std::size_t at = start / memory::page_bytes * memory::page_bytes; at < start + bytes;
         at += memory::page_bytes)
      copy_page(heap_[at]);
    return true;
  }

  void copy(Task* task) {
    if (!copy(task, sizeof *task) || !copy(task, Task::bytes_for(task->input_count))) return;
    if (copy(task->arguments)) {
      for (Parcel* const input : task->inputs()) copy(input);
    }
    if (!copy(task->coroutine, sizeof(Coroutine)) || !copy(task->coroutine->frame, sizeof(detail::Frame)))
      return;
    const detail::Frame* frame = task->coroutine->frame->innermost;
    for (std::size_t left = heap_.size() / sizeof *frame; left != 0 && copy(frame, sizeof *frame); --left)
      copy(std::exchange(frame, frame->caller)->handle.address(), Worker::largest_frame_bytes());
  }

 private:
  bool copy(Parcel* parcel) {
    if (!copy(parcel, sizeof *parcel) || !copy(parcel->buffers().data(), parcel->buffers().size_bytes()))
      return false;
    copy(parcel->body, parcel->body_bytes);
    for (const Slice& slice : parcel->buffers()) {
      copy(slice.owner, sizeof(Block));
      copy(slice.data, slice.size);
    }
    return true;
  }

  void copy_page(std::byte& first) const {
    if (is_private_) {
      asm volatile("orb $0, %0" : "+m"(first) : : "memory");
      return;
    }
    std::array<std::byte, memory::page_bytes> page{};
    std::copy_n(&first, page.size(), page.data());
    constexpr int flags = MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS;
    require(mmap(&first, page.size(), PROT_READ | PROT_WRITE, flags, -1, 0) != MAP_FAILED,
            "a forked child cannot copy its task's buffers");
    std::ranges::copy(page, &first);
  }

  const std::span<std::byte> heap_;
  const bool is_private_;  // its mapping, so that a write makes a copy
};

}  // namespace

ForkedHeap::ForkedHeap(std::size_t bytes, bool shared)
    : is_shared_(shared), file_(shared ? file_of_size(bytes) : -1), mapping_(bytes, shared, file_) {}

ForkedHeap::~ForkedHeap() {
  hidden_heap.store(nullptr);
  if (file_ >= 0) close(file_);
}

void ForkedHeap::hide_from_children() const {
  if (!is_shared_) return;
  held_memory::begin_counting();
  hidden_heap.store(this);
  pthread_atfork(before_fork, in_parent, in_child);
}

void ForkedHeap::before_fork() {
  forking_heap = hidden_heap.load();
  if (forking_heap == nullptr) return;
  forking_task = task_behind_thread();
  if (pipe2(copied_pipe.data(), O_CLOEXEC) != 0) copied_pipe = {-1, -1};
  held_memory::lock();
}

void ForkedHeap::in_parent() {
  if (forking_heap == nullptr) return;
  held_memory::unlock();
  if (copied_pipe[0] < 0) return;
  const int before = errno;
  close(copied_pipe[1]);
  char word = 0;
  TEMP_FAILURE_RETRY(read(copied_pipe[0], &word, 1));
  close(copied_pipe[0]);
  errno = before;
}

void ForkedHeap::in_child() {
  const ForkedHeap* const heap = forking_heap;
  if (heap == nullptr) return;
  hidden_heap.store(nullptr);
  const std::span<std::byte> all = heap->bytes();
  const bool is_private =
      heap->file_ >= 0 && mmap(all.data(), all.size(), PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, heap->file_, 0) != MAP_FAILED;
  if (!is_private) mprotect(all.data(), all.size(), PROT_READ);
  madvise(all.data(), all.size(), MADV_DONTDUMP);
  Copier copier(all, is_private);
  copier.copy(forking_task);
  held_memory::leave(all, [&](const void* memory, std::size_t bytes) { copier.copy(memory, bytes); });
  if (copied_pipe[0] < 0) return;
  TEMP_FAILURE_RETRY(write(copied_pipe[1], "", 1));
  for (const int end : copied_pipe) close(end);
}

}  // namespace troth::runtime
