# The programs of bench/compare_peers.py.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/peers)
add_link_options(LINKER:-z,noseparate-code)

add_executable(peers-ssh mock_ssh.c)
# Launchers select their ssh options by the program's name.
set_target_properties(peers-ssh PROPERTIES OUTPUT_NAME ssh)
add_custom_target(peer-comparison DEPENDS banyan peers-ssh)

# The remaining arguments are libraries.
function(add_workload client sources)
  add_executable(workload-${client} workload.cpp ${sources})
  target_include_directories(workload-${client} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_compile_options(workload-${client} PRIVATE -fno-exceptions -fno-plt)
  target_link_libraries(workload-${client} PRIVATE banyan_bench ${ARGN})
  add_dependencies(peer-comparison workload-${client})
endfunction()

add_workload(banyan banyan_client.cpp banyan_client)
add_workload(pmi1 "pmi1_client.cpp;pmi1_socket.cpp")
add_workload(libpmi pmi1_client.cpp banyan_pmi_client)
find_package(PkgConfig QUIET)
if(PkgConfig_FOUND)
  pkg_check_modules(PMIX_CLIENT QUIET IMPORTED_TARGET pmix)
endif()
if(PMIX_CLIENT_FOUND)
  add_workload(pmix pmix_client.cpp PkgConfig::PMIX_CLIENT)
endif()
