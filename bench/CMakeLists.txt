add_library(banyan_bench STATIC value_generator.cpp)
target_include_directories(banyan_bench PUBLIC . ${PROJECT_SOURCE_DIR}/include)
# GCC 12 vectorizes loops of unknown length only at -O3.
target_compile_options(banyan_bench PRIVATE -O3)

add_executable(banyan-bench main.cpp wireup.cpp)
target_compile_options(banyan-bench PRIVATE -fno-exceptions -fno-plt)
target_link_libraries(banyan-bench PRIVATE banyan_bench banyan_client)
# Fewer segments to map at every start.
target_link_options(banyan-bench PRIVATE LINKER:-z,noseparate-code)
set_target_properties(banyan-bench PROPERTIES INSTALL_RPATH "$ORIGIN/../lib"
                                              BUILD_WITH_INSTALL_RPATH ON)
install(TARGETS banyan-bench RUNTIME DESTINATION bin)

add_executable(store-reads store_reads.cpp ${PROJECT_SOURCE_DIR}/src/client/scan_prefetcher.cpp)
target_link_libraries(store-reads PRIVATE banyan_bench banyan_daemon)
target_link_options(store-reads PRIVATE -static-libstdc++ -static-libgcc)

add_executable(mass-failure mass_failure.cpp)
target_link_libraries(mass-failure PRIVATE banyan_bench banyan_client)

add_subdirectory(floor)
add_subdirectory(peers)
add_subdirectory(timeline)
add_subdirectory(traffic)
