add_executable(banyan-traffic main.cpp cases.cpp job.cpp measurement.cpp patterns.cpp
                              tcp_reference.cpp)
target_link_libraries(banyan-traffic PRIVATE banyan_bench banyan_client banyan_net)
target_link_options(banyan-traffic PRIVATE -static-libstdc++ -static-libgcc)
set_target_properties(banyan-traffic PROPERTIES INSTALL_RPATH "$ORIGIN/../lib"
                                                BUILD_WITH_INSTALL_RPATH ON)
