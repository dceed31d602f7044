#include "runtime/guest/library_census.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "base/socket_transfer.hpp"
#include "runtime/guest/libraries.hpp"
#include "runtime/guest/library_requests.hpp"
#include "runtime/guest/notice.hpp"
#include "runtime/inspect/output_files.hpp"

namespace troth::runtime {
namespace {

bool send_frame(int socket, Bytes bytes) {
  const std::size_t size = bytes.size();
  return transfer(send, socket, reinterpret_cast<const std::byte*>(&size), sizeof size) &&
         transfer(send, socket, bytes.data(), size);
}

bool receive_frame(int socket, std::vector<std::byte>& bytes) {
  std::size_t size = 0;
  if (!transfer(recv, socket, reinterpret_cast<std::byte*>(&size), sizeof size)) return false;
  bytes.resize(size);
  return transfer(recv, socket, bytes.data(), size);
}

}  // namespace

LibraryCensus::LibraryCensus(std::string machine) : machine_(std::move(machine)) {}

LibraryCensus::~LibraryCensus() {
  for (const int socket : sockets_) close(socket);
}

int LibraryCensus::add_node() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot start a node");
  sockets_.push_back(ends[0]);
  return ends[1];
}

void LibraryCensus::serve(int socket) {
  for (const int parents : sockets_) close(parents);
  sockets_.clear();
  for (std::vector<std::byte> request; receive_frame(socket, request);) {
    if (request.front() != std::byte{0}) die_if_notice_may_pass_unseen();
    ByteWriter out;
    of_this_process().encode(out);
    if (!send_frame(socket, out.bytes())) return;
  }
}

void LibraryCensus::dismiss_nodes() const {
  for (const int socket : sockets_) shutdown(socket, SHUT_RDWR);
}

OpenedLibraries LibraryCensus::of_this_process() const {
  OpenedLibraries libraries;
  for (const LibraryRequest& request : library_requests()) libraries.add(request);
  for (const auto& [path, build] : libraries_opened_since()) libraries.add(path, build, machine_);
  return libraries;
}

void LibraryCensus::inherit(const OpenedLibraries& earlier) {
  const std::lock_guard hold(lock_);
  inherited_.merge(earlier);
}

OpenedLibraries LibraryCensus::take(bool keeper_has_notice) {
  if (keeper_has_notice) die_if_notice_may_pass_unseen();
  const std::lock_guard hold(lock_);
  for (const int socket : sockets_) send_frame(socket, std::array{std::byte{keeper_has_notice}});
  OpenedLibraries libraries = of_this_process();
  std::vector<std::byte> reply;
  for (std::size_t node = 1; node <= sockets_.size(); ++node) {
    if (!receive_frame(sockets_[node - 1], reply)) {
      complain(fmt::format("node {} has died", node));
      std::_Exit(1);
    }
    ByteReader in{Bytes(reply)};
    libraries.merge(OpenedLibraries::decode(in));
  }
  libraries.mark_namesakes();
  libraries.merge(inherited_);
  return libraries;
}

}  // namespace troth::runtime
