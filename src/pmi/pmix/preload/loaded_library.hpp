// Reads and changes the dynamic tables of a library that the loader has mapped. The hook and the
// client share this code, so it calls no library.
#pragma once

#include <link.h>
#include <sys/mman.h>

#include "pmi/pmix/preload/runtime.hpp"

namespace banyan::pmi::preload {

// A library keeps a function's old behaviour as a hidden version, for programs that were linked
// with it.
enum class SymbolVersion : uint8_t { kDefault, kHidden };

// NOLINTBEGIN(performance-no-int-to-ptr): ELF has addresses as integers
class LoadedLibrary {
 public:
  explicit LoadedLibrary(const link_map& library) : base_(library.l_addr), items_(library.l_ld) {}
  explicit LoadedLibrary(const dl_phdr_info& library) : base_(library.dlpi_addr) {
    for (int index = 0; index < library.dlpi_phnum; ++index) {
      const Elf64_Phdr& segment = library.dlpi_phdr[index];
      if (segment.p_type != PT_DYNAMIC) continue;
      items_ = reinterpret_cast<const Elf64_Dyn*>(base_ + segment.p_vaddr);
    }
  }

  // Returns 0 if the dynamic section lacks `tag`.
  uintptr_t get_dynamic_value(Elf64_Sxword tag) const {
    for (const Elf64_Dyn* item = items_; item != nullptr && item->d_tag != DT_NULL; ++item) {
      if (item->d_tag == tag) return item->d_un.d_val;
    }
    return 0;
  }

  // Returns nullptr if the dynamic section lacks `tag`. The loader relocates some of these
  // addresses, and none in a read-only section.
  template <typename Element>
  const Element* get_table(Elf64_Sxword tag) const {
    const uintptr_t address = get_dynamic_value(tag);
    if (address == 0) return nullptr;
    return reinterpret_cast<const Element*>(address < base_ ? base_ + address : address);
  }

  const char* get_soname() const {
    const uintptr_t offset = get_dynamic_value(DT_SONAME);
    return offset == 0 ? "" : get_table<char>(DT_STRTAB) + offset;
  }

  // Returns a function that the library defines, or nullptr.
  const Elf64_Sym* find_symbol(const char* name,
                               SymbolVersion version = SymbolVersion::kDefault) const {
    const auto* table = get_table<uint32_t>(DT_GNU_HASH);
    if (table == nullptr) {
      table = get_table<uint32_t>(DT_HASH);
      for (uint32_t index = 1; table != nullptr && index < table[1]; ++index) {
        if (const Elf64_Sym* symbol = match_symbol(index, name, version)) return symbol;
      }
      return nullptr;
    }
    // The header has the bucket count, the first hashed index and the filter's count of 64-bit
    // words.
    const uint32_t* buckets = table + 4 + (2 * table[2]);
    const uint32_t* hashes = buckets + table[0] - table[1];
    uint32_t hash = 5381;
    for (const char* text = name; *text != 0; ++text) hash = (33 * hash) + *text;
    for (uint32_t index = table[0] == 0 ? 0 : buckets[hash % table[0]]; index != 0; ++index) {
      if ((hashes[index] | 1) == (hash | 1)) {
        if (const Elf64_Sym* symbol = match_symbol(index, name, version)) return symbol;
      }
      if ((hashes[index] & 1) != 0) break;  // the end of the bucket
    }
    return nullptr;
  }

  // A library without a hidden version of `name` serves all callers with its default one.
  void* find_function(const char* name, SymbolVersion version = SymbolVersion::kDefault) const {
    const Elf64_Sym* symbol = find_symbol(name, version);
    if (symbol == nullptr && version == SymbolVersion::kHidden) symbol = find_symbol(name);
    return symbol == nullptr ? nullptr : reinterpret_cast<void*>(base_ + symbol->st_value);
  }

 private:
  const Elf64_Sym* match_symbol(uint32_t index, const char* name, SymbolVersion version) const {
    constexpr Elf64_Half kHiddenVersionFlag = 0x8000;
    const Elf64_Sym& symbol = get_table<Elf64_Sym>(DT_SYMTAB)[index];
    if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) != STT_FUNC ||
        !is_equal(get_table<char>(DT_STRTAB) + symbol.st_name, name)) {
      return nullptr;
    }
    const auto* versions = get_table<Elf64_Half>(DT_VERSYM);
    const bool is_hidden = versions != nullptr && (versions[index] & kHiddenVersionFlag) != 0;
    return is_hidden == (version == SymbolVersion::kHidden) ? &symbol : nullptr;
  }

  uintptr_t base_;
  const Elf64_Dyn* items_ = nullptr;
};

// Writes to a library's read-only pages too, and restores their protection.
class LibraryWriter {
 public:
  LibraryWriter(const dl_phdr_info& library, uintptr_t page_size)
      : library_(library), page_mask_(~(page_size - 1)) {}
  LibraryWriter(const LibraryWriter&) = delete;
  LibraryWriter& operator=(const LibraryWriter&) = delete;
  ~LibraryWriter() { restore_protection(); }

  // Returns false if the kernel refuses to make `word` writable.
  bool write_word(const uintptr_t& word, uintptr_t value) {
    const auto address = reinterpret_cast<uintptr_t>(&word);
    if ((address < start_ || address >= end_) && !make_writable(address)) return false;
    __atomic_store_n(const_cast<uintptr_t*>(&word), value, __ATOMIC_RELEASE);
    return true;
  }

  // The loader and dlsym return `function` for the library's `symbol` from now on.
  bool redirect_symbol(const Elf64_Sym& symbol, const void* function) {
    return write_word(symbol.st_value, reinterpret_cast<uintptr_t>(function) - library_.dlpi_addr);
  }

 private:
  bool make_writable(uintptr_t address) {
    restore_protection();
    for (int index = 0; index < library_.dlpi_phnum; ++index) {
      const Elf64_Phdr& segment = library_.dlpi_phdr[index];
      // The loader has made the whole pages of the RELRO segment read-only.
      const bool is_relro = segment.p_type == PT_GNU_RELRO;
      if (!is_relro && (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0)) continue;
      const uintptr_t start = (library_.dlpi_addr + segment.p_vaddr) & page_mask_;
      const uintptr_t end =
          (library_.dlpi_addr + segment.p_vaddr + segment.p_memsz + (is_relro ? 0 : ~page_mask_)) &
          page_mask_;
      if (address < start || address >= end) continue;
      protection_ = PROT_READ | ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
      if (call_system(SYS_mprotect, start, end - start, protection_ | PROT_WRITE) != 0) {
        return false;
      }
      start_ = start;
      end_ = end;
    }
    return true;
  }

  void restore_protection() {
    if (start_ != end_) call_system(SYS_mprotect, start_, end_ - start_, protection_);
    start_ = end_ = 0;
  }

  const dl_phdr_info& library_;
  uintptr_t page_mask_;
  uintptr_t start_ = 0;  // of the pages that are temporarily writable
  uintptr_t end_ = 0;
  long protection_ = PROT_NONE;
};
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace banyan::pmi::preload
