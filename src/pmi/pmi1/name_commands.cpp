#include "pmi/pmi1/name_commands.hpp"

#include <fmt/format.h>

#include "pmi/name_types.hpp"
#include "rank_abi/pmi1_records.hpp"

namespace banyan::pmi {
namespace {

// By wire::NameOperation.
constexpr std::array<std::string_view, 3> kVerbs{"publish", "lookup", "unpublish"};

std::string_view describe_failure(wire::NameStatus status) {
  if (status == wire::NameStatus::NotFound) return "service_not_found";
  return status == wire::NameStatus::Duplicate ? "service_is_already_published"
                                               : "the_table_of_names_is_full";
}

}  // namespace

std::optional<wire::NameOperation> parse_name_operation(std::string_view command) {
  for (size_t index = 0; index < kVerbs.size(); ++index) {
    if (command == fmt::format("{}_name", kVerbs[index])) return wire::NameOperation(index);
  }
  return std::nullopt;
}

std::optional<wire::NameRequestT> make_name_request(wire::NameOperation operation,
                                                    const Pmi1Request& request) {
  const auto service = request.find_field("service");
  const auto port = request.find_field("port");
  if (!service || (operation == wire::NameOperation::Publish && !port)) return std::nullopt;
  wire::NameRequestT result;
  result.operation = operation;
  if (operation == wire::NameOperation::Publish) {
    result.names.push_back(std::make_unique<wire::PublishedNameT>(
        wire::PublishedNameT{.key = std::string(*service),
                             .type = kPmixStringType,
                             .value = std::string(port.value_or("")) + '\0'}));
  } else {
    result.keys.emplace_back(*service);
  }
  return result;
}

std::string format_name_response(wire::NameOperation operation,
                                 const wire::NameResponseT* response) {
  const std::string_view verb = kVerbs.at(static_cast<size_t>(operation));
  const auto format_error = [verb](std::string_view message) {
    return fmt::format("cmd={}_result rc=-1 msg={}\n", verb, message);
  };
  if (response == nullptr) return format_error("service_or_port_is_missing");
  if (response->status != wire::NameStatus::Ok) {
    return format_error(describe_failure(response->status));
  }
  if (response->names.empty()) return fmt::format("cmd={}_result rc=0\n", verb);
  const wire::PublishedNameT& name = *response->names.front();
  const std::string_view port = std::string_view(name.value).substr(0, name.value.find('\0'));
  if (name.type != kPmixStringType || port.size() >= pmi1::kValueCapacity ||
      port.find('\n') != std::string_view::npos) {
    return format_error("value_is_not_a_port");
  }
  return fmt::format("cmd=lookup_result rc=0 port={}\n", port);
}

}  // namespace banyan::pmi
