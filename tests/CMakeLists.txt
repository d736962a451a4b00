find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.[ch]pp)
add_library(banyan_test_support STATIC ${support_sources})
set_target_properties(banyan_test_support PROPERTIES LINKER_LANGUAGE CXX)
target_include_directories(banyan_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(banyan_test_support PUBLIC banyan_core)

# src/core starts no thread, so TSan builds omit those of its tests that start none either.
string(COMPARE EQUAL "${BANYAN_SANITIZERS}" thread is_tsan_build)

set(sharded_tests mass_failure_test membership_test membership_random_test)

# The label virtual_time marks tests that depend on no clock; they run at idle priority.
function(add_unit_test name layer)
  set(command ${name})
  set(labels ${layer})
  if(layer STREQUAL "core")
    list(APPEND labels virtual_time)
  endif()
  if(NOT name IN_LIST sharded_tests)
    add_test(NAME ${name} COMMAND ${command})
    set_tests_properties(${name} PROPERTIES LABELS "${labels}")
    return()
  endif()
  if(BANYAN_SANITIZERS)
    list(APPEND command --gtest_filter=-Large*/*) # 2,000 nodes and more
  endif()
  foreach(shard_index RANGE 7)
    add_test(NAME ${name}_${shard_index} COMMAND ${command})
    # A COST makes ctest start these long tests first.
    set_tests_properties(${name}_${shard_index} PROPERTIES LABELS "${labels}" COST 100
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endfunction()

# Each unit/NAME_test.cpp is one executable, NAME_test.
file(GLOB_RECURSE unit_test_sources CONFIGURE_DEPENDS unit/*_test.cpp)
foreach(source ${unit_test_sources})
  # The subdirectory of unit/ names the layer under test.
  cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/unit OUTPUT_VARIABLE path)
  string(REGEX MATCH "^[^/]+" layer ${path})
  file(STRINGS ${source} thread_include REGEX "^#include <thread>")
  if(is_tsan_build AND layer STREQUAL "core" AND NOT thread_include)
    continue()
  endif()
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${name} PRIVATE banyan_${layer} banyan_test_support GTest::gmock_main rapidcheck)
  add_unit_test(${name} ${layer})
endforeach()

if(NOT is_tsan_build)
  add_subdirectory(simulation)
endif()
add_subdirectory(fuzz)
add_subdirectory(system/programs)
add_subdirectory(promises)
add_subdirectory(../examples examples)
