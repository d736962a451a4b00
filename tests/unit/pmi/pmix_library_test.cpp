#include "pmi/pmix/pmix_library.hpp"

#include <gtest/gtest.h>

namespace banyan::pmi {
namespace {

std::string format_mapping(const std::string& path) {
  return "7f00-7f10 r--p 00000000 fe:00 42       " + path + '\n';
}

TEST(PmixLibraryTest, FindsThePathOfASupportedRelease) {
  for (const std::string path : {"/usr/lib/libpmix.so.2.6.2", "/opt/open mpi/libpmix.so.2.13.8"}) {
    const std::string other = format_mapping("/usr/lib/libc.so.6");
    EXPECT_EQ(find_pmix_library(format_mapping(path) + other), path);
    EXPECT_EQ(find_pmix_library(other + format_mapping(path)), path);
  }
}

TEST(PmixLibraryTest, IgnoresOtherReleases) {
  for (const char* path :
       {"/libpmix.so.2.5.2", "/libpmix.so.2.18.0", "/libpmix.so.2.", "/libc.so.6"}) {
    EXPECT_EQ(find_pmix_library(format_mapping(path)), "");
  }
}

}  // namespace
}  // namespace banyan::pmi
