#include "pmi/topology_helper.hpp"

#include <asio/read.hpp>
#include <csignal>

#include "os/io/installed_files.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"

namespace banyan::pmi {

TopologyHelper::TopologyHelper(const JobContext& context, std::vector<std::string> arguments,
                               std::function<void(const std::string&)> on_output)
    : output_(std::make_shared<asio::posix::stream_descriptor>(context.get_io_context())) {
  // The job's environment tells the dynamic loader and hwloc about the site.
  std::vector<std::string> environment = context.get_job().spec.environment;
  os::remove_variable(environment, "LD_PRELOAD");
  os::remove_variable(environment, "LD_AUDIT");
  // These plugins load ICU and X11, and add nothing to the topology that a rank uses.
  os::set_variable(environment, "HWLOC_PLUGINS_BLACKLIST=hwloc_xml_libxml,hwloc_gl");
  try {
    os::Pipe pipe = os::create_pipe();
    const std::string executable = os::get_helper_directory() / "banyan-hwloc";
    arguments.insert(arguments.begin(), executable);
    process_ = os::spawn_process({.executable = executable,
                                  .arguments = std::move(arguments),
                                  .environment = std::move(environment),
                                  .descriptors = {{pipe.write_end.get(), STDOUT_FILENO}},
                                  .parent_death_signal = SIGKILL});
    output_->assign(pipe.read_end.release());
  } catch (const std::system_error&) {
    process_.reset();  // the read of the unopened descriptor then completes with an error
  }
  const auto text = std::make_shared<std::string>();
  asio::async_read(*output_, asio::dynamic_buffer(*text),
                   [text, output = std::weak_ptr(output_), on_output = std::move(on_output)](
                       std::error_code, size_t) {
                     if (!output.expired()) on_output(*text);
                   });
}

TopologyHelper::~TopologyHelper() {
  if (process_) process_->signal_group(SIGKILL);
}

}  // namespace banyan::pmi
