// Selection of banyan's own PMIx client, through the dynamic loader's audit module of
// pmi/pmix/audit/module.cpp.
#pragma once

#include <string>
#include <string_view>

namespace banyan::pmi {

// The module's entry in LD_AUDIT, or an empty string if it is not installed beside this executable.
std::string find_audit_module();

// `modules` is a value of LD_AUDIT. `module` replaces that of an enclosing launch.
std::string append_audit_module(std::string_view modules, std::string_view module);

}  // namespace banyan::pmi
