#pragma once

#include <functional>
#include <stdexcept>
#include <type_traits>
#include <unordered_map>

#include "wire/frame.hpp"

namespace banyan {

// Verifies frames and passes each to the handler for its type. `Context` is what the carrier knows
// about a frame, such as its sender.
template <typename... Context>
class Dispatcher {
 public:
  // Registers handler(Context..., const Message&) or handler(Context..., const Message&, const
  // Frame&). Message is an object-API type (wire::NameT), or the table (wire::Name) on hot paths.
  template <typename Message, typename Handler>
  void add_handler(Handler handler) {
    if constexpr (std::is_base_of_v<flatbuffers::NativeTable, Message>) {
      insert_handler<Message>(kFrameType<typename Message::TableType>, &unpack_header<Message>,
                              std::move(handler));
    } else {
      insert_handler<Message>(kFrameType<Message>, &get_header<Message>, std::move(handler));
    }
  }

  // Returns false if the frame is malformed or its type has no handler.
  bool dispatch_frame(Context... context, const Frame& frame) const {
    const auto entry = handlers_.find(frame.type);
    return entry != handlers_.end() && entry->second(context..., frame);
  }

 private:
  template <typename Message, typename Parser, typename Handler>
  void insert_handler(uint32_t type, Parser parse, Handler handler) {
    auto adapter = [parse, handler = std::move(handler)](Context... context, const Frame& frame) {
      const auto message = parse(frame);
      if (!message) return false;
      if constexpr (std::is_invocable_v<Handler, Context..., const Message&, const Frame&>) {
        handler(context..., *message, frame);
      } else {
        handler(context..., *message);
      }
      return true;
    };
    if (!handlers_.emplace(type, std::move(adapter)).second) {
      throw std::logic_error("a frame type has two handlers");
    }
  }

  std::unordered_map<uint32_t, std::function<bool(Context..., const Frame&)>> handlers_;
};

}  // namespace banyan
