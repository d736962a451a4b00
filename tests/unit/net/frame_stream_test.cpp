#include "net/local/frame_stream.hpp"

#include <sys/socket.h>

#include "network_fixture.hpp"

namespace banyan::test {
namespace {

class FrameStreamTest : public testing::Test {
 protected:
  FrameStreamTest() {
    std::array<int, 2> sockets{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    writer_.emplace(context_, os::FileDescriptor(sockets[0]),
                    net::FrameStream::Callbacks{.on_drained = [this] { ++drain_count_; }});
    reader_.emplace(context_, os::FileDescriptor(sockets[1]),
                    net::FrameStream::Callbacks{[this](const Frame& frame) {
                                                  frames_.push_back(frame);
                                                  on_frame_();
                                                },
                                                [this] { is_closed_ = true; }});
    for (uint32_t type = 0; type < 3; ++type) writer_->send_frame(make_test_frame(type, 5));
  }

  asio::io_context context_;
  std::optional<net::FrameStream> writer_;
  std::optional<net::FrameStream> reader_;
  std::function<void()> on_frame_ = [] {};
  std::vector<Frame> frames_;
  int drain_count_ = 0;
  bool is_closed_ = false;
};

TEST_F(FrameStreamTest, TransfersMoreThanTheSocketHolds) {
  writer_->send_frame(make_test_frame(3, 5000001));
  EXPECT_GT(writer_->get_queued_bytes(), 5000001);
  ASSERT_TRUE(run_until(context_, [&] { return frames_.size() == 4; }));
  EXPECT_TRUE(is_intact(frames_[3], 5000001));
  EXPECT_EQ(writer_->get_queued_bytes(), 0);
  EXPECT_EQ(drain_count_, 1);
}

TEST_F(FrameStreamTest, PauseHoldsBufferedFramesAndTheClose) {
  on_frame_ = [&] { reader_->set_reading_paused(frames_.size() == 1); };
  writer_.reset();
  context_.run_for(20ms);
  EXPECT_EQ(frames_.size(), 1);
  EXPECT_FALSE(is_closed_);
  reader_->set_reading_paused(false);
  EXPECT_TRUE(run_until(context_, [&] { return is_closed_; }));
  EXPECT_EQ(frames_.size(), 3);
}

TEST_F(FrameStreamTest, ReadAvailableFindsFramesAndTheCloseDespiteAPause) {
  reader_->set_reading_paused(true);
  writer_.reset();
  reader_->read_available();
  EXPECT_EQ(frames_.size(), 3);
  EXPECT_TRUE(is_closed_);
}

TEST_F(FrameStreamTest, WriteErrorKeepsThePeersLastFrames) {
  writer_.reset();
  reader_->send_frame(make_test_frame(1, 1));
  EXPECT_TRUE(run_until(context_, [&] { return is_closed_; }));
  EXPECT_EQ(frames_.size(), 3);
}

TEST_F(FrameStreamTest, CallbackMayDestroyTheStream) {
  on_frame_ = [&] { reader_.reset(); };
  context_.run();
  EXPECT_EQ(frames_.size(), 1);
  EXPECT_FALSE(is_closed_);
}

}  // namespace
}  // namespace banyan::test
