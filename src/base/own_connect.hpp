#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace troth {

// As connect. A node takes each call of that for the program's; see runtime/guest/notice.hpp.
inline int own_connect(int socket, const void* address, socklen_t size) {
  return static_cast<int>(::syscall(SYS_connect, socket, address, size));
}

}  // namespace troth
