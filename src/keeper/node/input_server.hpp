// Answers an attempt's nodes when they read placed inputs; see launch/placed_inputs.hpp.
#pragma once

#include "keeper/node/placed_inputs.hpp"

namespace troth::keeper {

class InputServer {
 public:
  // `complain` is told, on another thread, why a read has failed. Throws std::system_error.
  InputServer(std::shared_ptr<PlacedInputs> inputs, std::function<void(const Verdict&)> complain);
  ~InputServer();
  InputServer(const InputServer&) = delete;
  InputServer& operator=(const InputServer&) = delete;

  [[nodiscard]] const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::shared_ptr<Descriptor> listener_;
};

}  // namespace troth::keeper
