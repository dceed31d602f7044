add_library(troth_control STATIC
  abandoned_drafts.cpp acceptor.cpp addresses.cpp caller.cpp carry.cpp checks.cpp connection.cpp diagnosis.cpp failure_domains.cpp
  files.cpp findings.cpp guarded_folder.cpp job_environment.cpp loop.cpp policy.cpp process.cpp program_version.cpp
  unfinished_files.cpp variables_file.cpp)
target_link_libraries(troth_control PUBLIC troth_security)
# The control plane waits for disks and peers, so optimising it harder buys only a slower build.
target_compile_options(troth_control PUBLIC -O1)
set_source_files_properties(files.cpp PROPERTIES COMPILE_OPTIONS -O3)
if(TROTH_SANITIZE MATCHES address)
  target_compile_definitions(troth_control PUBLIC _GLIBCXX_ASSERTIONS)
endif()
target_sources(troth_control PRIVATE loop_helpers.cpp restorable.cpp thread_group.cpp)
# sim_keeper links its own in place of these, so each must be an object by itself.
troth_batch(troth_control EXCEPT "^(caller|loop|restorable).cpp")
