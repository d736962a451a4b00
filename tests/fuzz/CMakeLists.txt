# Each NAME_fuzzer.cpp is one libFuzzer executable. Other builds only type-check them, in the linter.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_custom_target(fuzzers)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name} PRIVATE banyan_cli banyan_daemon banyan_test_support)
  add_dependencies(fuzzers ${name})
endforeach()

# libbanyan exports only its API, which allows one session per process.
foreach(name barrier_client connection message_receiver message_sender payload_slot_client
             send_ring_writer session)
  target_sources(daemon_reply_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/client/${name}.cpp)
endforeach()
