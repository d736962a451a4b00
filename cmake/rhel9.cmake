# The toolchain of the preset rhel9: GCC 11, glibc 2.34 and the headers of Linux 5.14, as in RHEL 9.
# `make build-rhel9` installs it, with copies of the other libraries' headers, so that nothing is
# taken from /usr/include.
set(toolchain_directory ${CMAKE_CURRENT_LIST_DIR}/../build-rhel9/toolchain)
set(header_directory ${CMAKE_CURRENT_LIST_DIR}/../build-rhel9/usr/include)
set(architecture ${CMAKE_HOST_SYSTEM_PROCESSOR})
set(CMAKE_C_COMPILER ${toolchain_directory}/bin/${architecture}-conda-linux-gnu-gcc)
set(CMAKE_CXX_COMPILER ${toolchain_directory}/bin/${architecture}-conda-linux-gnu-g++)
set(CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES ${header_directory}
                                           ${header_directory}/${architecture}-linux-gnu)
set(CMAKE_C_STANDARD_INCLUDE_DIRECTORIES ${CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES})
set(OPENSSL_INCLUDE_DIR ${header_directory} CACHE PATH "")
set(CMAKE_LIBRARY_ARCHITECTURE ${architecture}-linux-gnu)
# The dependencies of Debian's OpenPMIx and hwloc are outside the sysroot.
set(CMAKE_EXE_LINKER_FLAGS_INIT -Wl,--allow-shlib-undefined)
