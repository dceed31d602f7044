# cluster_tree.hpp, seafloor.hpp and kernels.hpp need nothing else. The other headers need troth::troth.
add_library(hmatrix INTERFACE)
target_include_directories(hmatrix INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/apps>)

find_package(Eigen3 3.4 REQUIRED NO_MODULE)
add_library(hmatrix_settings INTERFACE)
target_link_libraries(hmatrix_settings INTERFACE Eigen3::Eigen hmatrix)
# Without EIGEN_NO_CPUID, Eigen cuts its products to fit the cache, and so rounds differently on each processor.
target_compile_definitions(hmatrix_settings INTERFACE EIGEN_NO_CPUID EIGEN_DONT_PARALLELIZE)
target_compile_options(hmatrix_settings INTERFACE -fno-math-errno $<$<CXX_COMPILER_ID:GNU>:-fcx-limited-range>)

add_library(hmatrix_avx512 OBJECT numerics/product_kernels.cpp)
target_compile_options(hmatrix_avx512 PRIVATE -mavx512f -mavx512dq -mavx512vl)
target_link_libraries(hmatrix_avx512 PRIVATE hmatrix_settings)

# The solver as a library: troth::hmatrix.
file(GLOB sources CONFIGURE_DEPENDS numerics/*.cpp solver/*.cpp)
add_library(troth_hmatrix STATIC ${sources} $<TARGET_OBJECTS:hmatrix_avx512>)
add_library(troth::hmatrix ALIAS troth_hmatrix)
set_target_properties(troth_hmatrix PROPERTIES EXPORT_NAME hmatrix)
target_link_libraries(troth_hmatrix PUBLIC troth::troth $<BUILD_INTERFACE:hmatrix_settings>)
# A program's own Eigen may have another version, vector width or alignment. Under one name the linker would mix
# the two, and one would free what the other allocated.
target_compile_definitions(troth_hmatrix PRIVATE Eigen=hmatrix_eigen)
foreach(scalar double Complex)
  add_library(hmatrix_solver_${scalar} OBJECT solver.cpp)
  target_compile_definitions(hmatrix_solver_${scalar} PRIVATE HMATRIX_SCALAR=${scalar})
  target_link_libraries(hmatrix_solver_${scalar} PRIVATE troth::troth hmatrix_settings)
  set_target_properties(hmatrix_solver_${scalar} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_sources(troth_hmatrix PRIVATE $<TARGET_OBJECTS:hmatrix_solver_${scalar}>)
endforeach()

set_target_properties(troth_hmatrix hmatrix_avx512 PROPERTIES POSITION_INDEPENDENT_CODE ON)
