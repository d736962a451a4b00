#include "pmi/pmi1/pmi1_session.hpp"

#include <fmt/format.h>

#include <charconv>
#include <utility>

namespace banyan::pmi {
namespace {

int parse_integer_field(const Pmi1Request& request, std::string_view name, int default_value) {
  const std::string_view text = request.find_field(name).value_or("");
  int value = default_value;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

}  // namespace

void Pmi1Session::handle_input(std::string_view input) {
  while (!input.empty() && state_ != State::kEnded) {
    const std::string_view part = input.substr(0, input.find('\n'));
    const size_t max_size = spawn_parser_ ? kMaxPmi1SpawnSize : 2 * value_capacity_;
    const size_t earlier_size = spawn_parser_ ? spawn_parser_->get_size() : 0;
    if (earlier_size + partial_line_.size() + part.size() > max_size) {
      fail_session(fmt::format("a request is longer than {} bytes", max_size));
      return;
    }
    if (part.size() == input.size()) {
      partial_line_ += part;
      return;
    }
    input.remove_prefix(part.size() + 1);
    if (partial_line_.empty()) {
      handle_line(part);
    } else {
      // The host may call handle_input again from a handler.
      handle_line(std::exchange(partial_line_, {}).append(part));
    }
    if (spawn_parser_ && spawn_parser_->is_complete()) {
      start_spawn(/*has_more_input=*/!input.empty());
    }
  }
}

void Pmi1Session::handle_line(std::string_view line) {
  if (spawn_parser_) {
    handle_spawn_line(line);
    return;
  }
  const Pmi1Request request(line);
  const auto command = request.find_field("cmd");
  if (command == "abort") {
    handle_abort(request);
  } else if (state_ == State::kWaiting) {
    fail_session("a request precedes the response to the previous one");
  } else if (command == "init") {
    handle_init(request);
  } else if (state_ == State::kUninitialized) {
    fail_session("a request precedes cmd=init");
  } else if (command) {
    handle_command(*command, request);
  } else if (request.find_field("mcmd") == "spawn") {
    spawn_parser_.emplace();
  } else {
    fail_session("a request has no cmd field");
  }
}

void Pmi1Session::handle_spawn_line(std::string_view line) {
  try {
    if (spawn_parser_) spawn_parser_->add_line(line);
  } catch (const std::invalid_argument& error) {
    fail_session(error.what());
  }
}

// A client waits for the response, so further input is the rest of an argument that has "endcmd".
void Pmi1Session::start_spawn(bool has_more_input) {
  if (!spawn_parser_) return;
  SpawnParser parser = std::move(*spawn_parser_);
  spawn_parser_.reset();
  if (has_more_input) {
    fail_session("text follows the end of a spawn request; no argument can have a newline");
    return;
  }
  state_ = State::kWaiting;
  host_.start_spawn(std::move(parser));
}

void Pmi1Session::complete_name_request(wire::NameOperation operation,
                                        const wire::NameResponseT* response) {
  if (state_ != State::kWaiting) return;
  state_ = State::kIdle;
  host_.send_response(format_name_response(operation, response));
}

void Pmi1Session::complete_spawn(bool has_succeeded) {
  if (state_ != State::kWaiting) return;
  state_ = State::kIdle;
  if (has_succeeded) {
    host_.send_response("cmd=spawn_result rc=0\n");
  } else {
    send_error("spawn_result", "see_the_launcher_stderr");
  }
}

void Pmi1Session::handle_command(std::string_view command, const Pmi1Request& request) {
  if (command == "get") {
    handle_get(request);
  } else if (command == "put") {
    handle_put(request);
  } else if (command == "barrier_in") {
    state_ = State::kWaiting;
    host_.start_barrier();
  } else if (command == "get_maxes") {
    value_capacity_ = host_.select_value_capacity(has_long_lines_);
    host_.send_response(fmt::format("cmd=maxes rc=0 kvsname_max={} keylen_max={} vallen_max={}\n",
                                    pmi1::kKvsNameCapacity, pmi1::kKeyCapacity, value_capacity_));
  } else if (command == "get_appnum") {
    host_.send_response(fmt::format("cmd=appnum rc=0 appnum={}\n", host_.get_application_number()));
  } else if (command == "get_universe_size") {
    host_.send_response(fmt::format("cmd=universe_size rc=0 size={}\n", universe_size_));
  } else if (command == "get_my_kvsname") {
    host_.send_response(fmt::format("cmd=my_kvsname rc=0 kvsname={}\n", kvs_name_));
  } else if (command == "finalize") {
    state_ = State::kUninitialized;
    host_.finalize_rank();
    host_.send_response("cmd=finalize_ack rc=0\n");
  } else if (const auto operation = parse_name_operation(command)) {
    state_ = State::kWaiting;
    if (auto name_request = make_name_request(*operation, request)) {
      host_.start_name_request(std::move(*name_request));
    } else {
      complete_name_request(*operation, nullptr);
    }
  } else {
    send_error(fmt::format("{}_result", command), "not_supported_by_banyan");
  }
}

void Pmi1Session::handle_init(const Pmi1Request& request) {
  const bool is_supported = request.find_field("pmi_version") == "1";
  if (is_supported) {
    state_ = State::kIdle;
    has_long_lines_ = request.find_field(pmi1::kLongLinesField).has_value();
    value_capacity_ = pmi1::kValueCapacity;
    host_.initialize_rank();
  }
  host_.send_response(fmt::format("cmd=response_to_init pmi_version=1 pmi_subversion=1 rc={}\n",
                                  is_supported ? 0 : -1));
  if (!is_supported) fail_session("only pmi_version=1 is supported");
}

void Pmi1Session::handle_put(const Pmi1Request& request) {
  const auto key = request.find_field("key");
  const auto value = request.find_field("value");
  if (request.find_field("kvsname") != kvs_name_) {
    send_error("put_result", "unknown_kvsname");
  } else if (!key || key->size() >= pmi1::kKeyCapacity) {
    send_error("put_result", "key_is_missing_or_exceeds_keylen_max");
  } else if (!value || value->size() >= value_capacity_) {
    send_error("put_result", "value_is_missing_or_exceeds_vallen_max");
  } else {
    host_.put_value(*key, *value);
    host_.send_response("cmd=put_result rc=0\n");
  }
}

void Pmi1Session::handle_get(const Pmi1Request& request) {
  const std::string_view key = request.find_field("key").value_or("");
  if (request.find_field("kvsname") != kvs_name_) {
    send_error("get_result", "unknown_kvsname");
  } else if (key.size() >= pmi1::kKeyCapacity) {
    send_error("get_result", "key_not_found");
  } else {
    state_ = State::kWaiting;
    if (!host_.defer_get(key)) complete_get(key);
  }
}

void Pmi1Session::complete_get(std::string_view key) {
  if (state_ != State::kWaiting) return;
  state_ = State::kIdle;
  if (const auto value = host_.find_value(key)) {
    fmt::basic_memory_buffer<char, 2 * pmi1::kValueCapacity> line;
    fmt::format_to(std::back_inserter(line), "cmd=get_result rc=0 value={}\n", *value);
    host_.send_response({line.data(), line.size()});
  } else {
    send_error("get_result", "key_not_found");
  }
}

void Pmi1Session::handle_abort(const Pmi1Request& request) {
  state_ = State::kEnded;
  host_.abort_rank(parse_integer_field(request, "exitcode", 1),
                   request.find_field("message").value_or(""));
}

void Pmi1Session::complete_barrier(bool has_succeeded) {
  if (state_ != State::kWaiting) return;
  state_ = State::kIdle;
  if (has_succeeded) {
    host_.send_response("cmd=barrier_out rc=0\n");
  } else {
    send_error("barrier_out", "a_rank_has_died");
  }
}

void Pmi1Session::send_error(std::string_view response_name, std::string_view message) {
  host_.send_response(fmt::format("cmd={} rc=-1 msg={}\n", response_name, message));
}

void Pmi1Session::fail_session(std::string_view description) {
  state_ = State::kEnded;
  host_.report_protocol_error(description);
}

}  // namespace banyan::pmi
