// The server's side of one rank's PMI-1.1 conversation (Flux RFC 13), without I/O. The rank sends a
// line and waits for a line:
//
//   init, get_maxes, get_appnum, get_universe_size, get_my_kvsname, put, get, barrier_in, finalize
//   publish_name, unpublish_name, lookup_name    name_commands.hpp
//   spawn                                        several lines (spawn_parser.hpp), and one response
//   abort                                        no response; the job ends
#pragma once

#include <cstdint>
#include <string>

#include "pmi/pmi1/name_commands.hpp"
#include "pmi/pmi1/pmi1_request.hpp"
#include "pmi/pmi1/spawn_parser.hpp"
#include "rank_abi/pmi1_records.hpp"

namespace banyan::pmi {

// Of all lines of a spawn request.
inline constexpr size_t kMaxPmi1SpawnSize = size_t{8} << 20;
// It grows with vallen_max.
inline constexpr size_t kMaxPmi1LineSize = 2 * pmi1::kValueCapacity;

class Pmi1Session {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // `line` ends with a newline.
    virtual void send_response(std::string_view line) = 0;
    virtual void initialize_rank() = 0;
    virtual void finalize_rank() = 0;
    virtual uint32_t get_application_number() const = 0;
    // Returns vallen_max. has_long_lines: the client has sent pmi1::kLongLinesField.
    virtual size_t select_value_capacity(bool has_long_lines) = 0;
    virtual void put_value(std::string_view key, std::string_view value) = 0;
    // Returns true if find_value(key) must wait. complete_get then follows, possibly inline.
    virtual bool defer_get(std::string_view key) = 0;
    virtual std::optional<std::string_view> find_value(std::string_view key) = 0;
    // Answered, possibly inline, by complete_barrier.
    virtual void start_barrier() = 0;
    // Answered, possibly inline, by complete_name_request.
    virtual void start_name_request(wire::NameRequestT request) = 0;
    // Answered, possibly inline, by complete_spawn. `parser` has a complete request.
    virtual void start_spawn(SpawnParser parser) = 0;
    // After any of these, the session ignores its input.
    virtual void abort_rank(int exit_code, std::string_view message) = 0;
    virtual void report_protocol_error(std::string_view description) = 0;
  };

  // `kvs_name` must outlive the session.
  Pmi1Session(Host& host, std::string_view kvs_name, uint32_t universe_size)
      : host_(host), kvs_name_(kvs_name), universe_size_(universe_size) {}

  void handle_input(std::string_view input);
  void complete_get(std::string_view key);
  void complete_barrier(bool has_succeeded);
  void complete_name_request(wire::NameOperation operation, const wire::NameResponseT* response);
  void complete_spawn(bool has_succeeded);

 private:
  enum class State : uint8_t { kUninitialized, kIdle, kWaiting, kEnded };

  void handle_line(std::string_view line);
  void handle_command(std::string_view command, const Pmi1Request& request);
  void handle_spawn_line(std::string_view line);
  void start_spawn(bool has_more_input);
  void handle_init(const Pmi1Request& request);
  void handle_put(const Pmi1Request& request);
  void handle_get(const Pmi1Request& request);
  void handle_abort(const Pmi1Request& request);
  void send_error(std::string_view response_name, std::string_view message);
  void fail_session(std::string_view description);

  Host& host_;
  std::string_view kvs_name_;
  uint32_t universe_size_;
  State state_ = State::kUninitialized;
  bool has_long_lines_ = false;
  size_t value_capacity_ = pmi1::kValueCapacity;
  std::string partial_line_;
  std::optional<SpawnParser> spawn_parser_;  // while a spawn request is incomplete
};

}  // namespace banyan::pmi
