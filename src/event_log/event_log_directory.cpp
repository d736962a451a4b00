#include "event_log/event_log_directory.hpp"

#include <fcntl.h>

#include <filesystem>

#include "os/io/log_file.hpp"

namespace banyan {

std::string get_tree_file_path(const std::string& log_path) {
  return log_path.substr(0, log_path.rfind('.'));
}

std::string EventLogDirectory::resolve_log_path() {
  const size_t name_offset = log_path_.rfind('/') + 1;
  const std::string parent_path = log_path_.substr(0, name_offset);
  if (const SharedDescriptor descriptor = get_descriptor()) {
    const std::string open_path = "/proc/self/fd/" + std::to_string(descriptor->get()) + '/';
    std::error_code error;
    if (std::filesystem::equivalent(open_path, parent_path, error)) return log_path_;
    std::string renamed_log_path = open_path + log_path_.substr(name_offset);
    if (!std::filesystem::is_directory(parent_path, error) || !is_replaced(renamed_log_path)) {
      return renamed_log_path;
    }
  }
  os::FileDescriptor parent(::open(parent_path.c_str(), O_PATH | O_CLOEXEC));
  if (parent) set_descriptor(std::move(parent));
  return log_path_;
}

// Whether the tree file, or a cold launch's log, has left the renamed directory or has been copied
// to the new one.
bool EventLogDirectory::is_replaced(const std::string& renamed_log_path) const {
  const auto get_file_path = [this](const std::string& log_path) {
    return is_resident_ ? get_tree_file_path(log_path) : log_path;
  };
  const std::string original_path = get_file_path(renamed_log_path);
  if (std::error_code error; !std::filesystem::exists(original_path, error)) return true;
  const std::string content = os::read_single_log_file(get_file_path(log_path_));
  return !content.empty() && content == os::read_single_log_file(original_path);
}

EventLogDirectory::SharedDescriptor EventLogDirectory::get_descriptor() const {
  const std::lock_guard lock(mutex_);
  return descriptor_;
}

void EventLogDirectory::set_descriptor(os::FileDescriptor descriptor) {
  SharedDescriptor shared_descriptor = std::make_shared<os::FileDescriptor>(std::move(descriptor));
  const std::lock_guard lock(mutex_);
  descriptor_.swap(shared_descriptor);
}

}  // namespace banyan
