#include "daemon/node/reservation_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "core/base/version.hpp"
#include "core/job/reservation.hpp"
#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/environment.hpp"
#include "os/process/scheduler_signals.hpp"
#include "wire/reservation_generated.h"

namespace banyan {
namespace {

std::unique_ptr<wire::RootEntryT> make_contact(const NodeEntry& entry) {
  auto contact = std::make_unique<wire::RootEntryT>();
  contact->endpoint = std::make_unique<Endpoint>(entry.endpoint);
  contact->incarnation = entry.incarnation;
  return contact;
}

// This node, and live ones that are spread over the tree.
IndexSet select_contact_nodes(const Mesh& mesh) {
  constexpr size_t kMaxContactCount = 16;
  const std::vector<NodeIndex> live_nodes =
      (mesh.get_all_nodes() - mesh.get_view().dead_nodes).to_vector();
  IndexSet nodes = IndexSet::from_indexes({mesh.get_self()});
  for (size_t index = 0; index < kMaxContactCount; ++index) {
    const size_t offset = mesh.get_self() + index * live_nodes.size() / kMaxContactCount;
    nodes.insert(live_nodes[offset % live_nodes.size()]);
  }
  return nodes;
}

}  // namespace

ReservationFiles::ReservationFiles(const Mesh& mesh, JobTable& job_table, std::vector<uint8_t> key)
    : mesh_(mesh), key_(std::move(key)) {
  job_table.add_observer(*this);
}

void ReservationFiles::attach_rank(const Job& job, Rank /*rank*/, RankInheritance& inheritance) {
  if (!job.spec.reserves_slots) return;
  wire::ReservationT reservation;
  reservation.version = get_version();
  reservation.run_id = job.id;
  reservation.reserved_map = job.spec.reserved_map;
  reservation.member = std::make_unique<wire::JobSpecT>(job.spec);
  reservation.member->environment.clear();
  for (const std::string& entry : job.spec.programs.front()->environment) {
    reservation.member->explicit_variable_names.emplace_back(os::get_variable_name(entry));
  }
  reservation.member->programs.clear();
  reservation.signal_sender_pids = os::list_signalling_processes();
  reservation.key = key_;
  reservation.root = make_contact(mesh_.get_entry(kRootNode));
  for (const NodeIndex node : select_contact_nodes(mesh_).to_vector()) {
    const NodeEntry entry = mesh_.get_entry(node);
    auto& contact = *reservation.contacts.emplace_back(std::make_unique<wire::NodeContactT>());
    contact.node = node;
    contact.endpoint = std::make_unique<Endpoint>(entry.endpoint);
    contact.incarnation = entry.incarnation;
  }
  const std::string path = os::make_local_temporary_path("banyan-reservation-");
  os::FileDescriptor& file = files_.try_emplace(job.id, path).first->second.descriptor;
  file.reset(os::check_result(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600),
                              "cannot create the reservation file"));
  if (const int error_number = os::write_fully(
          file.get(), as_string_view(encode_frame(make_frame(reservation)).get_span()))) {
    throw std::system_error(error_number, std::generic_category(), "cannot write " + path);
  }
  inheritance.environment.push_back(fmt::format("{}={}", kReservationVariable, path));
}

}  // namespace banyan
