#include "bench/sampling.h"

#include <algorithm>
#include <numeric>

#include "core/assert.h"

namespace kestrel::bench {

AliasTable::AliasTable(std::span<const double> weights) : entries_(weights.size()) {
  const double total_weight = sum_weights(weights);
  KESTREL_ASSERT(total_weight > 0, "{} weights sum to {}", weights.size(), total_weight);
  std::vector<double> scaled_weights;
  std::vector<std::uint32_t> small_indexes;
  std::vector<std::uint32_t> large_indexes;
  for (std::uint32_t index = 0; index < weights.size(); ++index) {
    scaled_weights.push_back(weights[index] * static_cast<double>(weights.size()) / total_weight);
    (scaled_weights[index] < 1 ? small_indexes : large_indexes).push_back(index);
    entries_[index].alias_index = index;
  }
  while (!small_indexes.empty() && !large_indexes.empty()) {
    const std::uint32_t small_index = small_indexes.back();
    const std::uint32_t large_index = large_indexes.back();
    small_indexes.pop_back();
    entries_[small_index] = {static_cast<std::uint32_t>(scaled_weights[small_index] * 0x1p32),
                             large_index};
    scaled_weights[large_index] -= 1 - scaled_weights[small_index];
    if (scaled_weights[large_index] < 1) {
      large_indexes.pop_back();
      small_indexes.push_back(large_index);
    }
  }
}

double sum_weights(std::span<const double> weights) {
  return std::accumulate(weights.begin(), weights.end(), 0.0);
}

void normalize_weights(std::span<double> weights) {
  const double total_weight = sum_weights(weights);
  for (double& weight : weights) {
    weight /= total_weight;
  }
}

std::vector<double> draw_zipf_shares(std::size_t count, double top_share, Random random) {
  std::vector<double> shares(count);
  for (std::size_t index = 0; index < count; ++index) {
    shares[index] = 1 / static_cast<double>(index + 1);
  }
  if (top_share > 0 && count > 1) {
    shares[0] = (sum_weights(shares) - shares[0]) * top_share / (1 - top_share);
  }
  normalize_weights(shares);
  for (std::size_t size = count; size > 1; --size) {
    std::swap(shares[size - 1], shares[random.draw_index(size)]);
  }
  return shares;
}

std::vector<BinAssignment> assign_to_bins(std::span<const double> costs, std::size_t bin_count) {
  std::vector<BinAssignment> assignments(costs.size());
  for (std::size_t index = 0; index < costs.size(); ++index) {
    assignments[index].item_index = index;
  }
  std::ranges::sort(assignments, {}, [&](const BinAssignment& entry) {
    return std::pair{-costs[entry.item_index], entry.item_index};
  });
  std::vector<double> totals(bin_count);
  for (auto& [item_index, bin_index] : assignments) {
    bin_index = std::ranges::min_element(totals) - totals.begin();
    totals[bin_index] += costs[item_index];
  }
  return assignments;
}

}  // namespace kestrel::bench
