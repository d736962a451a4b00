#include "daemon/ranks/cpu_assignment.hpp"

#include <gmock/gmock.h>

namespace banyan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Level = wire::TopologyLevel;
using wire::CpuUnit;

// Two sockets of two NUMA nodes of two cores. Core N has the hardware threads N and N + 8.
std::vector<HardwareThread> make_topology() {
  std::vector<HardwareThread> topology;
  for (uint32_t core = 0; core < 8; ++core) {
    for (const uint32_t cpu_number : {core, core + 8}) {
      topology.push_back({cpu_number, core, core / 4, core / 2, core / 4});
    }
  }
  return topology;
}

CpuAssignment assign_free_cpus(const wire::BindingT& binding,
                               const std::vector<uint32_t>& cpu_counts,
                               const CpuList& reserved_cpus = {}) {
  const auto is_free = [&](uint32_t number) {
    return std::ranges::count(reserved_cpus, number) == 0;
  };
  return assign_cpus(make_topology(), is_free, binding, cpu_counts).value_or(CpuAssignment{});
}

TEST(CpuAssignment, UsesWholeCoresUntilTheyRunOut) {
  EXPECT_THAT(assign_free_cpus({}, {2, 1}).rank_masks,
              ElementsAre(CpuList{0, 8, 1, 9}, CpuList{2, 10}));
  EXPECT_THAT(assign_free_cpus({}, {1, 8}).rank_masks.front(), ElementsAre(0));
  EXPECT_THAT(assign_free_cpus({.unit = CpuUnit::Core}, {1, 8}).rank_masks, IsEmpty());
  EXPECT_THAT(assign_free_cpus({}, {17}).rank_masks, IsEmpty());
}

TEST(CpuAssignment, ReservesTheIdleSiblingsOfFirstThreads) {
  const auto assignment = assign_free_cpus({.unit = CpuUnit::FirstThreadOfCore}, {2});
  EXPECT_THAT(assignment.rank_masks, ElementsAre(CpuList{0, 1}));
  EXPECT_THAT(assignment.reserved_cpus, ElementsAre(0, 8, 1, 9));
}

TEST(CpuAssignment, AlternatesBetweenNumaNodes) {
  EXPECT_THAT(
      assign_free_cpus({.unit = CpuUnit::HardwareThread, .spread_level = Level::Numa},
                       {2, 2, 2, 2, 2})
          .rank_masks,
      ElementsAre(CpuList{0, 8}, CpuList{2, 10}, CpuList{4, 12}, CpuList{6, 14}, CpuList{1, 9}));
}

TEST(CpuAssignment, SplitsARankOverNumaNodesOnlyIfNoneHoldsIt) {
  const wire::BindingT binding{.unit = CpuUnit::FirstThreadOfCore, .spread_level = Level::Numa};
  EXPECT_THAT(assign_free_cpus(binding, {2, 3}, {8}).rank_masks,
              ElementsAre(CpuList{2, 3}, CpuList{4, 5, 6}));
}

TEST(CpuAssignment, WidensTheMaskToTheSocket) {
  const auto assignment =
      assign_free_cpus({.mask_level = Level::Socket, .spread_level = Level::Socket}, {1, 1});
  EXPECT_THAT(assignment.rank_masks.back(), ElementsAre(4, 12, 5, 13, 6, 14, 7, 15));
  EXPECT_THAT(assignment.reserved_cpus, ElementsAre(0, 8, 4, 12));
}

TEST(CpuAssignment, CountsHardwareThreadsIfCoresAreTooFew) {
  const auto masks =
      assign_free_cpus({.mask_level = Level::Core}, std::vector<uint32_t>(8, 2)).rank_masks;
  ASSERT_EQ(masks.size(), 8);
  EXPECT_THAT(masks.back(), ElementsAre(7, 15));
}

TEST(CpuAssignment, UsesEveryNumaNodeOfAlternatingSockets) {
  EXPECT_THAT(
      assign_free_cpus({.mask_level = Level::Numa, .spread_level = Level::Socket}, {1, 1, 1, 1})
          .rank_masks,
      ElementsAre(CpuList{0, 8, 1, 9}, CpuList{4, 12, 5, 13}, CpuList{2, 10, 3, 11},
                  CpuList{6, 14, 7, 15}));
}

TEST(CpuAssignment, GivesAllCpusToTheRanksFromAnEmptyEntryOn) {
  EXPECT_THAT(assign_free_cpus({.listed_cpus = {{0, 3, 1}, {1, 0, 0}}}, {1, 1, 1}).rank_masks,
              ElementsAre(CpuList{3}, testing::SizeIs(16), testing::SizeIs(16)));
}

TEST(CpuAssignment, RepeatsListedCpusAndReservesTheFreeOnes) {
  const wire::BindingT binding{.listed_cpus = {{0, 4, 2}, {0, 9, 1}, {1, 0, 1}}};
  const auto assignment = assign_free_cpus(binding, {1, 1, 1}, {5});
  EXPECT_THAT(assignment.rank_masks, ElementsAre(CpuList{4, 5, 9}, CpuList{0}, CpuList{4, 5, 9}));
  EXPECT_THAT(assignment.reserved_cpus, ElementsAre(0, 4, 9));
  EXPECT_THROW(assign_free_cpus({.listed_cpus = {{0, 15, 2}}}, {1}), std::runtime_error);
}

}  // namespace
}  // namespace banyan
