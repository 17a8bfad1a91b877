find_package(benchmark REQUIRED)

# Builds <name>_benchmark.cpp. The other arguments are its dependencies.
function(kestrel_add_benchmark name)
  add_executable(${name}_benchmark ${name}_benchmark.cpp)
  target_link_libraries(${name}_benchmark PRIVATE benchmark::benchmark_main ${ARGN})
endfunction()

kestrel_add_benchmark(journal kestrel_storage)
kestrel_add_benchmark(history kestrel_history)
kestrel_add_benchmark(client kestrel_client)
kestrel_add_benchmark(stream kestrel_accounts kestrel_sequencer kestrel_test_support)
kestrel_add_benchmark(risk kestrel_gateway)
kestrel_add_benchmark(gateway kestrel_accounts kestrel_engine kestrel_gateway kestrel_sequencer
                      kestrel_test_support)
target_sources(gateway_benchmark PRIVATE ../tests/unit/gateway/test_cluster.cpp)
