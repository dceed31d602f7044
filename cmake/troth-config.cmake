# What find_package(troth) reads. It defines troth::troth.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/openssl.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/troth-targets.cmake)

find_path(Boost_INCLUDE_DIR boost/preprocessor/repetition/enum.hpp REQUIRED)
set_property(TARGET troth::troth APPEND PROPERTY INTERFACE_INCLUDE_DIRECTORIES ${Boost_INCLUDE_DIR})
