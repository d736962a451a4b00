file(GLOB load_sources CONFIGURE_DEPENDS load/*.cpp)
add_executable(promise_load ${load_sources})
set_target_properties(promise_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/programs)
target_link_libraries(promise_load PRIVATE banyan_client Threads::Threads)
