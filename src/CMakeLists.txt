add_schemas()
add_layer(wire banyan_schemas)
target_compile_options(banyan_wire PUBLIC -fPIE) # not every compiler's default
if(BANYAN_STATIC)
  find_library(LZ4_LIBRARY liblz4.a REQUIRED)
  find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
else()
  find_library(LZ4_LIBRARY lz4 REQUIRED)
  find_library(ZSTD_LIBRARY zstd REQUIRED)
endif()
add_layer(core banyan_wire ${LZ4_LIBRARY} ${ZSTD_LIBRARY})
add_layer(os banyan_wire)
add_layer(net banyan_core banyan_os OpenSSL::SSL Threads::Threads)
target_compile_definitions(banyan_net PUBLIC ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED)
# Asio 1.22's detection of aligned_alloc depends on the include order, so files would disagree.
target_compile_definitions(banyan_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
add_layer(spawn banyan_net)
add_subdirectory(pmi)
add_subdirectory(hwloc_helper)
add_layer(event_log banyan_core banyan_os)
add_layer(queue_store banyan_core banyan_os Threads::Threads)
add_layer(daemon banyan_spawn banyan_pmi banyan_event_log banyan_queue_store)
add_layer(cli banyan_spawn banyan_event_log banyan_queue_store)

add_executable(banyan main.cpp)
target_link_libraries(banyan PRIVATE banyan_cli banyan_daemon)
if(BANYAN_STATIC AND NOT BANYAN_SANITIZERS)
  # Without a loader a node takes fewer page faults. Code that needs dlopen belongs in a helper
  # executable. The linker warns about three functions: OpenSSL's calls of dlopen and gethostbyname
  # are never reached, and HostResolver keeps getaddrinfo from loading modules.
  target_link_options(banyan PRIVATE -static-pie)
  add_custom_command(TARGET banyan POST_BUILD
                     COMMAND ${CMAKE_COMMAND} -DEXECUTABLE=$<TARGET_FILE:banyan> -P
                             ${PROJECT_SOURCE_DIR}/cmake/remove_rpath.cmake)
endif()
add_dependencies(banyan banyan-pmix banyan-hwloc)
install(TARGETS banyan RUNTIME DESTINATION bin)
foreach(link_name mpiexec.banyan srun.banyan)
  add_custom_command(TARGET banyan POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink banyan
                                                      $<TARGET_FILE_DIR:banyan>/${link_name})
  install(FILES $<TARGET_FILE_DIR:banyan>/${link_name} DESTINATION bin)
endforeach()

add_subdirectory(client)
