// What a keeper that is stopping does about jobs' variables, which would otherwise stay until it next runs.
#pragma once

#include "folder/blob_store.hpp"

namespace troth::keeper {

// Deletes their cached copies, and the kept ones of jobs that the folder knows to be deleted.
void drop_spent_variables(const fs::path& dir, BlobStore& blobs);

}  // namespace troth::keeper
