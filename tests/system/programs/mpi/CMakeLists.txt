add_executable(pmix_client pmix_client.c)
target_link_libraries(pmix_client PRIVATE banyan_client PkgConfig::PMIX)
add_executable(pmix_services pmix_services.c)
target_link_libraries(pmix_services PRIVATE PkgConfig::PMIX)
add_executable(pmix_calls pmix_calls.c)
target_link_libraries(pmix_calls PRIVATE PkgConfig::PMIX)
add_executable(pmix_jobs pmix_jobs.c)
target_link_libraries(pmix_jobs PRIVATE PkgConfig::PMIX)
add_executable(pmix_large_table pmix_large_table.c)
target_link_libraries(pmix_large_table PRIVATE PkgConfig::PMIX Threads::Threads)
# The tests link this with each libpmix. The target is for the linter.
add_library(pmix_fences OBJECT EXCLUDE_FROM_ALL pmix_fences.c)
target_link_libraries(pmix_fences PRIVATE PkgConfig::PMIX)

# The tests and bench/compare_peers.py compile these for each MPI library. The target is for the linter.
pkg_check_modules(MPICH QUIET IMPORTED_TARGET mpich)
if(MPICH_FOUND)
  add_library(mpi_programs OBJECT EXCLUDE_FROM_ALL dynamic.c scenarios.c print_and_wait.c spawn.c spawn_faults.c
              ${PROJECT_SOURCE_DIR}/bench/peers/mpi_startup.c)
  target_include_directories(mpi_programs SYSTEM PRIVATE ${MPICH_INCLUDE_DIRS})
endif()
