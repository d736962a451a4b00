#pragma once

#include "cli/resident/tree_connection.hpp"

namespace banyan::cli {

// Blocking requests to a resident tree, which outlast the loss of its root.
class TreeClient {
 public:
  // Returns true once the request is answered.
  using AnswerHandler = std::function<bool(const Frame&)>;

  // Connects; throws as TreeConnection does.
  explicit TreeClient(const std::string& tree_path);

  // Sends `requests`, and again to each new root, until they are answered. They must be idempotent.
  void exchange_frames(const std::vector<Frame>& requests, const AnswerHandler& handle_answer);

  asio::io_context& get_context() { return context_; }
  TreeConnection& get_connection() { return connection_; }
  const wire::TreeDescriptionT& get_description() const { return description_; }

 private:
  // Returns false if the root was lost.
  bool wait_for_answer(const AnswerHandler& handle_answer);

  asio::io_context context_;
  TreeConnection connection_;
  wire::TreeDescriptionT description_;
};

}  // namespace banyan::cli
