#pragma once

#include <array>
#include <cstdint>

namespace banyan {

// A sum of doubles with no rounding error, and so independent of the order of additions: a two's
// complement fixed-point number whose unit is the smallest subnormal double.
class ExactSum {
 public:
  ExactSum() = default;
  explicit ExactSum(double value);

  ExactSum& operator+=(const ExactSum& other);
  // Both round to nearest, ties to even.
  double round_to_double() const;
  float round_to_float() const;

 private:
  template <typename Real>
  Real round_sum() const;
  void negate_words();
  bool test_bit(int index) const { return (words_[index / 64] >> (index % 64) & 1) != 0; }

  // Least significant first. Doubles span 2,098 bits; the other 78 hold carries and the sign.
  std::array<uint64_t, 34> words_{};
  // The IEEE sum of the terms, with non-zero finite ones replaced by +0. It is exact, and tracks
  // NaN, the infinities and the sign of a zero result.
  double special_sum_ = -0.0;
};

}  // namespace banyan
