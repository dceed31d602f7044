add_library(hlu_check STATIC check/ledger.cpp check/blocks.cpp check/sequential.cpp)
target_link_libraries(hlu_check PUBLIC hmatrix)

add_executable(troth-hlu-check check/main.cpp)
target_link_libraries(troth-hlu-check PRIVATE hlu_check)

add_executable(troth-hlu main.cpp)
target_link_libraries(troth-hlu PRIVATE hmatrix troth::troth)

if(TARGET troth_sim)
  add_executable(troth-hlu-sim simulated.cpp)
  target_link_libraries(troth-hlu-sim PRIVATE hlu_check troth_sim)
endif()
