#include "pmi/pmix/client/import_redirection.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <span>

namespace banyan::pmi {
namespace {

// NOLINTBEGIN(performance-no-int-to-ptr): ELF has addresses as integers
class LoadedLibrary {
 public:
  explicit LoadedLibrary(const dl_phdr_info& library)
      : base_(library.dlpi_addr), segments_(library.dlpi_phdr, library.dlpi_phnum) {}

  // Returns the global offset table's slot of a function that the library calls through its PLT, or
  // nullptr.
  void** find_slot(std::string_view symbol_name) const {
    const auto* symbols = get_table<Elf64_Sym>(DT_SYMTAB);
    const auto* names = get_table<char>(DT_STRTAB);
    const std::span calls(get_table<Elf64_Rela>(DT_JMPREL),
                          get_dynamic_value(DT_PLTRELSZ) / sizeof(Elf64_Rela));
    // With -fno-plt the slots are among the relocations of data, after the relative ones.
    const std::span data(get_table<Elf64_Rela>(DT_RELA),
                         get_dynamic_value(DT_RELASZ) / sizeof(Elf64_Rela));
    for (const auto relocations : {calls, data.subspan(get_dynamic_value(DT_RELACOUNT))}) {
      for (const Elf64_Rela& relocation : relocations) {
        const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
        if (symbol.st_shndx == SHN_UNDEF && names + symbol.st_name == symbol_name) {
          return reinterpret_cast<void**>(base_ + relocation.r_offset);
        }
      }
    }
    return nullptr;
  }

  // The loader has made the whole pages of the RELRO segment read-only.
  void write_slot(void** slot, void* value) const {
    const uintptr_t page_size = ::getpagesize();
    const uintptr_t page = reinterpret_cast<uintptr_t>(slot) / page_size * page_size;
    const auto relro = std::ranges::find(segments_, PT_GNU_RELRO, &Elf64_Phdr::p_type);
    const bool is_protected = relro != segments_.end() &&
                              page + page_size > base_ + relro->p_vaddr &&
                              page + page_size <= base_ + relro->p_vaddr + relro->p_memsz;
    auto* page_address = reinterpret_cast<void*>(page);
    if (is_protected && ::mprotect(page_address, page_size, PROT_READ | PROT_WRITE) != 0) return;
    std::atomic_ref(*slot).store(value);
    if (is_protected) ::mprotect(page_address, page_size, PROT_READ);
  }

 private:
  // Returns 0 if the dynamic section lacks `tag`.
  uintptr_t get_dynamic_value(Elf64_Sxword tag) const {
    const auto segment = std::ranges::find(segments_, PT_DYNAMIC, &Elf64_Phdr::p_type);
    for (const auto* item = reinterpret_cast<const Elf64_Dyn*>(base_ + segment->p_vaddr);
         item->d_tag != DT_NULL; ++item) {
      if (item->d_tag == tag) return item->d_un.d_val;
    }
    return 0;
  }

  // The loader relocates these addresses unless the dynamic section is read-only.
  template <typename Element>
  const Element* get_table(Elf64_Sxword tag) const {
    const uintptr_t address = get_dynamic_value(tag);
    return reinterpret_cast<const Element*>(address < base_ ? base_ + address : address);
  }

  uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
};
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace

std::optional<dl_phdr_info> find_loaded_library(std::string_view prefix) {
  struct Search {
    std::string_view prefix;
    std::optional<dl_phdr_info> result;
  } search{prefix, {}};
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* argument) {
        auto& [prefix, result] = *static_cast<Search*>(argument);
        const std::string_view path = library->dlpi_name;
        if (path.substr(path.rfind('/') + 1).starts_with(prefix)) result = *library;
        return static_cast<int>(result.has_value());
      },
      &search);
  return search.result;
}

void redirect_import(const dl_phdr_info& library, std::string_view symbol_name, void* replacement) {
  const LoadedLibrary tables(library);
  if (void** slot = tables.find_slot(symbol_name)) tables.write_slot(slot, replacement);
}

}  // namespace banyan::pmi
