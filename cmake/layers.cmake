# Defines the static library banyan_<name> from every source file below src/<name>.
# The remaining arguments are the libraries that the layer may depend on.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.[ch]pp)
  add_library(banyan_${name} STATIC ${sources})
  set_target_properties(banyan_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(banyan_${name} PUBLIC ${ARGN})
endfunction()

# Defines banyan_schemas, which compiles src/wire/NAME.fbs to "wire/NAME_generated.h".
function(add_schemas)
  find_program(FLATC flatc REQUIRED)
  file(GLOB schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/wire/*.fbs)
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  foreach(schema ${schemas})
    get_filename_component(name ${schema} NAME_WE)
    list(APPEND headers ${generated_directory}/wire/${name}_generated.h)
    list(APPEND staged_headers ${generated_directory}/staging/${name}_generated.h)
  endforeach()
  file(MAKE_DIRECTORY ${generated_directory}/wire)
  add_custom_command(
    OUTPUT ${headers}
    COMMAND ${FLATC} --cpp --scoped-enums --gen-object-api --gen-name-strings
            --cpp-include wire/verify_vector.hpp -o ${generated_directory}/staging ${schemas}
    COMMAND sed --in-place "s/verifier\\.VerifyVector(/banyan::verify_vector(verifier, /"
            ${staged_headers}
    COMMAND ${CMAKE_COMMAND} -E copy_if_different ${staged_headers} ${generated_directory}/wire
    DEPENDS ${schemas}
    COMMENT "Compiling wire schemas"
    VERBATIM)
  add_library(banyan_schemas INTERFACE ${headers})
  target_include_directories(banyan_schemas SYSTEM INTERFACE ${generated_directory})
  target_include_directories(banyan_schemas INTERFACE ${PROJECT_SOURCE_DIR}/src
                                                      ${PROJECT_SOURCE_DIR}/include)
  target_compile_definitions(banyan_schemas INTERFACE XXH_INLINE_ALL
                                                      BANYAN_VERSION="${PROJECT_VERSION}")
  find_package(fmt REQUIRED)
  if(NOT fmt_VERSION_MAJOR EQUAL 9) # see core/base/fmt_library.cpp
    target_compile_definitions(banyan_schemas INTERFACE FMT_HEADER_ONLY)
  endif()
endfunction()
