add_executable(pen_pal pen_pal.cpp)
target_link_libraries(pen_pal PRIVATE troth::troth)
set_target_properties(pen_pal PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS Direct Commands Delivery Run Losses Groups)
  troth_cluster_test(mail_${suite} -m unittest -v test_mail.${suite}Test)
endforeach()
troth_sanitize(mail_Direct pen_pal)
