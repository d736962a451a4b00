#include "pmi/pmix/client/installation.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <vector>

#include "pmi/pmix/client/import_redirection.hpp"
#include "pmi/pmix/common/release.hpp"
#include "pmi/pmix/preload/libc_functions.hpp"

namespace banyan::pmi {
namespace {

using preload::LoadedLibrary;

constexpr Release kFirstRelease{4, 2, 0};

// The loader runs one initializer at a time, and this and the replacements are constant afterwards.
const link_map* libpmix = nullptr;

// It is never destroyed, because a program's exit handlers may call libpmix.
std::vector<Replacement>& get_replacements() {
  static auto* const replacements = new std::vector<Replacement>;
  return *replacements;
}

// Returns nothing if the kernel refuses the change.
std::vector<Replacement> replace_symbols(const dl_phdr_info& library, const dl_phdr_info& client) {
  const LoadedLibrary tables(library);
  const LoadedLibrary client_tables(client);
  preload::LibraryWriter writer(library, ::getpagesize());
  std::vector<Replacement> result;
  for (const Elf64_Sym& own_symbol : std::span(client_tables.get_table<Elf64_Sym>(DT_SYMTAB),
                                               client_tables.get_table<uint32_t>(DT_HASH)[1])) {
    const char* name = client_tables.get_table<char>(DT_STRTAB) + own_symbol.st_name;
    const Elf64_Sym* symbol = own_symbol.st_shndx == SHN_UNDEF ? nullptr : tables.find_symbol(name);
    if (symbol == nullptr) continue;
    result.push_back({name, tables.find_function(name), client_tables.find_function(name)});
    // All symbols are in one segment, so only the first write can fail.
    if (!writer.redirect_symbol(*symbol, result.back().function)) return {};
  }
  std::ranges::sort(result, {}, &Replacement::original);
  return result;
}

dl_phdr_info find_client() { return *find_library_at(reinterpret_cast<void*>(&find_client)); }

}  // namespace

void* find_original_function(const char* name) {
  const std::vector<Replacement>& replacements = get_replacements();
  const auto entry = std::ranges::find(replacements, std::string_view(name), &Replacement::name);
  return entry == replacements.end() ? LoadedLibrary(*libpmix).find_function(name)
                                     : entry->original;
}

void* open_client_library() { return ::dlopen(find_client().dlpi_name, RTLD_LAZY | RTLD_NOLOAD); }

}  // namespace banyan::pmi

// A process has one client, which serves the first libpmix of a sufficient release.
extern "C" void banyan_install_pmix_client(const link_map* library) {
  using namespace banyan::pmi;
  auto* const get_version = reinterpret_cast<decltype(&PMIx_Get_version)>(
      LoadedLibrary(*library).find_function("PMIx_Get_version"));
  if (libpmix != nullptr || get_version == nullptr ||
      parse_release(get_version()) < kFirstRelease) {
    return;
  }
  // The reference is never released. Open MPI unloads its PMIx component, and may load it again.
  if (BANYAN_FIND_IN_LIBC(dlopen)(library->l_name, RTLD_LAZY | RTLD_NOLOAD) == nullptr) return;
  libpmix = library;
  get_replacements() = replace_symbols(*find_library_at(library->l_ld), find_client());
  replace_bound_functions(get_replacements());
}
