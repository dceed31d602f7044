// What a machine writes down so that it can find the others after a restart. Safety does not depend on it.
#pragma once

#include <mutex>

#include "catalog/copy.hpp"

namespace troth::catalog {

class Notebook {
 public:
  struct Page {
    std::uint16_t port = 0;
    Layout layout;
    std::map<std::string, std::string> contacts;  // by machine
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Page, port, layout, contacts)
  };

  explicit Notebook(CheckedFile file);

  // From any thread.
  [[nodiscard]] Page page() const;

  // Saves what is new, and keeps the contacts that `page` lacks. Throws if the disk fails.
  void update(Page page);

 private:
  const CheckedFile file_;
  std::mutex update_mutex_;  // taken before mutex_
  Instant written_;
  bool unsaved_ = false;
  mutable std::mutex mutex_;
  Page page_;
};

}  // namespace troth::catalog
