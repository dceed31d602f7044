# Installation, the package files for CMake and pkg-config, and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS ${troth_libraries} troth_hmatrix EXPORT troth INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
get_directory_property(folders SUBDIRECTORIES)
foreach(folder IN LISTS folders)
  get_directory_property(programs DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  list(FILTER programs INCLUDE REGEX "^troth-")
  if(programs AND folder MATCHES "/(apps/[^/]*|src/cli)$")
    install(TARGETS ${programs})
  endif()
endforeach()
install(DIRECTORY include/troth TYPE INCLUDE)
install(DIRECTORY apps/hmatrix TYPE INCLUDE FILES_MATCHING PATTERN *.hpp)
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC OPTIONAL)
install(DIRECTORY docs examples TYPE DOC)
foreach(app bem hlu hmatrix)
  install(FILES apps/${app}/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/apps/${app})
endforeach()
install(FILES apps/bem/blocks.svg DESTINATION ${CMAKE_INSTALL_DOCDIR}/apps/bem)

# libbacktrace lies among the files of one version of GCC, which a user of this installation may not have.
if(TROTH_BACKTRACES)
  install(FILES ${TROTH_BACKTRACE_LIBRARY} TYPE LIB RENAME libtroth_backtrace.a)
  cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_LIBDIR BASE_DIRECTORY $<INSTALL_PREFIX> OUTPUT_VARIABLE folder)
  target_link_libraries(troth INTERFACE $<INSTALL_INTERFACE:${folder}/libtroth_backtrace.a>)
endif()

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/troth)
install(EXPORT troth NAMESPACE troth:: FILE troth-targets.cmake DESTINATION ${package_folder})
write_basic_package_version_file(troth-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/troth-config.cmake cmake/openssl.cmake cmake/fortran.cmake
              ${PROJECT_BINARY_DIR}/troth-config-version.cmake DESTINATION ${package_folder})

# The pkg-config file finds the prefix from its own place, so an installation can be moved.
list(TRANSFORM troth_archives PREPEND -l OUTPUT_VARIABLE pc_libraries)
if(TROTH_BACKTRACES)
  list(APPEND pc_libraries -ltroth_backtrace)
endif()
list(APPEND pc_libraries ${OPENSSL_SSL_LIBRARY} ${OPENSSL_CRYPTO_LIBRARY} ${troth_openssl_needs})
if(NOT OPENSSL_CRYPTO_LIBRARY MATCHES "\\.a$")
  cmake_path(GET OPENSSL_CRYPTO_LIBRARY PARENT_PATH folder)
  list(APPEND pc_libraries -Wl,-rpath,${folder})
endif()
list(JOIN pc_libraries " " pc_libraries)
file(RELATIVE_PATH pc_includes ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
function(troth_install_pc name compile_flags link_flags)
  file(GENERATE OUTPUT ${name}.pc CONTENT "module=\${pcfiledir}/${pc_includes}/troth/troth.F90
Name: ${name}
Description: ${PROJECT_DESCRIPTION}
Version: ${PROJECT_VERSION}
Cflags: -I\${pcfiledir}/${pc_includes} ${compile_flags} -pthread $<JOIN:$<TARGET_PROPERTY:troth_flags,INTERFACE_COMPILE_OPTIONS>, >
Libs: -L\${pcfiledir}/.. ${pc_libraries} ${link_flags} -pthread -ldl -lrt $<JOIN:$<TARGET_PROPERTY:troth,INTERFACE_LINK_OPTIONS>, >
")
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()
troth_install_pc(troth "-I${Boost_INCLUDE_DIR} -std=c++20" "")
troth_install_pc(troth-c "" "-l:libstdc++.a -lm")
set(gfortran \${pcfiledir}/${pc_includes}/troth/gfortran)
troth_install_pc(troth-fortran -frecursive
                 "-l:libstdc++.a -static-libgfortran -Wl,${gfortran}.ld,--dynamic-list=${gfortran}.exports -lm")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Troth project")
set(CPACK_PACKAGE_DESCRIPTION "The troth command, the C++ library and its headers, and the sample solvers.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION libdevel)
execute_process(COMMAND getconf GNU_LIBC_VERSION OUTPUT_VARIABLE glibc)
string(REGEX MATCH "[0-9.]+" glibc "${glibc}")
# The installed headers do with any Boost. Debian 12 can have only one, and its python3-scipy needs the default.
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "libc6 (>= ${glibc}), clang (>= 1:16) | clang-16, libboost-dev | libboost1.81-dev, libssl-dev")
if(troth_openssl_needs)
  string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", zlib1g-dev, libzstd-dev")
endif()
# Only clusters of three machines or more need etcd, and Debian starts it as a service when it is installed.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
include(CPack)
