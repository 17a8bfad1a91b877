find_package(benchmark REQUIRED)

# Builds <name>_benchmark.cpp. The other arguments are its dependencies.
function(kestrel_add_benchmark name)
  add_executable(${name}_benchmark ${name}_benchmark.cpp main.cpp)
  target_link_libraries(${name}_benchmark PRIVATE benchmark::benchmark kestrel_core ${ARGN})
endfunction()

kestrel_add_benchmark(replication kestrel_replication)
kestrel_add_benchmark(checker kestrel_checker)
kestrel_add_benchmark(client kestrel_client)
kestrel_add_benchmark(stream kestrel_accounts kestrel_sequencer kestrel_test_support)
kestrel_add_benchmark(sequencer kestrel_accounts kestrel_io kestrel_sequencer)
kestrel_add_benchmark(admin kestrel_sequencer kestrel_test_support)
kestrel_add_benchmark(engine kestrel_bench kestrel_engine kestrel_test_support)
kestrel_add_benchmark(risk kestrel_bench kestrel_gateway)
kestrel_add_benchmark(node kestrel_node_replay)

add_subdirectory(central_check)
kestrel_add_benchmark(checkpoint)
