# cluster_tree.hpp, seafloor.hpp and kernels.hpp need nothing else. The other headers need troth::troth.
add_library(hmatrix INTERFACE)
target_include_directories(hmatrix INTERFACE ${PROJECT_SOURCE_DIR}/apps)
