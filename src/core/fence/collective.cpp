#include "core/fence/collective.hpp"

#include <cmath>
#include <cstring>

#include "core/fence/exact_sum.hpp"

namespace banyan {
namespace {

using wire::CollectiveKind;
using wire::Datatype;
using wire::Operation;

bool uses_exact_sums(const wire::CollectiveCall& call) {
  return call.kind() == CollectiveKind::Allreduce && call.operation() == Operation::Sum &&
         is_floating_point(call.datatype());
}

auto get_arguments(const wire::CollectiveCall& call) {
  return std::tuple(call.kind(), call.root(), call.count(), call.datatype(), call.operation());
}

template <typename Element>
Element load_element(ByteSpan array, size_t index) {
  Element element;
  std::memcpy(&element, array.data() + index * sizeof element, sizeof element);
  return element;
}

// Returns the array of transform(Element, index) over the elements of `array`.
template <typename Element, typename Transform>
std::vector<uint8_t> transform_array(ByteSpan array, Transform transform) {
  std::vector<uint8_t> output;
  for (size_t index = 0; index < array.size() / sizeof(Element); ++index) {
    const auto result = transform(load_element<Element>(array, index), index);
    output.resize(output.size() + sizeof result);
    std::memcpy(output.data() + index * sizeof result, &result, sizeof result);
  }
  return output;
}

template <std::integral Integer>
Integer combine_elements(Operation operation, Integer left, Integer right) {
  using Unsigned = std::make_unsigned_t<Integer>;
  if (operation == Operation::Minimum) return std::min(left, right);
  if (operation == Operation::Maximum) return std::max(left, right);
  if (operation == Operation::BitwiseAnd) return left & right;
  return static_cast<Integer>(static_cast<Unsigned>(left) + static_cast<Unsigned>(right));
}

// The minimum and maximum of IEEE 754-2019: NaN propagates, and -0 is less than +0.
template <std::floating_point Real>
Real combine_elements(Operation operation, Real left, Real right) {
  if (std::isnan(left) || std::isnan(right)) return std::numeric_limits<Real>::quiet_NaN();
  const bool is_left_less = left < right || (left == right && std::signbit(left));
  return is_left_less == (operation == Operation::Minimum) ? left : right;
}

ExactSum combine_elements(Operation /*operation*/, ExactSum left, const ExactSum& right) {
  return left += right;
}

template <typename Element>
std::vector<uint8_t> combine_arrays(Operation operation, ByteSpan left, ByteSpan right) {
  return transform_array<Element>(left, [&](const Element& element, size_t index) {
    return combine_elements(operation, element, load_element<Element>(right, index));
  });
}

auto select_combine_function(const wire::CollectiveCall& call) {
  // Indexed by wire::Datatype.
  constexpr std::array kFunctions{combine_arrays<int32_t>, combine_arrays<uint32_t>,
                                  combine_arrays<int64_t>, combine_arrays<uint64_t>,
                                  combine_arrays<float>,   combine_arrays<double>};
  return uses_exact_sums(call) ? combine_arrays<ExactSum>
                               : kFunctions.at(static_cast<size_t>(call.datatype()));
}

}  // namespace

CollectiveState make_contribution(const wire::CollectiveCall& call, ByteSpan input) {
  CollectiveState state;
  state.call = call;
  const auto make_sum = [](double value, size_t /*index*/) { return ExactSum(value); };
  if (!uses_exact_sums(call)) {
    state.data.assign(input.begin(), input.end());
  } else if (call.datatype() == Datatype::Float) {
    state.data = transform_array<float>(input, make_sum);
  } else {
    state.data = transform_array<double>(input, make_sum);
  }
  return state;
}

void merge_contributions(CollectiveState& total, const CollectiveState& other) {
  const bool is_allreduce = total.call.kind() == CollectiveKind::Allreduce;
  if (total.is_mismatched || other.is_mismatched ||
      get_arguments(total.call) != get_arguments(other.call) ||
      (is_allreduce && total.data.size() != other.data.size())) {
    total.is_mismatched = true;
    total.data.clear();
  } else if (is_allreduce) {
    total.data =
        select_combine_function(total.call)(total.call.operation(), total.data, other.data);
  } else if (!other.data.empty()) {
    total.data = other.data;
  }
}

std::vector<uint8_t> compute_result(const CollectiveState& total) {
  if (!uses_exact_sums(total.call)) return total.data;
  if (total.call.datatype() == Datatype::Float) {
    return transform_array<ExactSum>(
        total.data, [](const ExactSum& sum, size_t /*index*/) { return sum.round_to_float(); });
  }
  return transform_array<ExactSum>(
      total.data, [](const ExactSum& sum, size_t /*index*/) { return sum.round_to_double(); });
}

}  // namespace banyan
