find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.[ch]pp)
add_library(banyan_test_support STATIC ${support_sources})
set_target_properties(banyan_test_support PROPERTIES LINKER_LANGUAGE CXX)
target_include_directories(banyan_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(banyan_test_support PUBLIC banyan_core)

# Each unit/NAME_test.cpp is one executable, NAME_test.
file(GLOB_RECURSE unit_test_sources CONFIGURE_DEPENDS unit/*_test.cpp)
foreach(source ${unit_test_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  # The subdirectory of unit/ names the layer under test.
  cmake_path(GET source PARENT_PATH directory)
  cmake_path(GET directory FILENAME layer)
  target_link_libraries(${name} PRIVATE banyan_${layer} banyan_test_support GTest::gmock_main rapidcheck)
  add_test(NAME ${name} COMMAND ${name})
endforeach()

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(system/programs)
add_subdirectory(promises)
add_subdirectory(../examples examples)
