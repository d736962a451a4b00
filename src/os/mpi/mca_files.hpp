// The files in which users and sites set the MCA parameters of Open MPI and PRRTE.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace banyan::os {

// The paths that Open MPI may read with `environment`, in descending order of precedence. The
// installation is unknown, so the files of all that `environment` refers to are listed.
std::vector<std::string> list_mca_files(std::span<const std::string> environment);

struct McaFile {
  std::vector<std::string> parameters;  // NAME=VALUE, from "NAME = VALUE" or "--mca NAME VALUE"
  std::vector<std::string> variables;   // NAME or NAME=VALUE, from "-x"
};

// Empty unless `path` is a readable regular file. A name's last value replaces the earlier ones.
McaFile read_mca_file(const std::string& path);

}  // namespace banyan::os
