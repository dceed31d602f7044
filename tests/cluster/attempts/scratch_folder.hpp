// A test with a folder and a cluster's credentials of its own.
#pragma once

#include <gtest/gtest.h>

#include "control/connection.hpp"
#include "control/loop.hpp"

namespace troth::keeper {

class InScratchFolder : public testing::Test {
 protected:
  void TearDown() override { discard(dir); }

  const fs::path dir = fs::temp_directory_path() / ("troth-store-" + security::random_hex(8));
  const Tls tls{security::Credentials::create((fs::create_directory(dir), dir / "credentials"))};
};

}  // namespace troth::keeper
