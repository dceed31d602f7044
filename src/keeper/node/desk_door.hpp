// Lets a job's driver through to the desk of an attempt whose root is here; see launch/driver.hpp. For the
// loop's thread only.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

class DeskDoor {
 public:
  DeskDoor(Machine& machine, std::string token, std::string key);
  ~DeskDoor();
  DeskDoor(const DeskDoor&) = delete;
  DeskDoor& operator=(const DeskDoor&) = delete;

  // From a server thread: the request "line" {token, line, opens}. One that `opens` a line ends the last, and
  // carries the desk's answers. A second, with the same random `line`, carries the driver's frames.
  static void serve(Machine& machine, const std::shared_ptr<Connection>& caller, const Json& request);

 private:
  void open(const std::string& line);
  void shut();

  Machine& machine_;
  const std::string token_;
  const std::string key_;
  std::string line_;
  std::shared_ptr<Descriptor> socket_;
};

}  // namespace troth::keeper
