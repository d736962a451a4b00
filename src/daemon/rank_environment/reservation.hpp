// Keeps the ranks of all daemons on a machine on disjoint CPUs and GPUs. A reservation is a bound
// abstract Unix socket: it needs no shared file, and the kernel releases it with its owner.
// The functions are thread-safe, and throw std::system_error.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>

#include "core/job/rank_host.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan {

enum class Holder : uint8_t { kNone, kThisDaemon, kOtherProcess };

class Reservation {
 public:
  // Returns nullopt if `name` has a holder.
  static std::optional<Reservation> acquire(const std::string& name);
  static Holder find_holder(const std::string& name);

  Reservation(Reservation&&) = default;
  Reservation& operator=(Reservation&&) = delete;
  ~Reservation();

 private:
  Reservation(std::string name, os::FileDescriptor socket)
      : name_(std::move(name)), socket_(std::move(socket)) {}

  std::string name_;
  os::FileDescriptor socket_;
};

// The node cannot give all of a job's ranks their CPUs or GPUs.
struct ShortageError : std::runtime_error {
  ShortageError(RankShortage shortage, const std::string& reason)
      : std::runtime_error(reason), shortage(shortage) {}

  RankShortage shortage;
};

}  // namespace banyan
