#include "admin/queries/placement.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace kestrel::admin {
namespace {

/// Engines that differ by less than this share of the mean load are balanced: days differ more.
constexpr double kTolerance = 0.05;

struct EngineLoad {
  std::uint64_t trade_count = 0;
  std::set<std::pair<std::uint64_t, std::size_t>> instruments;  // Trade count and index.

  void add_instrument(std::pair<std::uint64_t, std::size_t> instrument) {
    instruments.insert(instrument);
    trade_count += instrument.first;
  }
  bool operator<(const EngineLoad& other) const {
    return std::pair{trade_count, instruments.size()} <
           std::pair{other.trade_count, other.instruments.size()};
  }
};

/// Moves the instrument that lowers the larger of the two loads most. Returns false if there is
/// none, or the loads differ by at most `max_gap`.
bool move_best_instrument(EngineLoad& source, EngineLoad& target, double max_gap) {
  const std::uint64_t gap = source.trade_count - target.trade_count;
  const auto compute_relief = [&](auto position) -> std::uint64_t {
    return position == source.instruments.end() || position->first >= gap
               ? 0
               : std::min(position->first, gap - position->first);
  };
  auto best = source.instruments.lower_bound({gap / 2, 0});
  if (best != source.instruments.begin() &&
      compute_relief(std::prev(best)) > compute_relief(best)) {
    --best;
  }
  if (static_cast<double>(gap) <= max_gap || compute_relief(best) == 0) {
    return false;
  }
  source.trade_count -= best->first;
  target.add_instrument(source.instruments.extract(best).value());
  return true;
}

}  // namespace

std::vector<EngineId> propose_placement(std::span<const PlacedInstrument> instruments,
                                        std::size_t engine_count) {
  std::vector<EngineLoad> engines(engine_count);
  EngineLoad excluded;
  std::uint64_t total_count = 0;
  for (std::size_t index = 0; index < instruments.size(); ++index) {
    const std::size_t engine_index = to_underlying(instruments[index].engine_id);
    (engine_index < engine_count ? engines[engine_index] : excluded)
        .add_instrument({instruments[index].trade_count, index});
    total_count += instruments[index].trade_count;
  }
  for (auto position = excluded.instruments.rbegin(); position != excluded.instruments.rend();
       ++position) {
    std::min_element(engines.begin(), engines.end())->add_instrument(*position);
  }
  // The busiest engine may have only one instrument, so the next ones get their turn.
  const double max_gap =
      kTolerance * static_cast<double>(total_count) / static_cast<double>(engine_count);
  std::vector<EngineLoad*> ranking(engine_count);
  std::iota(ranking.begin(), ranking.end(), engines.data());
  do {
    std::ranges::sort(ranking, [](const auto* left, const auto* right) { return *right < *left; });
  } while (std::ranges::any_of(ranking, [&](EngineLoad* source) {
    return move_best_instrument(*source, *ranking.back(), max_gap);
  }));
  std::vector<EngineId> engine_ids(instruments.size());
  for (std::size_t engine_index = 0; engine_index < engine_count; ++engine_index) {
    for (const auto& [trade_count, index] : engines[engine_index].instruments) {
      engine_ids[index] = static_cast<EngineId>(engine_index);
    }
  }
  return engine_ids;
}

}  // namespace kestrel::admin
