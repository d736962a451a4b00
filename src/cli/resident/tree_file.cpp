#include "cli/resident/tree_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <asio/ip/host_name.hpp>
#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/resident/event_log.hpp"
#include "cli/stdio/output_files.hpp"
#include "cli/stdio/termination_signals.hpp"
#include "cli/text/usage_error.hpp"
#include "net/address.hpp"
#include "os/io/io.hpp"
#include "queue_store/store_file.hpp"
#include "spawn/key_file.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr size_t kMaxFileSizeBytes = size_t{16} << 20;
constexpr int kMaxNestingDepth = 16;
// It cannot be part of a string, whose quotes are escaped.
constexpr std::string_view kNodesKey = R"(,"nodes":)";

// nodes_text is the file from kNodesKey on.
std::string format_checksum_field(std::string_view nodes_text) {
  return fmt::format(R"(,"nodes_checksum":"{:016x}")",
                     XXH3_64bits(nodes_text.data(), nodes_text.size()));
}

template <typename Integer>
Integer parse_hexadecimal(std::string_view text) {
  constexpr int kBase = 16;
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, kBase);
  if (text.size() != 2 * sizeof value || error != std::errc{} || end != text.end()) {
    throw UsageError("a key or incarnation is not hexadecimal, or has the wrong length");
  }
  return value;
}

std::vector<uint8_t> parse_key(std::string_view text) {
  if (text.size() < 2 * spawn::kMinKeyFileSize) throw UsageError("the key is too short");
  std::vector<uint8_t> key;
  for (size_t offset = 0; offset < text.size(); offset += 2) {
    key.push_back(parse_hexadecimal<uint8_t>(text.substr(offset, 2)));
  }
  return key;
}

Json format_entry(const NodeEntry& entry) {
  Json addresses = Json::array();
  for (const net::Address& address : net::get_addresses(entry.endpoint)) {
    addresses.push_back(address.to_string());
  }
  return {{"addresses", addresses},
          {"port", entry.endpoint.port},
          {"incarnation", fmt::format("{:016x}", entry.incarnation)}};
}

NodeEntry parse_entry(const Json& entry) {
  std::vector<net::Address> addresses;
  for (const auto& text : entry.at("addresses").get<std::vector<std::string>>()) {
    std::error_code error;
    addresses.push_back(asio::ip::make_address(text, error));
    if (error) throw UsageError("{:?} is not an IP address", text);
  }
  const Json& port = entry.at("port");
  if (!port.is_number_unsigned() || port.get<uint64_t>() > UINT16_MAX) {
    throw UsageError("a port is not an integer from 0 to {}", UINT16_MAX);
  }
  return {net::make_endpoint(addresses, port.get<uint16_t>()),
          parse_hexadecimal<uint64_t>(entry.at("incarnation").get<std::string>())};
}

// Moves the objects of the array "nodes" to `nodes`. With a callback, the parser searches an array
// after each of its objects, which would take quadratic time.
Json parse_document(std::string_view content, std::vector<Json>& nodes) {
  using Event = Json::parse_event_t;
  bool is_in_nodes = false;
  return Json::parse(content, [&](int depth, Event event, Json& value) {
    if (depth > kMaxNestingDepth) throw UsageError("not a tree file: nested too deeply");
    if (depth == 1 && event == Event::key) is_in_nodes = value == "nodes";
    if (!is_in_nodes || depth != 2 || event != Event::object_end) return true;
    nodes.push_back(std::move(value));
    return false;
  });
}

TreeFile add_path_to_errors(const std::string& path, const std::function<TreeFile()>& read_tree) {
  try {
    return read_tree();
  } catch (const std::runtime_error& error) {
    throw UsageError("tree file {}: {}", path, error.what());
  }
}

[[noreturn]] void throw_write_error(const std::string& path) {
  throw UsageError("cannot create the tree file {}: {}", path,
                   std::generic_category().message(errno));
}

// A file with mode 0600 in the directory of `final_path`, whose name is removed on destruction.
struct TemporaryFile {
  explicit TemporaryFile(const std::string& final_path)
      : path(final_path + ".XXXXXX"), descriptor(::mkostemp(path.data(), O_CLOEXEC)) {
    if (!descriptor) throw_write_error(final_path);
  }
  ~TemporaryFile() { ::unlink(path.c_str()); }

  TerminationDeferral deferral;  // a signal ends the process only after the removal
  std::string path;
  os::FileDescriptor descriptor;
};

void write_tree_file(const TemporaryFile& file, const std::string& final_path,
                     const TreeFile& tree) {
  if (::dprintf(file.descriptor.get(), "%s", format_tree_file(tree).c_str()) < 0 ||
      ::fsync(file.descriptor.get()) != 0) {
    throw_write_error(final_path);
  }
}

// As mktemp creates it.
bool is_empty_file(const std::string& path) {
  std::error_code error;
  return std::filesystem::file_size(path, error) == 0;
}

}  // namespace

LoopbackScope get_loopback_scope() {
  const std::string boot_id = os::read_proc_file("/proc/sys/kernel/random/boot_id");
  return {.host = asio::ip::host_name(),
          .boot_id = boot_id.substr(0, boot_id.find('\n')),
          .network_namespace = std::filesystem::read_symlink("/proc/self/ns/net")};
}

bool is_current_loopback_scope(const LoopbackScope& scope) {
  const LoopbackScope current = get_loopback_scope();
  return scope.boot_id == current.boot_id ? scope.network_namespace == current.network_namespace
                                          : scope.host == current.host;
}

