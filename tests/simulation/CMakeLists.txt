file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
list(FILTER sources EXCLUDE REGEX "/(main|[a-z_]*_test)\\.cpp$")
add_library(kestrel_simulation STATIC ${sources})
target_link_libraries(kestrel_simulation PUBLIC kestrel_accounts kestrel_client kestrel_engine
                      kestrel_feed kestrel_fix kestrel_gateway kestrel_checker kestrel_sequencer
                      kestrel_standby kestrel_test_support)

add_executable(kestrel_simulator main.cpp)
target_link_libraries(kestrel_simulator PRIVATE kestrel_simulation CLI11::CLI11)

add_executable(simulation_test failover_storm_test.cpp simulation_test.cpp slow_disk_test.cpp)
target_link_libraries(simulation_test PRIVATE kestrel_simulation GTest::gmock_main)
add_test(NAME simulation_test COMMAND simulation_test --gtest_brief=1)

add_executable(fix_simulation_test fix_session_test.cpp fix_simulation_test.cpp)
target_link_libraries(fix_simulation_test PRIVATE kestrel_simulation GTest::gmock_main)
add_test(NAME fix_simulation_test COMMAND fix_simulation_test --gtest_brief=1)
