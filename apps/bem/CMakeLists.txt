find_package(Eigen3 3.4 REQUIRED NO_MODULE)

# Everything but the tasks: none of this needs the runtime.
add_library(bem_settings INTERFACE)
target_link_libraries(bem_settings INTERFACE Eigen3::Eigen hmatrix)
# Without EIGEN_NO_CPUID, Eigen cuts its products to fit the cache, and so rounds differently on each processor.
target_compile_definitions(bem_settings INTERFACE EIGEN_NO_CPUID EIGEN_DONT_PARALLELIZE)
target_compile_options(bem_settings INTERFACE -fno-math-errno $<$<CXX_COMPILER_ID:GNU>:-fcx-limited-range>)

add_library(bem_avx512 OBJECT numerics/product_kernels.cpp)
target_compile_options(bem_avx512 PRIVATE -mavx512f -mavx512dq -mavx512vl)
target_link_libraries(bem_avx512 PRIVATE bem_settings)

file(GLOB numerics CONFIGURE_DEPENDS numerics/*.cpp)
add_library(bem_numerics STATIC ${numerics} seafloor.cpp $<TARGET_OBJECTS:bem_avx512>)
target_link_libraries(bem_numerics PUBLIC bem_settings)

file(GLOB formats CONFIGURE_DEPENDS input/*.cpp output/*.cpp)
add_library(bem_files STATIC ${formats})
target_link_libraries(bem_files PUBLIC bem_settings)

add_executable(troth-bem geometry.cpp kernels.cpp main.cpp options.cpp report.cpp)
target_link_libraries(troth-bem PRIVATE bem_files bem_numerics troth::troth)
foreach(scalar double Complex)
  add_library(bem_system_${scalar} OBJECT system.cpp)
  target_compile_definitions(bem_system_${scalar} PRIVATE BEM_SCALAR=${scalar})
  target_link_libraries(bem_system_${scalar} PRIVATE bem_settings troth::troth)
  target_link_libraries(troth-bem PRIVATE bem_system_${scalar})
endforeach()
