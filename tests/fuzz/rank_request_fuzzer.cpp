// Requests from two ranks to their daemon, in any order and with any field values.
#include <sys/socket.h>
#include <asio/io_context.hpp>
#include "daemon/session/rank_session_server.hpp"
#include "fuzz/job_cluster.hpp"
#include "rank_abi/rank_generated.h"
#include "rank_abi/rank_protocol.hpp"

namespace banyan::test {
namespace {

Frame draw_request(FuzzInput& input) {
  namespace rank = wire::rank;
  switch (input.ConsumeIntegralInRange(0, 24)) {
    case 0:
      return make_frame(rank::InitializeT{});
    case 1:
      return make_frame(rank::FinalizeT{});
    case 2:
      return make_frame(rank::AbortT{.message = input.ConsumeRandomLengthString()});
    case 3:
      return make_frame(rank::PutT{.key = input.ConsumeRandomLengthString()}, input.draw_payload());
    case 4:
      return make_frame(rank::SynchronizeT{.request_id = input.draw_number()});
    case 5:
      return make_frame(
          rank::FenceT{.request_id = input.draw_number(), .participants = input.draw_ranges()});
    case 6:
      return make_frame(rank::ReportConsumedT{.cost = input.draw_number()});
    case 7:
      return make_frame(rank::PauseDeliveryT{.is_paused = input.ConsumeBool()});
    case 8:
      return make_frame(rank::WatchSourceT{.source = input.draw_number()});
    case 9:
      return make_frame(rank::RequestMessageT{.source = input.draw_number(),
                                              .allows_read_ahead = input.ConsumeBool()});
    case 10:
      return make_frame(rank::FetchT{.request_id = input.draw_number(),
                                     .owner = input.draw_number(),
                                     .key = input.ConsumeBool() ? "key" : ""});
    case 11: {
      rank::FenceT request{.participants = input.draw_ranges(),
                           .is_nonblocking = input.ConsumeBool()};
      const auto draw_byte = [&] { return input.ConsumeIntegralInRange<uint8_t>(0, 6); };
      request.call = wire::CollectiveCall{
          input.draw_number(), input.draw_number(), wire::CollectiveKind{draw_byte()},
          wire::Datatype{draw_byte()}, wire::Operation{draw_byte()}};
      return make_frame(request, input.draw_payload());
    }
    case 12:
      return make_frame(rank::AttachRingT{});
    case 13:
      return make_frame(rank::DrainRingT{});
    case 14:
      return make_frame(rank::AttachBarrierPageT{});
    case 15:
      return make_frame(rank::DrainBarrierPageT{});
    case 16:
      return make_frame(rank::AttachPayloadSlotsT{});
    case 17:
      return make_frame(rank::RequestAnyMessageT{.allows_read_ahead = input.ConsumeBool()});
    case 18:
      return make_frame(rank::WithdrawRequestT{.source = input.draw_number()});
    case 19:
      return make_frame(rank::ResetProgressT{.destination = input.draw_number()});
    case 20:
      return make_frame(
          rank::AwaitSourceT{.source = input.draw_number(), .is_awaited = input.ConsumeBool()});
    case 21:
      return make_frame(rank::OfferMessageT{.destination = input.draw_number()});
    default:
      rank::SendT request;
      request.fragment = std::make_unique<rank::Fragment>(rank::Fragment{
          input.draw_number(), 0, input.draw_number(), input.draw_number(), input.draw_number()});
      request.is_tracked = input.ConsumeBool();
      return make_frame(request, input.draw_payload());
  }
}

void write_request(const RankInheritance& inheritance, const Frame& request) {
  const auto socket = std::ranges::find(inheritance.descriptors, kSessionSocketVariable,
                                        &RankInheritance::Descriptor::variable_name);
  const Bytes bytes = encode_frame(request);
  send(socket->descriptor->get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  FuzzInput empty_input(nullptr, 0);
  JobCluster cluster(empty_input);
  asio::io_context context;
  Node& node = cluster.get_node(0);
  RankSessionServer server(context, node);
  std::array<RankInheritance, 2> ranks;
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    server.attach_rank(*node.job_table.find_job(JobCluster::kJobId), rank, ranks[rank]);
    write_request(ranks[rank],
                  make_frame(wire::rank::InitializeT{.protocol_version = kRankProtocolVersion}));
  }
  while (input.remaining_bytes() > 0) {
    const auto rank = input.ConsumeIntegralInRange<Rank>(0, 1);
    const Frame request = draw_request(input);
    write_request(ranks[rank], input.ConsumeBool() ? input.corrupt_frame(request) : request);
    context.restart();
    context.poll();
    if (input.ConsumeBool()) cluster.deliver_frames();
  }
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    server.detach_rank(JobCluster::kJobId, rank);
    node.job_runner.on_rank_exited(JobCluster::kJobId, rank, {});
  }
  cluster.deliver_frames();
}

}  // namespace banyan::test
