cmake_minimum_required(VERSION 3.25)
project(banyan VERSION 0.5.0 DESCRIPTION "Parallel job launcher with a daemon tree" LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffunction-sections -fdata-sections)
add_link_options(LINKER:--gc-sections LINKER:--as-needed)

# With paths relative to the source directory, checkouts share cache entries.
find_program(CCACHE ccache)
if(CCACHE)
  set(ccache_command env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
  set(CMAKE_C_COMPILER_LAUNCHER ${ccache_command})
  set(CMAKE_CXX_COMPILER_LAUNCHER ${ccache_command})
endif()

option(BUILD_TESTING "Build the tests" ON)
set(BANYAN_SANITIZERS "" CACHE STRING "The value of -fsanitize, or empty for none")
if(BANYAN_SANITIZERS)
  add_compile_options(-O1 -g1 -fno-omit-frame-pointer -fsanitize=${BANYAN_SANITIZERS}
                      -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${BANYAN_SANITIZERS})
  # GCC warns about Asio's fences in every file.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()

# A static banyan runs on a node with nothing installed, and starts sooner.
option(BANYAN_STATIC "Link banyan with the static archives of glibc, OpenSSL, LZ4 and Zstandard" ON)
set(OPENSSL_USE_STATIC_LIBS ${BANYAN_STATIC})
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

include(cmake/layers.cmake)
add_subdirectory(src)
add_subdirectory(bench)
add_custom_target(product DEPENDS banyan banyan-bench banyan_client)
add_subdirectory(packaging)
if(BUILD_TESTING)
  enable_testing()
  add_subdirectory(tests)
endif()
