# libbanyan is loaded by every rank, so it depends on libc alone. It compiles the few sources that
# it shares with the daemon itself, without exceptions, and runtime_support.cpp keeps the C++
# runtime's exception machinery and static initializers out of the link.
file(GLOB sources CONFIGURE_DEPENDS *.[ch]pp)
add_library(banyan_client SHARED ${sources} ../core/base/index_set.cpp ../core/topology/job_map.cpp
                                 ../os/scheduling/busy_poller.cpp ../os/process/cgroup.cpp
                                 ../os/scheduling/scheduling.cpp ../wire/frame.cpp
                                 ../wire/frame_reader.cpp)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# SOVERSION does not follow the release: programs must load the library of any later one.
set_target_properties(banyan_client PROPERTIES OUTPUT_NAME banyan SOVERSION 0
                                               EXPORT_NAME banyan LINK_DEPENDS ${version_script})
target_include_directories(banyan_client PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_options(banyan_client PRIVATE -fno-exceptions -fno-rtti -fno-semantic-interposition
                                             -fvisibility-inlines-hidden)
target_link_libraries(banyan_client PRIVATE banyan_schemas)
target_link_options(banyan_client PRIVATE -static-libstdc++ -static-libgcc
                    LINKER:--version-script=${version_script} LINKER:-z,noseparate-code)

install(TARGETS banyan_client EXPORT banyan LIBRARY DESTINATION lib INCLUDES DESTINATION include)
install(FILES ${PROJECT_SOURCE_DIR}/include/banyan.h DESTINATION include)

# libpmi has its own directory, because Slurm and Flux have libraries of the same name.
file(GLOB pmi_sources CONFIGURE_DEPENDS pmi/*.[ch]pp)
add_library(banyan_pmi_client SHARED ${pmi_sources})
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/pmi/exports.map)
set_target_properties(banyan_pmi_client PROPERTIES
                      OUTPUT_NAME pmi SOVERSION 0 LINK_DEPENDS ${version_script}
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/banyan)
target_include_directories(banyan_pmi_client PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_options(banyan_pmi_client PRIVATE -fno-exceptions -fno-rtti -fvisibility-inlines-hidden
                                                 -fno-semantic-interposition)
target_link_libraries(banyan_pmi_client PRIVATE banyan_schemas)
target_link_options(banyan_pmi_client PRIVATE LINKER:--version-script=${version_script}
                                              LINKER:-z,noseparate-code)
# MPI libraries load it with dlopen, which a sanitizer's runtime does not allow.
target_compile_options(banyan_pmi_client PRIVATE -fno-sanitize=all)
target_link_options(banyan_pmi_client PRIVATE -fno-sanitize=all)
add_dependencies(banyan banyan_pmi_client)

install(TARGETS banyan_pmi_client LIBRARY DESTINATION lib/banyan)
install(FILES ${PROJECT_SOURCE_DIR}/include/banyan/pmi.h DESTINATION include/banyan)
