add_executable(troth-hlu-check check/main.cpp check/ledger.cpp check/blocks.cpp check/sequential.cpp)
target_link_libraries(troth-hlu-check PRIVATE hmatrix)

add_executable(troth-hlu main.cpp)
target_link_libraries(troth-hlu PRIVATE hmatrix troth::troth)
