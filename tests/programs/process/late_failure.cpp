// late_failure [leak]: a job that fails after its heap has grown, and perhaps after it has leaked a thread.
#include <pthread.h>

#include <stdexcept>
#include <thread>
#include <troth/troth.hpp>

namespace {

int root(const std::vector<std::string>& arguments) {
  const troth::buffer<char> ballast(std::size_t{16} << 20);
  if (pthread_t thread{}; !arguments.empty())
    pthread_create(
        &thread, nullptr, [](void*) -> void* { return nullptr; }, nullptr);
  std::this_thread::sleep_for(std::chrono::seconds(2));
  throw std::runtime_error("it fails");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
