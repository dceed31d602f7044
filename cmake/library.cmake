# The targets that make up troth::troth, in troth_libraries, each before what it needs.
function(troth_collect_libraries target)
  list(REMOVE_ITEM troth_libraries ${target})
  list(APPEND troth_libraries ${target})
  get_target_property(needs ${target} INTERFACE_LINK_LIBRARIES)
  string(REGEX MATCHALL "troth_[a-z_]+" needs "${needs}")
  foreach(need IN LISTS needs)
    if(TARGET ${need})
      troth_collect_libraries(${need})
    endif()
  endforeach()
  set(troth_libraries ${troth_libraries} PARENT_SCOPE)
endfunction()
set(troth_libraries "")
troth_collect_libraries(troth)

# They may be linked into a shared library. With the option, calls can still be inlined.
set(troth_archives ${troth_libraries})
list(REMOVE_ITEM troth_archives troth_flags)
set_target_properties(${troth_archives} troth_task_path PROPERTIES POSITION_INDEPENDENT_CODE ON)
set_property(TARGET ${troth_archives} troth_task_path APPEND
             PROPERTY COMPILE_OPTIONS -fno-semantic-interposition)

target_include_directories(troth SYSTEM INTERFACE $<BUILD_INTERFACE:${Boost_INCLUDE_DIR}>)
