#include <gmock/gmock.h>

#include "cli/parsing/run_options.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

using enum wire::TopologyLevel;
using testing::ElementsAre;
using testing::FieldsAre;
using wire::CpuUnit;

wire::JobSpecT make_job(const std::string& options) {
  const RunRequest request = parse_run_arguments("run", split_words(options + " true")).value();
  return make_job_plan(request.job, {{0, 1, 1}}, 0).spec;
}

// The unit, the mask level, the spread level and the CPU count.
auto describe_binding(const std::string& options) {
  const wire::JobSpecT job = make_job(options);
  if (!job.binding) throw std::runtime_error("ranks are not bound with " + options);
  return std::tuple(job.binding->unit, job.binding->mask_level, job.binding->spread_level,
                    job.programs.front()->cpus_per_rank);
}

std::vector<std::string> list_cpus(const std::string& value) {
  const wire::JobSpecT job = make_job("--cpu-bind " + value);
  std::vector<std::string> entries;
  for (const wire::ListedCpus& cpus : job.binding->listed_cpus) {
    entries.resize(cpus.entry_index() + 1);
    entries.back() += IndexSet({cpus.first(), cpus.first() + cpus.count()}).to_string() + ';';
  }
  return entries;
}

TEST(BindingOptions, MapByAloneBindsToTheWholeObject) {
  EXPECT_THAT(describe_binding("--map-by socket"),
              FieldsAre(CpuUnit::Automatic, Socket, Socket, 1));
  EXPECT_THAT(describe_binding("--map-by numa"), FieldsAre(CpuUnit::Automatic, Numa, Numa, 1));
  EXPECT_EQ(std::get<1>(describe_binding("--map-by l3cache")), L3Cache);
  EXPECT_EQ(std::get<1>(describe_binding("-m block:cyclic")), Socket);
}

TEST(BindingOptions, AnyChoiceOfCpusNarrowsTheMaskOfMapBy) {
  for (const char* options :
       {"--map-by socket:PE=4", "--map-by socket --depth 4", "--map-by socket --bind-to depth",
        "-m block:cyclic --hint multithread"}) {
    EXPECT_EQ(std::get<1>(describe_binding(options)), HardwareThread) << options;
  }
  EXPECT_THAT(describe_binding("--map-by socket --bind-to core"),
              FieldsAre(CpuUnit::Core, Core, Socket, 1));
}

TEST(BindingOptions, BindToAloneAlternatesBetweenItsObjects) {
  EXPECT_EQ(std::get<2>(describe_binding("--bind-to socket")), Socket);
  EXPECT_EQ(std::get<2>(describe_binding("--cpu-bind=ldoms --cpus-per-task=4")), Numa);
  EXPECT_EQ(std::get<2>(describe_binding("--bind-to socket --map-by core")), Machine);
  EXPECT_EQ(std::get<2>(describe_binding("--cpu-bind=sockets -m block:block")), Machine);
  EXPECT_EQ(make_job("-m block:block:block").binding, nullptr);
}

TEST(BindingOptions, CountsCpusAsEachLauncherDoes) {
  EXPECT_THAT(describe_binding("-bind-to core:4"), FieldsAre(CpuUnit::Core, Core, Machine, 4));
  EXPECT_THAT(describe_binding("--cpu_bind=cores --cpus-per-task=2"),
              FieldsAre(CpuUnit::Automatic, Core, Machine, 2));
}

TEST(BindingOptions, ReadsListsOfCpus) {
  EXPECT_THAT(list_cpus("verbose,list:0-1,8:2-3"), ElementsAre("0-1;8;", "2-3;"));
  EXPECT_THAT(list_cpus("map_cpu:7*2,0,v"), ElementsAre("7;", "7;", "0;"));
  EXPECT_THAT(list_cpus("mask_cpu:0xF0,10000000000000001"), ElementsAre("4-7;", "0;64;"));
  EXPECT_THAT(list_cpus("mask:3:c"), ElementsAre("0-1;", "2-3;"));
  EXPECT_THAT(list_cpus("user:0+2,1"), ElementsAre("0;2;", "1;", ";"));
  for (const char* value : {"list:", "list:3-1", "map_cpu:0-1", "mask_cpu:0", "mask_cpu:0xg",
                            "map_cpu:8192", "map_cpu:0*1024,1"}) {
    EXPECT_THROW(list_cpus(value), UsageError) << value;
  }
}

TEST(BindingOptions, VerboseMayBeASeparateOption) {
  const wire::JobSpecT job = make_job("--cpu_bind=sockets --cpu_bind=verbose");
  EXPECT_TRUE(job.reports_cpu_masks);
  EXPECT_EQ(job.binding->mask_level, Socket);
  EXPECT_FALSE(make_job("--cpu-bind=quiet,cores").reports_cpu_masks);
}

}  // namespace
}  // namespace banyan::cli
