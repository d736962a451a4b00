# Rank programs of the system tests, built into tests/programs/.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/programs)

file(GLOB scenario_sources CONFIGURE_DEPENDS api_scenarios/*.cpp)
add_executable(api_scenarios ${scenario_sources})
target_link_libraries(api_scenarios PRIVATE banyan_client banyan_bench banyan_wire Threads::Threads)

# Each NAME.c or NAME.cpp is one program.
file(GLOB program_sources CONFIGURE_DEPENDS *.c *.cpp)
foreach(source ${program_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE banyan_client banyan_bench Threads::Threads)
endforeach()
target_link_libraries(other_release PRIVATE banyan_wire)

add_executable(banyan_other_version ${PROJECT_SOURCE_DIR}/src/main.cpp other_version/version.cpp)
target_link_libraries(banyan_other_version PRIVATE banyan_cli banyan_daemon)

add_subdirectory(mpi)
