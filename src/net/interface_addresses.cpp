// list_interface_addresses, on a NETLINK_ROUTE socket.
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <span>

#include "net/address.hpp"
#include "os/io/file_descriptor.hpp"
#include "os/io/system_error.hpp"

namespace banyan::net {
namespace {

constexpr const char* kOperation = "cannot list the network interfaces";
// The kernel's limit for one datagram of a dump.
constexpr size_t kMaxDatagramBytes = size_t{32} << 10;

using Buffer = std::span<const uint8_t>;

// Bytes beyond the end of `buffer` are zero.
template <typename Value>
Value read_value(Buffer buffer) {
  Value value{};
  std::memcpy(&value, buffer.data(), std::min(sizeof(value), buffer.size()));
  return value;
}

// Removes a message or attribute of `size` bytes from `buffer`, and returns its payload.
Buffer take_record(Buffer& buffer, size_t header_size, size_t size) {
  if (size < header_size || size > buffer.size()) {
    throw std::system_error(EPROTO, std::generic_category(), kOperation);
  }
  const Buffer payload = buffer.first(size).subspan(header_size);
  buffer = buffer.subspan(std::min<size_t>(NLMSG_ALIGN(size), buffer.size()));
  return payload;
}

// Calls handle_message with the payload of each RTM_NEWADDR. AF_UNSPEC would take the RTNL mutex.
void dump_addresses(int socket, uint8_t family, const std::function<void(Buffer)>& handle_message) {
  struct {
    nlmsghdr header;
    ifaddrmsg body;
  } request{};
  request.header.nlmsg_len = sizeof(request);
  request.header.nlmsg_type = RTM_GETADDR;
  request.header.nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  request.body.ifa_family = family;
  os::check_result(::send(socket, &request, sizeof(request), 0), kOperation);
  std::vector<uint8_t> datagram(kMaxDatagramBytes);
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket, datagram.data(), datagram.size(), 0));
    for (Buffer messages(datagram.data(), os::check_result(size, kOperation)); !messages.empty();) {
      const auto header = read_value<nlmsghdr>(messages);
      const Buffer payload = take_record(messages, sizeof(header), header.nlmsg_len);
      if (header.nlmsg_type == NLMSG_DONE || header.nlmsg_type == NLMSG_ERROR) {
        const int result = read_value<int>(payload);
        if (result < 0) throw std::system_error(-result, std::generic_category(), kOperation);
        return;
      }
      // A kernel without `family` dumps all the others.
      if (read_value<ifaddrmsg>(payload).ifa_family == family) handle_message(payload);
    }
  }
}

InterfaceAddress parse_address(Buffer message, const char* device_name) {
  const auto header = read_value<ifaddrmsg>(message);
  Buffer attributes = message.subspan(std::min(sizeof(header), message.size()));
  std::map<uint16_t, Buffer> values;
  while (!attributes.empty()) {
    const auto attribute = read_value<rtattr>(attributes);
    values[attribute.rta_type] = take_record(attributes, sizeof(attribute), attribute.rta_len);
  }
  // On a point-to-point link, IFA_ADDRESS is the peer's.
  const Buffer address = values[values.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS];
  if (header.ifa_family == AF_INET6) {
    return {device_name,
            asio::ip::address_v6(read_value<asio::ip::address_v6::bytes_type>(address)),
            header.ifa_prefixlen};
  }
  const Buffer label = values[IFA_LABEL];
  return {label.empty() ? device_name : std::string(label.begin(), std::ranges::find(label, 0)),
          asio::ip::address_v4(read_value<asio::ip::address_v4::bytes_type>(address)),
          96 + header.ifa_prefixlen};
}

}  // namespace

std::vector<InterfaceAddress> list_interface_addresses() {
  const os::FileDescriptor socket(
      os::check_result(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kOperation));
  std::vector<InterfaceAddress> addresses;
  std::vector<InterfaceAddress> addresses_without_carrier;
  const auto add_address = [&](Buffer message) {
    ifreq device{};
    device.ifr_ifindex = static_cast<int>(read_value<ifaddrmsg>(message).ifa_index);
    const auto query_device = [&](unsigned long request) {
      const int result = ::ioctl(socket.get(), request, &device);
      if (result < 0 && errno == ENODEV) return false;  // removed or renamed since the dump
      return os::check_result(result, kOperation) == 0;
    };
    if (!query_device(SIOCGIFNAME) || !query_device(SIOCGIFFLAGS)) return;
    InterfaceAddress entry = parse_address(message, device.ifr_name);
    const bool is_link_local = entry.address.is_v6() && entry.address.to_v6().is_link_local();
    if (is_link_local || (device.ifr_flags & IFF_UP) == 0) return;
    const bool has_carrier = (device.ifr_flags & IFF_RUNNING) != 0;
    (has_carrier ? addresses : addresses_without_carrier).push_back(std::move(entry));
  };
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    dump_addresses(socket.get(), family, add_address);
  }
  std::ranges::move(addresses_without_carrier, std::back_inserter(addresses));
  return addresses;
}

}  // namespace banyan::net