std::string format_tree_file(const TreeFile& tree) {
  Json nodes = Json::array();
  for (const NodeEntry& node : tree.nodes) nodes.push_back(format_entry(node));
  Json file{{"format_version", kFormatVersion},
            {"key", fmt::format("{:02x}", fmt::join(tree.key, ""))},
            {"root", format_entry(tree.root)}};
  if (const auto& scope = tree.loopback_scope) {
    file["loopback_scope"] = {{"host", scope->host},
                              {"boot_id", scope->boot_id},
                              {"network_namespace", scope->network_namespace}};
  }
  if (!tree.original_path.empty()) file["original_path"] = tree.original_path;
  std::string text = file.dump(-1, ' ', false, Json::error_handler_t::replace);
  text.pop_back();
  const std::string nodes_text = fmt::format("{}{}}}\n", kNodesKey, nodes.dump());
  return text + format_checksum_field(nodes_text) + nodes_text;
}

TreeFile parse_tree_file(std::string_view content) {
  try {
    std::vector<Json> nodes;
    const Json file = parse_document(content, nodes);
    if (file.at("format_version") != kFormatVersion) {
      throw UsageError("format_version is {}, but this release reads only {}",
                       file.at("format_version").dump(), kFormatVersion);
    }
    TreeFile tree{.key = parse_key(file.at("key").get<std::string>()),
                  .root = parse_entry(file.at("root"))};
    nodes.insert(nodes.end(), file.at("nodes").begin(), file.at("nodes").end());  // no objects
    for (const Json& node : nodes) tree.nodes.push_back(parse_entry(node));
    if (const auto scope = file.find("loopback_scope"); scope != file.end()) {
      tree.loopback_scope = {scope->at("host"), scope->at("boot_id"),
                             scope->at("network_namespace")};
    }
    tree.original_path = file.value("original_path", "");
    return tree;
  } catch (const Json::parse_error& error) {
    // error.what() may quote the key.
    throw UsageError("not a tree file: invalid JSON at byte {}", error.byte);
  } catch (const Json::exception& error) {
    throw UsageError("not a tree file: {}", error.what());
  }
}

TreeFile read_tree_file(const std::string& path) {
  TreeFile tree = read_tree_file_without_nodes(path);
  parse_nodes(tree, path);
  return tree;
}

TreeFile read_tree_file_without_nodes(const std::string& path) {
  return add_path_to_errors(path, [&] {
    std::string content = os::read_private_file(path, kMaxFileSizeBytes);
    const std::string_view prefix = std::string_view(content).substr(0, content.find(kNodesKey));
    if (!prefix.ends_with(format_checksum_field(std::string_view(content).substr(prefix.size())))) {
      return parse_tree_file(content);
    }
    TreeFile tree = parse_tree_file(fmt::format("{}{}[]}}", prefix, kNodesKey));
    tree.unparsed_content = std::move(content);
    return tree;
  });
}

const std::vector<NodeEntry>& parse_nodes(TreeFile& tree, const std::string& path) {
  if (!tree.unparsed_content.empty()) {
    tree.nodes =
        add_path_to_errors(path, [&] { return parse_tree_file(tree.unparsed_content); }).nodes;
    tree.unparsed_content.clear();
  }
  return tree.nodes;
}

bool holds_tree(const std::string& path, uint64_t first_root_incarnation) {
  try {
    return read_tree_file_without_nodes(path).root.incarnation == first_root_incarnation;
  } catch (const UsageError&) {
    return false;
  }
}

std::string resolve_tree_path(const std::string& path) {
  constexpr int kMaxLinkCount = 40;
  std::filesystem::path target = path;
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    struct stat status {};
    if (::lstat(target.c_str(), &status) != 0 || !S_ISLNK(status.st_mode) ||
        (status.st_uid != ::geteuid() && status.st_uid != 0)) {
      break;
    }
    target = target.parent_path() / std::filesystem::read_symlink(target);
  }
  return target;
}

void check_tree_file_path(const std::string& path, bool is_replaced) {
  if (std::error_code error; std::filesystem::is_symlink(path, error)) {
    throw UsageError("{} is another user's symbolic link, or part of a loop", path);
  }
  if (!is_replaced && ::access(path.c_str(), F_OK) == 0 && !is_empty_file(path)) {
    throw UsageError(
        "{0} exists; `banyan stop --tree {0}` ends its tree and removes it, and `start --resume` "
        "continues the queue of one that has ended",
        path);
  }
  const TemporaryFile probe(path);
}

void check_separate_from_tree(std::string_view option_name, const std::string& pattern,
                              const std::string& tree_path) {
  if (pattern.empty()) return;
  if (matches_output_pattern(pattern, tree_path)) {
    throw UsageError("{} would overwrite the tree file {}", option_name, tree_path);
  }
  const std::string log_path = get_event_log_path(tree_path);
  for (const std::string& path : {log_path, log_path + ".1"}) {
    if (!matches_output_pattern(pattern, path)) continue;
    throw UsageError("{} would overwrite the tree's event log {}", option_name, path);
  }
}

void replace_tree_file(const std::string& path, const TreeFile& tree) {
  const TemporaryFile file(path);
  write_tree_file(file, path, tree);
  if (::rename(file.path.c_str(), path.c_str()) != 0) throw_write_error(path);
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void create_tree_file(const std::string& path, const TreeFile& tree,
                      const std::function<void()>& on_created) {
  const TemporaryFile file(path);
  write_tree_file(file, path, tree);
  if (TerminationDeferral::has_signal()) return;  // the destruction of `file` raises it
  if (is_empty_file(path)) ::unlink(path.c_str());
  // Unlike rename, link fails if another `banyan start` has created the file meanwhile.
  if (::link(file.path.c_str(), path.c_str()) != 0) throw_write_error(path);
  if (on_created) on_created();
}

}  // namespace banyan::cli
