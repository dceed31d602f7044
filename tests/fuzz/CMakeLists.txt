# Every build compiles the targets, so that they keep up with the code. Only Clang with AddressSanitizer links them.
add_custom_target(fuzz_objects)

# troth_fuzzer(NAME RUNS LIBRARY source...): the sources are compiled again, to guide libFuzzer.
function(troth_fuzzer name runs library)
  if(NOT (CMAKE_CXX_COMPILER_ID STREQUAL Clang AND TROTH_SANITIZE MATCHES address))
    add_library(fuzz_${name} OBJECT ${name}.cpp)
    target_link_libraries(fuzz_${name} PRIVATE ${library})
    target_compile_options(fuzz_${name} PRIVATE -O0)
    add_dependencies(fuzz_objects fuzz_${name})
    return()
  endif()
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/)
  file(GLOB sources ${ARGN})
  add_executable(fuzz_${name} ${name}.cpp ${sources})
  target_link_libraries(fuzz_${name} PRIVATE ${library})
  target_compile_options(fuzz_${name} PRIVATE -fsanitize=fuzzer -D_GLIBCXX_ASSERTIONS)
  # The library may have a source in one object with others that are needed. The first definition, ours, is used.
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer LINKER:--allow-multiple-definition)
  set_target_properties(fuzz_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  # libFuzzer adds what it finds to the first folder, and only reads the second.
  file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_test(NAME fuzz_${name} COMMAND fuzz_${name} -runs=${runs} -seed=1 -max_len=4096 -verbosity=0
                                     ${name} ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
  troth_sanitize(fuzz_${name} fuzz_${name})
endfunction()

troth_fuzzer(checkpoint 100000 troth::troth src/runtime/checkpoint/archive.cpp src/runtime/store/record_file.cpp)
troth_fuzzer(etcd_log 2000 troth_catalog src/catalog/etcd_log.cpp)
troth_fuzzer(frames 30000 troth_rma src/rma/*.cpp src/rma/tcp/inbox.cpp src/rma/tcp/outbox.cpp)
troth_fuzzer(mesh 10000 "hmatrix_settings;OpenSSL::Crypto" apps/bem/input/*.cpp apps/bem/output/formats.cpp)
troth_fuzzer(value 100000 troth::troth src/runtime/promise/image.cpp src/runtime/store/saved_image.cpp)
