#include "pmi/pmix/client/import_redirection.hpp"

#include <algorithm>

#include "pmi/pmix/preload/libc_functions.hpp"

namespace banyan::pmi {
namespace {

using preload::LibraryWriter;
using preload::LoadedLibrary;

bool is_address_relocation(const Elf64_Rela& relocation) {
  const uint32_t type = ELF64_R_TYPE(relocation.r_info);
#ifdef __x86_64__
  return type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT || type == R_X86_64_64;
#else
  return type == R_AARCH64_JUMP_SLOT || type == R_AARCH64_GLOB_DAT || type == R_AARCH64_ABS64;
#endif
}

// Calls visit(symbol_index, slot) for each word in which the loader stores a symbol's address.
template <typename Visit>
void visit_slots(const dl_phdr_info& library, Visit visit) {
  const LoadedLibrary tables(library);
  const std::span calls(tables.get_table<Elf64_Rela>(DT_JMPREL),
                        tables.get_dynamic_value(DT_PLTRELSZ) / sizeof(Elf64_Rela));
  // With -fno-plt the slots are among the relocations of data, after the relative ones.
  const std::span data(tables.get_table<Elf64_Rela>(DT_RELA),
                       tables.get_dynamic_value(DT_RELASZ) / sizeof(Elf64_Rela));
  for (const auto relocations : {calls, data.subspan(tables.get_dynamic_value(DT_RELACOUNT))}) {
    for (const Elf64_Rela& relocation : relocations) {
      if (!is_address_relocation(relocation)) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): ELF has addresses as integers
      const auto* slot = reinterpret_cast<uintptr_t*>(library.dlpi_addr + relocation.r_offset);
      visit(ELF64_R_SYM(relocation.r_info), *slot);
    }
  }
}

// Returns the first library for which `predicate` is true.
template <typename Predicate>
std::optional<dl_phdr_info> find_library(Predicate predicate) {
  struct Search {
    Predicate& predicate;
    std::optional<dl_phdr_info> result;
  } search{predicate, {}};
  BANYAN_FIND_IN_LIBC(dl_iterate_phdr)
  (
      [](dl_phdr_info* library, size_t, void* argument) {
        auto& [predicate, result] = *static_cast<Search*>(argument);
        if (predicate(*library)) result = *library;
        return static_cast<int>(result.has_value());
      },
      &search);
  return search.result;
}

}  // namespace

std::optional<dl_phdr_info> find_loaded_library(std::string_view prefix) {
  return find_library([prefix](const dl_phdr_info& library) {
    const std::string_view path = library.dlpi_name;
    return path.substr(path.rfind('/') + 1).starts_with(prefix);
  });
}

std::optional<dl_phdr_info> find_library_at(const void* address) {
  return find_library([address](const dl_phdr_info& library) {
    const uintptr_t offset = reinterpret_cast<uintptr_t>(address) - library.dlpi_addr;
    return std::ranges::any_of(
        std::span(library.dlpi_phdr, library.dlpi_phnum), [offset](const Elf64_Phdr& segment) {
          return segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
        });
  });
}

void redirect_import(const dl_phdr_info& library, std::string_view symbol_name, void* replacement) {
  const LoadedLibrary tables(library);
  const auto* symbols = tables.get_table<Elf64_Sym>(DT_SYMTAB);
  const auto* names = tables.get_table<char>(DT_STRTAB);
  LibraryWriter writer(library, ::getpagesize());
  visit_slots(library, [&](size_t symbol_index, const uintptr_t& slot) {
    const Elf64_Sym& symbol = symbols[symbol_index];
    if (symbol.st_shndx == SHN_UNDEF && names + symbol.st_name == symbol_name) {
      writer.write_word(slot, reinterpret_cast<uintptr_t>(replacement));
    }
  });
}

void replace_bound_functions(std::span<const Replacement> replacements) {
  if (replacements.empty()) return;
  const auto get_address = [](const Replacement& replacement) {
    return reinterpret_cast<uintptr_t>(replacement.original);
  };
  const uintptr_t first_address = get_address(replacements.front());
  const uintptr_t last_address = get_address(replacements.back());
  find_library([&](const dl_phdr_info& library) {
    LibraryWriter writer(library, ::getpagesize());
    visit_slots(library, [&](size_t, const uintptr_t& slot) {
      const uintptr_t address = slot;
      if (address < first_address || address > last_address) return;
      const auto entry = std::ranges::lower_bound(replacements, address, {}, get_address);
      if (get_address(*entry) != address) return;
      writer.write_word(slot, reinterpret_cast<uintptr_t>(entry->function));
    });
    return false;
  });
}

}  // namespace banyan::pmi
