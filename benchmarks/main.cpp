#include <benchmark/benchmark.h>

#include "core/heap.h"

int main(int argc, char** argv) {
  kestrel::reserve_heap(256 << 20);  // As a node does, so that the page size is the same.
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) {
    return 1;
  }
  benchmark::RunSpecifiedBenchmarks();
  benchmark::Shutdown();
}
