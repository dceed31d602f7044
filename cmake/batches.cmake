# Most of a source's compiling goes to its headers, so neighbours are compiled as one file. Their private names must
# therefore differ. -DCMAKE_UNITY_BUILD=OFF compiles each by itself, as lint does.

# troth_batch(TARGET [EXCEPT REGEX]). A batch stays within a folder, so a new file leaves other folders' batches cached.
# CMake leaves out the sources that have options of their own.
function(troth_batch target)
  cmake_parse_arguments(batch "" "EXCEPT" "" ${ARGN})
  if(DEFINED CMAKE_UNITY_BUILD)
    return()
  endif()
  set(sources_each 7)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  if(batch_EXCEPT)
    list(FILTER sources EXCLUDE REGEX ${batch_EXCEPT})
  endif()
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source NORMALIZE OUTPUT_VARIABLE folder)
    cmake_path(GET folder PARENT_PATH folder)
    cmake_path(GET folder FILENAME folder)
    list(APPEND members_${folder} ${source})
    list(LENGTH members_${folder} count)
    math(EXPR number "(${count} - 1) / ${sources_each}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${number})
  endforeach()
  # GCC takes a source in a batch for a header, and warns of its private types.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()
