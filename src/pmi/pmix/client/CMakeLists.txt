# banyan's own PMIx client, and the preloaded hook that loads it (../client_files.hpp).
if(NOT CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|aarch64)$")
  return() # the hook makes system calls itself
endif()
set(output_directory ${PROJECT_BINARY_DIR}/lib/banyan)

# Programs without a sanitizer's runtime load these libraries. `directory` is below lib/banyan.
function(add_rank_library target file_name directory)
  add_library(${target} MODULE ${ARGN})
  set_target_properties(${target} PROPERTIES PREFIX "" OUTPUT_NAME ${file_name} SKIP_BUILD_RPATH ON
                                             LIBRARY_OUTPUT_DIRECTORY ${output_directory}/${directory})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${target} PRIVATE -fno-sanitize=all -fno-exceptions -fno-rtti)
  target_link_options(${target} PRIVATE -fno-sanitize=all
                      LINKER:-z,noseparate-code,-z,defs,-Bsymbolic-functions)
  add_dependencies(banyan-pmix ${target})
  install(TARGETS ${target} LIBRARY DESTINATION lib/banyan/${directory})
endfunction()

function(add_hook target directory sources)
  add_rank_library(${target} pmix-hook ${directory} ${sources})
  target_compile_options(${target} PRIVATE -ffreestanding -fno-builtin -fno-stack-protector
                                           -fvisibility=hidden ${ARGN})
  target_link_options(${target} PRIVATE -nostdlib LINKER:-z,norelro ${ARGN})
endfunction()

function(link_hook platform target_path)
  set(path ${output_directory}/preload/${platform}/pmix-hook.so)
  file(MAKE_DIRECTORY ${output_directory}/preload/${platform})
  file(CREATE_LINK ${target_path} ${path} SYMBOLIC)
  install(FILES ${path} DESTINATION lib/banyan/preload/${platform})
endfunction()

# One directory for each value that glibc gives $PLATFORM.
set(hook_sources ../preload/load_hook.cpp ../preload/exec_hook.cpp ../preload/preload_variable.cpp
                 ../preload/python_hook.cpp)
add_hook(banyan_pmix_hook preload "${hook_sources}")
set(python_source ${PROJECT_SOURCE_DIR}/bindings/python/sitecustomize.py)
set_source_files_properties(../preload/python_hook.cpp PROPERTIES OBJECT_DEPENDS ${python_source}
                            COMPILE_DEFINITIONS BANYAN_PYTHON_SOURCE_PATH="${python_source}")
link_hook(${CMAKE_SYSTEM_PROCESSOR} ../pmix-hook.so)
link_hook(native-64 ../pmix-hook.so) # kVisibleEntrySuffix
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(hook_version_script ${CMAKE_CURRENT_SOURCE_DIR}/../preload/x86_64.map)
  set_target_properties(banyan_pmix_hook PROPERTIES LINK_DEPENDS ${hook_version_script})
  target_link_options(banyan_pmix_hook PRIVATE LINKER:--version-script=${hook_version_script})
  link_hook(haswell ../pmix-hook.so)
  link_hook(xeon_phi ../pmix-hook.so)
  add_hook(banyan_pmix_hook_32 preload/i686 ../preload/empty_hook.cpp -m32)
  link_hook(i586 ../i686/pmix-hook.so)
endif()
configure_file(../preload/README.txt ${output_directory}/preload/before-libasan.so/README.txt COPYONLY)
install(FILES ../preload/README.txt DESTINATION lib/banyan/preload/before-libasan.so)

file(GLOB sources CONFIGURE_DEPENDS *.[ch]pp ../common/*.[ch]pp)
add_rank_library(banyan_pmix_client libpmix-client . ${sources} ../rank_data.cpp
                 ../../../core/base/host_list_encoding.cpp
                 ../../../core/base/index_set.cpp ../../../core/topology/job_map.cpp
                 ../../../wire/frame.cpp ../../../wire/frame_reader.cpp)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(banyan_pmix_client PROPERTIES LINK_DEPENDS ${version_script})
target_include_directories(banyan_pmix_client SYSTEM PRIVATE ${PMIX_INCLUDE_DIRS})
target_compile_options(banyan_pmix_client PRIVATE -fvisibility-inlines-hidden)
target_link_libraries(banyan_pmix_client PRIVATE banyan_schemas)
# installation.cpp takes the count of the client's symbols from DT_HASH.
target_link_options(banyan_pmix_client PRIVATE -static-libstdc++ -static-libgcc
                    LINKER:-z,nodelete,--hash-style=both LINKER:--version-script=${version_script})
