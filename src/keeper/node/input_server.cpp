#include "keeper/node/input_server.hpp"

#include "base/socket_transfer.hpp"
#include "control/acceptor.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned max_input_readers = 256;

void serve_node(const Descriptor& node, PlacedInputs& inputs,
                const std::function<void(const Verdict&)>& complain) {
  launch::RangeRequest request;
  if (!is_own_user(node.get()) || !transfer(::recv, node.get(), &request, 1)) return;
  try {
    inputs.read(request, [&](std::string_view bytes) {
      return transfer(::send, node.get(), bytes.data(), bytes.size());
    });
    return;
  } catch (const InputTrouble& trouble) {
    complain(trouble.verdict());
  } catch (const std::exception& error) {
    complain({Trouble::unfit, error.what()});
  }
  // The node waits for its end, which would otherwise be taken for the cause.
  transfer(::recv, node.get(), &request, 1);
}

}  // namespace

InputServer::InputServer(std::shared_ptr<PlacedInputs> inputs, std::function<void(const Verdict&)> complain)
    : name_("troth-inputs-" + security::random_hex(16)),
      listener_(std::make_shared<Descriptor>(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0))) {
  const sockaddr_un address = launch::input_address(name_);
  if (listener_->get() < 0 ||
      ::bind(listener_->get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener_->get(), SOMAXCONN) != 0)
    throw_errno("cannot make a socket");
  in_background([listener = listener_, inputs = std::move(inputs), complain = std::move(complain)] {
    accept_connections(*listener, max_input_readers,
                       [&](const Descriptor& node) { serve_node(node, *inputs, complain); });
  });
}

InputServer::~InputServer() { ::shutdown(listener_->get(), SHUT_RDWR); }

}  // namespace troth::keeper
