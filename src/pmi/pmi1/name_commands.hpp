// PMI-1's publish_name, lookup_name and unpublish_name, as requests to the tree's table of names. A
// port is stored as a PMIx string, so the programs of both protocols find each other's.
#pragma once

#include <string>

#include "pmi/pmi1/pmi1_request.hpp"
#include "wire/names_generated.h"

namespace banyan::pmi {

// Returns nullopt for any other command.
std::optional<wire::NameOperation> parse_name_operation(std::string_view command);
// Returns nullopt if `request` lacks a field.
std::optional<wire::NameRequestT> make_name_request(wire::NameOperation operation,
                                                    const Pmi1Request& request);
// The line that answers the command. Without `response` the request was invalid.
std::string format_name_response(wire::NameOperation operation,
                                 const wire::NameResponseT* response);

}  // namespace banyan::pmi
