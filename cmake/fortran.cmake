# Defines troth::fortran in a project that has enabled Fortran. It compiles the module with that project's compiler,
# so Troth's own build needs none.
function(troth_add_fortran includes)
  if(NOT CMAKE_Fortran_COMPILER_LOADED OR TARGET troth_fortran)
    return()
  endif()
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/troth_fortran)
  add_library(troth_fortran STATIC EXCLUDE_FROM_ALL ${includes}/troth/troth.F90)
  add_library(troth::fortran ALIAS troth_fortran)
  set_target_properties(troth_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${folder} POSITION_INDEPENDENT_CODE ON)
  target_include_directories(troth_fortran INTERFACE ${folder})
  target_link_libraries(troth_fortran PUBLIC troth::troth)

  # Programs are shipped to machines that have only the C library. CMake links with the C++ compiler and names
  # gfortran's libraries itself, so -static-libgfortran does nothing. These scripts stand for them.
  foreach(library IN ITEMS libgfortran libquadmath)
    file(CONFIGURE OUTPUT ${folder}/${library}.so CONTENT "INPUT(\"${includes}/troth/gfortran.ld\")\n")
  endforeach()
  set(options -L${folder} -Wl,--dynamic-list=${includes}/troth/gfortran.exports)
  target_link_options(troth_fortran INTERFACE "$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:${options}>")
endfunction()
