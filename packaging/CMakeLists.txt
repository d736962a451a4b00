# What `make install` and the Debian package contain besides the executables and the library.
include(CMakePackageConfigHelpers)

configure_file(banyan.pc.in banyan.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/banyan.pc DESTINATION lib/pkgconfig)

write_basic_package_version_file(banyan-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/banyan-config-version.cmake DESTINATION lib/cmake/banyan)
install(EXPORT banyan FILE banyan-config.cmake NAMESPACE banyan:: DESTINATION lib/cmake/banyan)

find_program(LOWDOWN lowdown REQUIRED)
set(manual_sources manual-header.md ../docs/command-line.md ../docs/placement.md manual-footer.md)
add_custom_command(
  OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/banyan.1
  COMMAND sed -E -f manual.sed ${manual_sources} |
          ${LOWDOWN} -s -Tman --out-no-smarty -o ${CMAKE_CURRENT_BINARY_DIR}/banyan.1
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS manual.sed ${manual_sources})
add_custom_target(manual ALL DEPENDS banyan.1)
add_dependencies(product manual)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/banyan.1 DESTINATION share/man/man1)
foreach(link_name mpiexec.banyan.1 srun.banyan.1)
  file(CREATE_LINK banyan.1 ${CMAKE_CURRENT_BINARY_DIR}/${link_name} SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${link_name} DESTINATION share/man/man1)
endforeach()

install(FILES banyan.bash DESTINATION share/bash-completion/completions RENAME banyan)
install(FILES banyan-agent@.service DESTINATION lib/systemd/system)
install(FILES ../bindings/fortran/banyan.f90 DESTINATION include)
install(DIRECTORY ../bindings/python/banyan DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
configure_file(../bindings/python/sitecustomize.py ${PROJECT_BINARY_DIR}/share/banyan/python/sitecustomize.py COPYONLY)
install(FILES ../bindings/python/sitecustomize.py DESTINATION share/banyan/python)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/banyan)
install(DIRECTORY ../docs ../examples DESTINATION share/doc/banyan PATTERN CMakeLists.txt EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "banyan maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
