# Records the input of nodes under load, so that one node can replay it alone.
add_library(kestrel_node_replay STATIC node_replay.cpp recorded_load.cpp
            ../unit/gateway/test_cluster.cpp)
target_link_libraries(kestrel_node_replay PUBLIC kestrel_accounts kestrel_bench kestrel_engine
                      kestrel_gateway kestrel_sequencer kestrel_test_support)

# A separate executable, because it replaces operator new.
add_executable(allocation_test allocation_test.cpp allocation_counter.cpp fix_allocation_test.cpp)
target_link_libraries(allocation_test PRIVATE kestrel_fix kestrel_node_replay GTest::gtest_main)
add_test(NAME allocation_test COMMAND allocation_test --gtest_brief=1)

foreach(release 22a83c2 452669b 03d0eda 1d88627 4b5ebc73)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/${release}/logs.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/${release})
endforeach()
add_executable(released_log_test released_log_test.cpp)
target_compile_definitions(released_log_test
                           PRIVATE KESTREL_RELEASED_LOG_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(released_log_test PRIVATE kestrel_config kestrel_engine kestrel_sequencer
                      kestrel_test_support GTest::gtest_main)
add_test(NAME released_log_test COMMAND released_log_test --gtest_brief=1)
