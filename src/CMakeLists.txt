add_schemas()
add_layer(wire banyan_schemas)
find_library(LZ4_ARCHIVE liblz4.a REQUIRED)
add_layer(core banyan_wire ${LZ4_ARCHIVE})
add_layer(os banyan_core)
add_layer(net banyan_os OpenSSL::SSL Threads::Threads)
target_compile_definitions(banyan_net PUBLIC ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED)
# Asio 1.22's detection of aligned_alloc depends on the include order, so files would disagree.
target_compile_definitions(banyan_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
add_layer(spawn banyan_net)
add_subdirectory(pmi)
add_subdirectory(hwloc_helper)
add_layer(daemon banyan_spawn banyan_pmi)
add_layer(cli banyan_spawn)

add_executable(banyan main.cpp)
target_link_libraries(banyan PRIVATE banyan_cli banyan_daemon)
if(NOT BANYAN_SANITIZERS)
  # Without a loader and relocations a node takes a third fewer page faults. Code that needs dlopen
  # belongs in a helper executable. The linker warns about three functions: OpenSSL's calls of dlopen
  # and gethostbyname are never reached, and HostResolver keeps getaddrinfo from loading modules.
  # -static-pie would add 110 page faults to every start (journal/small-jobs.md).
  target_link_options(banyan PRIVATE -static LINKER:--eh-frame-hdr)
  # Leaves crtbeginT.o's weak references to these functions undefined. Otherwise the first exception
  # sorts all unwind tables instead of searching .eh_frame_hdr.
  target_link_options(banyan PRIVATE LINKER:--wrap=__register_frame_info
                                     LINKER:--wrap=__deregister_frame_info)
endif()
add_dependencies(banyan banyan-pmix banyan-hwloc)
install(TARGETS banyan RUNTIME DESTINATION bin)
add_custom_command(TARGET banyan POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink banyan
                                                    $<TARGET_FILE_DIR:banyan>/mpiexec.banyan)
install(FILES $<TARGET_FILE_DIR:banyan>/mpiexec.banyan DESTINATION bin)

add_subdirectory(client)

# Optional, because the library exists only for x86-64 (net/tls/vaes_gcm.hpp).
find_library(IPSEC_MB_LIBRARY libIPSec_MB.a)
if(IPSEC_MB_LIBRARY)
  include(CheckLibraryExists)
  check_library_exists(${IPSEC_MB_LIBRARY} aes_gcm_init_128_vaes_avx512 "" BANYAN_HAS_VAES_GCM)
endif()
if(BANYAN_HAS_VAES_GCM)
  set_source_files_properties(net/tls/vaes_gcm.cpp PROPERTIES COMPILE_DEFINITIONS BANYAN_HAS_VAES_GCM)
  target_link_libraries(banyan_net PUBLIC ${IPSEC_MB_LIBRARY})
endif()
