#include "pmi/pmi1/pmi1_server.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <asio/posix/stream_descriptor.hpp>

#include "core/job/job_family.hpp"
#include "os/io/io.hpp"
#include "os/io/socket_sender.hpp"
#include "os/process/environment.hpp"
#include "pmi/job_layout.hpp"
#include "pmi/mpich_files.hpp"
#include "pmi/pmi1/client_libraries.hpp"
#include "pmi/pmi1/pmi1_key_space.hpp"
#include "pmi/pmi1/pmi1_session.hpp"
#include "pmi/pmi1/rank_socket.hpp"
#include "pmi/spawn_info.hpp"
#include "pmi/topology_files.hpp"

namespace banyan::pmi {
namespace {

using RequestKind = ReaderScheduler::RequestKind;

// A response must fit the socket's buffer, whose default size is 208 KiB.
constexpr size_t kMaxLongMappingSize = size_t{128} << 10;
// MPICH 4.1 and later read this file instead of the configuration space of every PCI device.
constexpr std::string_view kTopologyFileKey = "PMI_hwloc_xmlfile";
// Lets the ranks load their libraries, and spares short jobs the check.
constexpr std::chrono::milliseconds kPrefetchDelay{50};

bool has_variable(const wire::JobSpecT& spec, std::string_view name) {
  return os::find_variable(spec.environment, name) ||
         std::ranges::any_of(spec.programs, [&](const auto& program) {
           return os::find_variable(program->environment, name).has_value();
         });
}

std::optional<std::string_view> find_initial_value(const wire::JobSpecT& spec,
                                                   std::string_view key) {
  if (!spec.child) return std::nullopt;
  for (const auto& pair : spec.child->initial_values) {
    if (pair->key == key) return pair->value;
  }
  return std::nullopt;
}

}  // namespace

class Pmi1Server::Connection final : public std::enable_shared_from_this<Connection>,
                                     private Pmi1Session::Host {
 public:
  Connection(Pmi1Server& server, Rank rank, os::FileDescriptor socket)
      : server_(server),
        context_(server.context_),
        rank_(rank),
        socket_(context_.get_io_context(), socket.release()),
        session_(*this, context_.get_job_name(), get_universe_size(context_.get_job())) {}

  void wait_for_requests() {
    if (is_at_end_) return;
    socket_.async_wait(asio::posix::descriptor_base::wait_read,
                       [weak_self = weak_from_this()](const std::error_code& /*error*/) {
                         const auto self = weak_self.lock();
                         if (self) self->server_.reader_scheduler_.handle_request(self->rank_);
                       });
  }

  // One read holds a request and an abort, which is all that a rank may have outstanding.
  RequestKind read_requests() {
    std::array<char, 2 * (kMaxPmi1LineSize + 1)> buffer;
    const pid_t previous_pid = sender_pid_;
    const ssize_t size =
        os::receive_with_sender(socket_.native_handle(), buffer.data(), buffer.size(), sender_pid_);
    if (size < 0 && errno == EAGAIN) return RequestKind::kNone;
    if (size <= 0) {
      is_at_end_ = true;
      return RequestKind::kOther;
    }
    if (is_initialized_ && sender_pid_ != previous_pid) {
      context_.set_program_pid(rank_, sender_pid_);
    }
    request_kind_ = RequestKind::kOther;
    session_.handle_input(std::string_view(buffer.data(), size));
    return request_kind_;
  }

 private:
  void send_response(std::string_view line) override {
    const ssize_t size =
        ::send(socket_.native_handle(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 ? errno == EAGAIN : size < std::ssize(line)) {
      report_protocol_error("responses are not read");
    }
  }

  void initialize_rank() override {
    is_initialized_ = true;
    context_.set_program_pid(rank_, sender_pid_);
    context_.initialize_rank(rank_, Protocol::kPmi1);
    context_.require_local_ranks(rank_);
    server_.start_service();
  }

  void finalize_rank() override {
    is_initialized_ = false;
    context_.finalize_rank(rank_, Protocol::kPmi1);
  }

  uint32_t get_application_number() const override {
    return get_program_index(context_.get_job().spec.programs, rank_);
  }

  size_t select_value_capacity(bool has_long_lines) override {
    reads_long_mapping_ =
        server_.long_process_mapping_ && (has_long_lines || has_mpich_4_2_or_later(sender_pid_));
    return reads_long_mapping_ ? server_.long_value_capacity_ : pmi1::kValueCapacity;
  }

  void put_value(std::string_view key, std::string_view value) override {
    if (const auto path = find_published_file(value)) context_.add_temporary_path(*path);
    server_.key_space_->put_value(rank_, key, value);
  }

  bool defer_get(std::string_view key) override {
    request_kind_ = RequestKind::kDeferredGet;
    if (key == pmi1::kStoreAccessKey) return false;
    if (key == kTopologyFileKey) return server_.defer_topology_get(make_get_completion(key));
    const IndexSet stale_owners = server_.key_space_->find_stale_owners(key);
    if (stale_owners.empty()) return false;
    context_.fetch_ranks(
        rank_, stale_owners, stale_owners,
        [weak_self = weak_from_this(), key = std::string(key)](const RecordCopies& copies) {
          const auto self = weak_self.lock();
          if (!self) return;
          self->fetched_copies_ = copies;
          self->session_.complete_get(key);
          self->fetched_copies_ = {};
        });
    return true;
  }

  std::function<void()> make_get_completion(std::string_view key) {
    return [weak_self = weak_from_this(), key = std::string(key)] {
      if (const auto self = weak_self.lock()) self->session_.complete_get(key);
    };
  }

  std::optional<std::string_view> find_value(std::string_view key) override {
    request_kind_ = RequestKind::kAnsweredGet;
    if (key == "PMI_process_mapping") {
      return reads_long_mapping_ ? server_.long_process_mapping_ : server_.process_mapping_;
    }
    if (key == kTopologyFileKey && !server_.topology_path_->empty()) return server_.topology_path_;
    if (key == kParentPortKey) context_.record_parent_port_read();
    if (key == pmi1::kLocalRanksKey) return server_.local_rank_list_;
    if (key == pmi1::kStoreAccessKey && !server_.key_space_->has_misleading_keys()) {
      return server_.store_inode_;
    }
    if (const auto value = server_.key_space_->find_value(key, fetched_copies_)) return value;
    return find_initial_value(context_.get_job().spec, key);
  }

  void start_barrier() override {
    server_.key_space_->enter_barrier(rank_, [weak_self = weak_from_this()](bool has_succeeded) {
      if (const auto self = weak_self.lock()) self->session_.complete_barrier(has_succeeded);
    });
  }

  void start_name_request(wire::NameRequestT request) override {
    const wire::NameOperation operation = request.operation;
    context_.access_names(
        rank_, std::move(request),
        [weak_self = weak_from_this(), operation](const wire::NameResponseT& response) {
          const auto self = weak_self.lock();
          if (self) self->session_.complete_name_request(operation, &response);
        });
  }

  void start_spawn(SpawnParser parser) override {
    wire::SpawnRequestT request = parser.take_request();
    request.rank = rank_;
    for (size_t index = 0; index < request.programs.size(); ++index) {
      apply_spawn_info(context_.get_job(), parser.get_infos()[index], index, request);
    }
    for (const auto& pair : request.initial_values) {
      if (pair->key.size() < pmi1::kKeyCapacity && pair->value.size() < pmi1::kValueCapacity) {
        continue;
      }
      request.error = "a preput pair exceeds keylen_max or vallen_max";
    }
    context_.spawn_job(std::move(request),
                       [weak_self = weak_from_this()](const wire::SpawnResultT& result) {
                         const auto self = weak_self.lock();
                         if (self) self->session_.complete_spawn(result.error.empty());
                       });
  }

  // MPI_Abort of MPICH 5 returns to the program, which must not run until the job's end reaches it.
  void abort_rank(int exit_code, std::string_view message) override {
    stop_job_process(sender_pid_, context_.get_job_name());
    context_.abort_rank(rank_, exit_code, message);
  }

  void report_protocol_error(std::string_view description) override {
    context_.abort_job(EXIT_FAILURE,
                       fmt::format("rank {}: PMI protocol error: {}", rank_, description));
  }

  Pmi1Server& server_;
  JobContext& context_;
  Rank rank_;
  asio::posix::stream_descriptor socket_;
  Pmi1Session session_;
  RecordCopies fetched_copies_;  // only during complete_get
  bool reads_long_mapping_ = false;
  bool is_initialized_ = false;
  bool is_at_end_ = false;  // of the stream
  // Of the last request.
  pid_t sender_pid_ = 0;
  RequestKind request_kind_ = RequestKind::kOther;
};

Pmi1Server::Pmi1Server(JobContext& context, bool is_oversubscribed, uint32_t machine_node_count)
    : context_(context),
      has_cpu_per_rank_(!is_oversubscribed),
      prefetch_timer_(context.get_scheduler()),
      job_variables_{fmt::format("PMI_SIZE={}", context.get_job().map.get_rank_count())},
      process_mapping_(format_process_mapping(context.get_job().map)),
      reader_scheduler_(
          context.get_scheduler(), *this,
          get_max_active_reader_count(context.get_job().local_ranks.size(), machine_node_count)) {
  if (is_spawned(context.get_job().spec)) job_variables_.emplace_back("PMI_SPAWNED=1");
  // MPICH 5 aborts if it finds the variables of both protocols and is not told which to use.
  context.add_default_variable("MPIR_CVAR_PMI_VERSION", "1");
  // Intel MPI uses PMI_FD if it cannot open the library. I_MPI_PMI selects another interface.
  const auto library = find_pmi_library();
  if (library && !has_variable(context.get_job().spec, "I_MPI_PMI")) {
    context.add_default_variable("I_MPI_PMI_LIBRARY", *library);
  }
  // Intel MPI publishes only the first of its files' random names.
  context.add_default_variable("I_MPI_SHM_FILE_PREFIX_4K", context.get_session_directory());
  if (is_oversubscribed) {
    // A waiting rank of MPICH 5 then sleeps after 64 polls, instead of spinning for its time slice.
    context.add_default_variable("MPIR_CVAR_CH4_PROGRESS_THROTTLE", "1");
    context.add_default_variable("MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT", "64");
    context.add_default_variable("MPIR_CVAR_ENABLE_HEAVY_YIELD", "1");
  }
  if (process_mapping_) return;
  process_mapping_ = format_periodic_process_mapping(context.get_job().map);
  // Makes Intel MPI exchange host names instead of reading the mapping.
  if (process_mapping_) job_variables_.emplace_back("I_MPI_NODEMAP_ALGORITHM=pmi_alltoall");
}

Pmi1Server::~Pmi1Server() = default;

void Pmi1Server::attach_rank(Rank rank, os::FileDescriptor socket) {
  os::set_sender_reporting(socket.get(), true);
  const auto connection = std::make_shared<Connection>(*this, rank, std::move(socket));
  connection->wait_for_requests();
  connections_[rank] = connection;
  if (has_cpu_per_rank_ && connections_.size() > 1) {
    prefetch_timer_.start_unless_pending(kPrefetchDelay, [this] { prefetch_topology(); });
  }
}

void Pmi1Server::detach_rank(Rank rank) {
  if (const auto entry = connections_.extract(rank)) entry.mapped()->read_requests();
  // The helper must not write into the session directory during its removal.
  if (connections_.empty()) topology_helper_.reset();
}

RequestKind Pmi1Server::serve_request(Rank rank) {
  const auto entry = connections_.find(rank);
  if (entry == connections_.end()) return RequestKind::kOther;
  const std::shared_ptr<Connection> connection = entry->second;  // a request may detach the rank
  return connection->read_requests();
}

void Pmi1Server::wait_for_request(Rank rank) {
  const auto entry = connections_.find(rank);
  if (entry != connections_.end()) entry->second->wait_for_requests();
}

bool Pmi1Server::defer_topology_get(std::function<void()> on_exported) {
  // A single rank discovers the topology sooner than the helper.
  if (context_.get_job().local_ranks.size() == 1) topology_path_ = "";
  if (topology_path_) return false;
  topology_waiters_.push_back(std::move(on_exported));
  export_topology();
  return true;
}

// Libraries can spend long before MPI_Init, as UCX does with 0.4 s. The helper then runs meanwhile.
void Pmi1Server::prefetch_topology() {
  if (key_space_ || connections_.empty() ||
      std::ranges::none_of(context_.list_rank_processes(connections_.begin()->first),
                           has_mpich_4_2_or_later)) {
    return;
  }
  start_service();
  export_topology();
}

void Pmi1Server::export_topology() {
  if (topology_helper_) return;
  const std::string path = context_.get_session_directory() + kCompleteXmlTopologySuffix;
  topology_helper_.emplace(context_, std::vector{path}, [this](const std::string& output) {
    topology_helper_.reset();
    topology_path_ = output;
    for (const auto& complete_get : std::exchange(topology_waiters_, {})) complete_get();
  });
}

void Pmi1Server::start_service() {
  if (key_space_) return;
  const JobMap& map = context_.get_job().map;
  if (!process_mapping_) long_process_mapping_ = format_process_mapping(map, kMaxLongMappingSize);
  long_value_capacity_ =
      std::max(pmi1::kValueCapacity, long_process_mapping_.value_or("").size() + 1);
  key_space_ = std::make_unique<Pmi1KeySpace>(context_, long_value_capacity_);
  local_rank_list_ = fmt::to_string(fmt::join(context_.get_job().local_ranks.to_vector(), ","));
  store_inode_ = std::to_string(os::get_inode_number(context_.get_segment().get_descriptor()));
  const uint32_t node_id = get_mpich_node_id(map, *context_.get_job().local_ranks.find_next(0));
  for (const auto& path : get_named_files(context_.get_job_name(), node_id)) {
    context_.add_temporary_path(path);
  }
  try {
    context_.create_session_directory();
  } catch (const std::system_error&) {
    return;  // Intel MPI then uses /dev/shm, and MPICH does not need the directory
  }
}

}  // namespace banyan::pmi
