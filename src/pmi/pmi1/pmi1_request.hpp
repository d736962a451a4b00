#pragma once

#include <array>
#include <optional>
#include <string_view>

namespace banyan::pmi {

// One line of the PMI-1 wire protocol: NAME=VALUE fields in any order, separated by blanks. A
// backslash keeps the next character in the field. A `value` that follows `kvsname` and `key`, and
// a `message`, extend to the end of the line. So does a `service` that follows `cmd`, or in a
// publication to the last `port`, because MPICH escapes nothing.
class Pmi1Request {
 public:
  // `line` has no newline, and must outlive the request.
  explicit Pmi1Request(std::string_view line);

  // Returns the first field of that name, with its backslashes.
  std::optional<std::string_view> find_field(std::string_view name) const;

 private:
  struct Field {
    std::string_view name;
    std::string_view value;
  };

  std::array<Field, 16> fields_;  // further fields are ignored
  size_t field_count_ = 0;
};

}  // namespace banyan::pmi
