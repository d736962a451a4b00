# banyan's own PMIx client, and the audit module that selects it (../client_files.hpp).
if(NOT CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|aarch64)$")
  return() # the module makes system calls itself
endif()
set(output_directory ${PROJECT_BINARY_DIR}/lib/banyan)

# Programs without a sanitizer's runtime load these libraries. `directory` is below lib/banyan.
function(add_rank_library target file_name directory)
  add_library(${target} MODULE ${ARGN})
  set_target_properties(${target} PROPERTIES PREFIX "" OUTPUT_NAME ${file_name} SKIP_BUILD_RPATH ON
                                             LIBRARY_OUTPUT_DIRECTORY ${output_directory}/${directory})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${target} PRIVATE -fno-sanitize=all -fno-exceptions -fno-rtti)
  target_link_options(${target} PRIVATE -fno-sanitize=all LINKER:-z,noseparate-code)
  add_dependencies(banyan-pmix ${target})
  install(TARGETS ${target} LIBRARY DESTINATION lib/banyan/${directory})
endfunction()

function(add_audit_module target directory source)
  add_rank_library(${target} module ${directory} ${source})
  target_compile_options(${target} PRIVATE -ffreestanding -fno-builtin -fno-stack-protector
                                           -fvisibility=hidden ${ARGN})
  target_link_options(${target} PRIVATE -nostdlib LINKER:-z,defs,-z,norelro ${ARGN})
endfunction()

function(link_audit_module platform target_path)
  file(MAKE_DIRECTORY ${output_directory}/audit/${platform})
  file(CREATE_LINK ${target_path} ${output_directory}/audit/${platform}/module.so SYMBOLIC)
  install(FILES ${output_directory}/audit/${platform}/module.so
          DESTINATION lib/banyan/audit/${platform})
endfunction()

# One directory for each value that glibc gives $PLATFORM.
add_audit_module(banyan_pmix_audit audit ../audit/module.cpp)
link_audit_module(${CMAKE_SYSTEM_PROCESSOR} ../module.so)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  link_audit_module(haswell ../module.so)
  link_audit_module(xeon_phi ../module.so)
  add_audit_module(banyan_pmix_audit_32 audit/i686 ../audit/inert_module.cpp -m32)
  link_audit_module(i586 ../i686/module.so)
endif()

add_library(banyan_pmix_placeholder SHARED ../audit/inert_module.cpp)
set_target_properties(banyan_pmix_placeholder PROPERTIES
                      OUTPUT_NAME pmix-original LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(banyan_pmix_placeholder PRIVATE -fno-sanitize=all)
target_link_options(banyan_pmix_placeholder PRIVATE -fno-sanitize=all)

file(GLOB sources CONFIGURE_DEPENDS *.[ch]pp ../common/*.[ch]pp)
add_rank_library(banyan_pmix_client libpmix-client . ${sources} ../rank_data.cpp
                 ../../../core/base/host_list_encoding.cpp
                 ../../../core/base/index_set.cpp ../../../core/topology/job_map.cpp
                 ../../../wire/frame.cpp ../../../wire/frame_reader.cpp)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(banyan_pmix_client PROPERTIES LINK_DEPENDS ${version_script})
target_include_directories(banyan_pmix_client SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})
target_compile_options(banyan_pmix_client PRIVATE -fvisibility-inlines-hidden)
target_link_libraries(banyan_pmix_client PRIVATE banyan_schemas
                      -Wl,--push-state,--no-as-needed banyan_pmix_placeholder -Wl,--pop-state)
# Open MPI unloads its PMIx component, and may load it again.
target_link_options(banyan_pmix_client PRIVATE -static-libstdc++ -static-libgcc LINKER:-z,nodelete
                    LINKER:-soname,libpmix.so.2 LINKER:--version-script=${version_script})
