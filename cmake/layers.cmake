# Defines the static library banyan_<name> from every source file below src/<name>.
# The remaining arguments are the libraries that the layer may depend on.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.[ch]pp)
  add_library(banyan_${name} STATIC ${sources})
  set_target_properties(banyan_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(banyan_${name} PUBLIC ${ARGN})
endfunction()

# Defines banyan_schemas, which compiles each NAME.fbs below src/DIRECTORY to "DIRECTORY/NAME_generated.h".
function(add_schemas)
  find_program(FLATC flatc REQUIRED)
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  foreach(directory wire rank_abi)
    file(GLOB_RECURSE schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${directory}/*.fbs)
    list(APPEND included_schemas ${schemas})
    list(TRANSFORM schemas REPLACE ".*/(.*)\\.fbs$" "\\1_generated.h" OUTPUT_VARIABLE names)
    list(TRANSFORM names PREPEND ${generated_directory}/${directory}/ OUTPUT_VARIABLE outputs)
    list(TRANSFORM names PREPEND ${generated_directory}/staging/ OUTPUT_VARIABLE staged_headers)
    list(APPEND headers ${outputs})
    file(MAKE_DIRECTORY ${generated_directory}/${directory})
    # The copy keeps the times of unchanged headers, so that their users are not compiled again.
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND ${FLATC} --cpp --scoped-enums --gen-object-api --gen-name-strings --reflect-types
              -I ${PROJECT_SOURCE_DIR}/src/wire/schemas --include-prefix wire
              -o ${generated_directory}/staging ${schemas}
      COMMAND ${CMAKE_COMMAND} -E copy_if_different ${staged_headers}
              ${generated_directory}/${directory}
      DEPENDS ${included_schemas}
      COMMENT "Compiling the schemas of ${directory}"
      VERBATIM)
  endforeach()
  add_library(banyan_schemas INTERFACE ${headers})
  target_include_directories(banyan_schemas SYSTEM INTERFACE ${generated_directory})
  target_include_directories(banyan_schemas INTERFACE ${PROJECT_SOURCE_DIR}/src
                                                      ${PROJECT_SOURCE_DIR}/include)
  target_compile_definitions(banyan_schemas INTERFACE XXH_INLINE_ALL
                                                      BANYAN_VERSION="${PROJECT_VERSION}")
  # Otherwise the type of flatbuffers::span depends on the include order.
  target_compile_definitions(banyan_schemas INTERFACE FLATBUFFERS_USE_STD_SPAN)
  find_package(fmt REQUIRED)
  if(NOT fmt_VERSION_MAJOR EQUAL 9) # see wire/fmt_library.cpp
    target_compile_definitions(banyan_schemas INTERFACE FMT_HEADER_ONLY)
  endif()
endfunction()
