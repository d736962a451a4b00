add_executable(floor-empty-rank empty_rank.c)
target_link_options(floor-empty-rank PRIVATE LINKER:-z,noseparate-code)

add_executable(floor-probe main.cpp connections.cpp node.cpp report.cpp traffic.cpp)
target_include_directories(floor-probe PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(floor-probe PRIVATE Threads::Threads)
target_link_options(floor-probe PRIVATE -static-libstdc++ -static-libgcc)
add_dependencies(floor-probe floor-empty-rank)
