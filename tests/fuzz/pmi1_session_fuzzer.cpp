// A PMI-1 session gives at most one well-formed response per line, enforces its limits, and does
// not depend on how its input is split.
#include "fuzz/fuzz_input.hpp"
#include "pmi/mpich_files.hpp"
#include "support/recording_pmi1_host.hpp"

namespace banyan::test {
namespace {

constexpr std::string_view kTokens[] = {"\n",
                                        "cmd=init pmi_version=1\n",
                                        "cmd=put kvsname=kvs key=",
                                        "cmd=get kvsname=kvs key=",
                                        " value=",
                                        "2F6465762F73686D2F496E74656C5F4D50495F",
                                        "cmd=barrier_in",
                                        "cmd=abort exitcode=",
                                        "cmd=finalize",
                                        "mcmd=spawn\n",
                                        "execname=a\nnprocs=",
                                        "argcnt=1\narg1=",
                                        "endcmd\n"};

RecordingPmi1Host run_session(std::string_view text, size_t chunk_size) {
  RecordingPmi1Host host;
  pmi::Pmi1Session session(host, "kvs", 4);
  while (!text.empty()) {
    const size_t line_size = std::min(text.find('\n'), text.size() - 1) + 1;
    const std::string chunk(text.substr(0, std::min(chunk_size, line_size)));
    session.handle_input(chunk);
    if (host.barrier_count < 3) session.complete_barrier(host.barrier_count < 2);
    if (!std::exchange(host.spawns, {}).empty()) session.complete_spawn(/*has_succeeded=*/true);
    text.remove_prefix(chunk.size());
  }
  return host;
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  const auto chunk_size = input.ConsumeIntegralInRange<size_t>(1, 64);
  std::string text;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) text += input.PickValueInArray(kTokens);
    text += input.ConsumeRandomLengthString();
    if (text.size() < pmi::kMaxPmi1LineSize && input.ConsumeBool()) {
      text.append(input.ConsumeIntegralInRange<size_t>(0, pmi::kMaxPmi1LineSize), 'x');
    }
  }
  const RecordingPmi1Host host = run_session(text, chunk_size);
  const RecordingPmi1Host reference = run_session(text, text.size());
  check_invariant(host.responses == reference.responses && host.failures == reference.failures,
                  "the result depends on the chunk size");
  check_invariant(std::ssize(host.responses) <= std::ranges::count(text, '\n'),
                  "a request has several responses");
  check_invariant(host.failures.size() <= 1, "the session continues after a failure");
  for (const std::string& response : host.responses) {
    check_invariant(response.starts_with("cmd=") && response.find('\n') == response.size() - 1,
                    "a response is not one line");
  }
  for (const auto& [key, value] : host.values) {
    check_invariant(key.size() < pmi1::kKeyCapacity && value.size() < pmi1::kValueCapacity,
                    "a put exceeds the limits");
    const std::string path = pmi::find_published_file(value).value_or("/dev/shm/");
    check_invariant(path.substr(0, path.rfind('/')) == "/dev/shm", "a file is outside /dev/shm");
  }
}

}  // namespace banyan::test
