add_executable(ring ring.c)
target_link_libraries(ring PRIVATE banyan_client)
set_target_properties(ring PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
