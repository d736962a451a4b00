#include "core/fence/exact_sum.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace banyan {
namespace {

constexpr int kDoubleDigitCount = std::numeric_limits<double>::digits;
// The value of bit 0 is 2 to this power.
constexpr int kUnitExponent = std::numeric_limits<double>::min_exponent - kDoubleDigitCount;

}  // namespace

ExactSum::ExactSum(double value) : special_sum_(value) {
  if (!std::isfinite(value) || value == 0) return;
  special_sum_ = 0;
  const int shift = std::max(std::ilogb(value) - (kDoubleDigitCount - 1) - kUnitExponent, 0);
  const auto mantissa = static_cast<uint64_t>(std::ldexp(std::abs(value), -kUnitExponent - shift));
  words_[shift / 64] = mantissa << (shift % 64);
  if (shift % 64 != 0) words_[shift / 64 + 1] = mantissa >> (64 - shift % 64);
  if (value < 0) negate_words();
}

ExactSum& ExactSum::operator+=(const ExactSum& other) {
  uint64_t carry = 0;
  for (size_t index = 0; index < words_.size(); ++index) {
    const uint64_t addend = other.words_[index] + carry;
    words_[index] += addend;
    carry = addend < carry || words_[index] < addend ? 1 : 0;
  }
  special_sum_ += other.special_sum_;
  return *this;
}

void ExactSum::negate_words() {
  uint64_t carry = 1;
  for (uint64_t& word : words_) {
    word = ~word + carry;
    if (word != 0) carry = 0;
  }
}

template <typename Real>
Real ExactSum::round_sum() const {
  if (std::isnan(special_sum_)) return std::numeric_limits<Real>::quiet_NaN();
  if (std::isinf(special_sum_) || words_ == ExactSum().words_) {
    return static_cast<Real>(special_sum_);
  }
  int highest_index = static_cast<int>(words_.size()) * 64 - 1;
  const bool is_negative = test_bit(highest_index);
  ExactSum magnitude = *this;
  if (is_negative) magnitude.negate_words();
  while (!magnitude.test_bit(highest_index)) --highest_index;
  int lowest_index = 0;
  while (!magnitude.test_bit(lowest_index)) ++lowest_index;

  // A sum of Real terms in the subnormal range is representable, so it needs no special case.
  const int shift = std::max(highest_index + 1 - std::numeric_limits<Real>::digits, lowest_index);
  uint64_t mantissa = 0;
  for (int index = highest_index; index >= shift; --index) {
    mantissa = 2 * mantissa + (magnitude.test_bit(index) ? 1 : 0);
  }
  const bool is_tie = lowest_index == shift - 1;
  if (lowest_index < shift && magnitude.test_bit(shift - 1) && (!is_tie || mantissa % 2 == 1)) {
    ++mantissa;
  }
  const Real result = std::ldexp(static_cast<Real>(mantissa), shift + kUnitExponent);
  return is_negative ? -result : result;
}

double ExactSum::round_to_double() const { return round_sum<double>(); }

float ExactSum::round_to_float() const { return round_sum<float>(); }

}  // namespace banyan
