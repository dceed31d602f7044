// As much of a Service as a coordinator uses. service.hpp describes each method.
#pragma once

#include "catalog/store.hpp"

namespace troth::catalog {

// For `troth status`.
struct Health {
  std::string backend;                 // "file", "mirror", "etcd", "site etcd", or "" before it is known
  std::vector<std::string> holders;    // the machines that have the records
  std::string problem;                 // "" or a sentence, such as which machine's disk is awaited
  std::vector<std::string> restarted;  // those holders that do not serve, and are about to be replaced
  bool healing = false;                // there are some, or a machine is about to join or leave the holders
  std::uint64_t era = 0;               // see layout.hpp
};

// A machine that should hold the catalog in another's place.
struct Move {
  std::string joins;
  std::string leaves;
};

class Access {
 public:
  virtual ~Access() = default;

  [[nodiscard]] virtual Store& store() = 0;
  [[nodiscard]] virtual Health health() const = 0;
  [[nodiscard]] virtual std::string news() const = 0;
  [[nodiscard]] virtual bool has_run_on(bool is_witness) = 0;
  virtual void set_allowance(Timeout allowance) = 0;
};

}  // namespace troth::catalog
