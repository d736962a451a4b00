// A key is its file's content without the trailing line endings.
#include <sys/stat.h>
#include "fuzz/fuzz_input.hpp"
#include "spawn/key_file.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  const std::string content = input.ConsumeRemainingBytesAsString();
  const os::FileDescriptor file = create_memory_file(content);
  fchmod(file.get(), S_IRUSR);
  std::vector<uint8_t> key;
  try {
    key = spawn::read_key_file("/proc/self/fd/" + std::to_string(file.get()));
  } catch (const std::runtime_error&) {
    return;
  }
  check_invariant(key.size() >= spawn::kMinKeyFileSize, "the key is shorter than kMinKeyFileSize");
  check_invariant(content.starts_with(as_string_view(key)) &&
                      content.find_first_not_of("\r\n", key.size()) == std::string::npos,
                  "the key differs from the file");
}

}  // namespace banyan::test
