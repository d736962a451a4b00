#pragma once

#include <map>
#include <string>
#include <vector>

#include "pmi/pmi1/pmi1_session.hpp"

namespace banyan::test {

// Records what a Pmi1Session does. Puts are visible at once.
struct RecordingPmi1Host final : pmi::Pmi1Session::Host {
  void send_response(std::string_view line) override { responses.emplace_back(line); }
  void initialize_rank() override { is_initialized = true; }
  void finalize_rank() override { is_initialized = false; }
  uint32_t get_application_number() const override { return 2; }
  size_t select_value_capacity(bool /*has_long_lines*/) override { return pmi1::kValueCapacity; }
  void put_value(std::string_view key, std::string_view value) override {
    values[std::string(key)] = value;
  }
  bool defer_get(std::string_view /*key*/) override { return defers_gets; }
  std::optional<std::string_view> find_value(std::string_view key) override {
    const auto entry = values.find(std::string(key));
    if (entry == values.end()) return std::nullopt;
    return entry->second;
  }
  void start_barrier() override { ++barrier_count; }
  void abort_rank(int exit_code, std::string_view message) override {
    failures.push_back(std::to_string(exit_code) + ": " + std::string(message));
  }
  void start_name_request(wire::NameRequestT request) override {
    name_requests.push_back(std::move(request));
  }
  void start_spawn(pmi::SpawnParser parser) override { spawns.push_back(std::move(parser)); }
  void report_protocol_error(std::string_view description) override {
    failures.emplace_back(description);
  }

  std::vector<std::string> responses;
  std::vector<std::string> failures;
  std::map<std::string, std::string> values;
  std::vector<wire::NameRequestT> name_requests;
  std::vector<pmi::SpawnParser> spawns;
  bool is_initialized = false;
  bool defers_gets = false;
  size_t barrier_count = 0;
};

}  // namespace banyan::test
