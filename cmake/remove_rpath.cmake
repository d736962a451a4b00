# Usage: cmake -DEXECUTABLE=PATH -P remove_rpath.cmake
# glibc crashes at the start of a static position-independent executable that has a run path, which
# LD_RUN_PATH and many sites' compilers add to everything that they link.
file(RPATH_REMOVE FILE ${EXECUTABLE})
