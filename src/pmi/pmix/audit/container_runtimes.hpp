// Recognizes an executable that can start a container, in which the module's file may be missing.
#pragma once

#include "pmi/pmix/audit/runtime.hpp"

namespace banyan::pmi::audit {

// Go programs make system calls without imports. Their note's name is "Go".
inline bool has_go_note(const char* notes, size_t size) {
  for (size_t offset = 0; offset + sizeof(Elf64_Nhdr) + sizeof("Go") <= size;) {
    const auto& note = *reinterpret_cast<const Elf64_Nhdr*>(notes + offset);
    if (is_equal(notes + offset + sizeof(note), "Go")) return true;
    offset += sizeof(note) + ((note.n_namesz + 3UL) & ~3UL) + ((note.n_descsz + 3UL) & ~3UL);
  }
  return false;
}

// A tool that edits executables may leave a segment that is not mapped.
inline bool is_mapped(const Elf64_Phdr& segment, const Elf64_Phdr* headers, size_t header_count) {
  for (const Elf64_Phdr* load = headers; load != headers + header_count; ++load) {
    if (load->p_type == PT_LOAD && (load->p_flags & PF_R) != 0 &&
        load->p_vaddr <= segment.p_vaddr &&
        segment.p_vaddr + segment.p_memsz <= load->p_vaddr + load->p_filesz) {
      return true;
    }
  }
  return false;
}

inline bool is_go_program() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* headers = reinterpret_cast<const Elf64_Phdr*>(get_auxiliary_value(AT_PHDR));
  const size_t header_count = get_auxiliary_value(AT_PHNUM);
  if (headers == nullptr || header_count == 0 || headers[0].p_type != PT_PHDR) return false;
  const char* base = reinterpret_cast<const char*>(headers) - headers[0].p_vaddr;
  for (const Elf64_Phdr* segment = headers; segment != headers + header_count; ++segment) {
    if (segment->p_type == PT_NOTE && is_mapped(*segment, headers, header_count) &&
        has_go_note(base + segment->p_vaddr, segment->p_memsz)) {
      return true;
    }
  }
  return false;
}

// Interpreters, which import dlopen, have the same functions only to offer them to their scripts.
inline bool imports_container_calls(const link_map& program) {
  const Elf64_Sym* symbols = nullptr;
  const char* names = nullptr;
  uint32_t symbol_count = 0;
  // NOLINTBEGIN(performance-no-int-to-ptr)
  for (const Elf64_Dyn* item = program.l_ld; item != nullptr && item->d_tag != DT_NULL; ++item) {
    // The loader relocates these addresses unless the section is read-only.
    const Elf64_Addr value = item->d_un.d_ptr;
    const Elf64_Addr address = value < program.l_addr ? program.l_addr + value : value;
    if (item->d_tag == DT_SYMTAB) symbols = reinterpret_cast<const Elf64_Sym*>(address);
    if (item->d_tag == DT_STRTAB) names = reinterpret_cast<const char*>(address);
    // The second word of either hash table bounds the indexes of the imports.
    if (item->d_tag == DT_GNU_HASH || item->d_tag == DT_HASH) {
      symbol_count = reinterpret_cast<const uint32_t*>(address)[1];
    }
  }
  // NOLINTEND(performance-no-int-to-ptr)
  bool has_call = false;
  for (uint32_t index = 1; symbols != nullptr && names != nullptr && index < symbol_count;
       ++index) {
    const char* name = names + symbols[index].st_name;
    if (is_equal(name, "dlopen")) return false;
    has_call = has_call || is_equal(name, "chroot") || is_equal(name, "mount") ||
               is_equal(name, "pivot_root") || is_equal(name, "setns");
  }
  return has_call;
}

}  // namespace banyan::pmi::audit
