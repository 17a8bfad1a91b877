# A stand-in for the next release. Its one object file replaces two members of the product's static
# libraries, so nothing else is compiled again and the product has no trial rule.
add_library(kestrel_trial_rule OBJECT trial_rule.cpp)
target_link_libraries(kestrel_trial_rule PRIVATE kestrel_engine)

add_executable(kestrel_trial ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_compile_definitions(kestrel_trial PRIVATE KESTREL_VERSION="${PROJECT_VERSION}-trial")
target_link_libraries(kestrel_trial PRIVATE kestrel_trial_rule kestrel_commands)

add_executable(kestrel_trial_simulator ${PROJECT_SOURCE_DIR}/tests/simulation/main.cpp)
target_link_libraries(kestrel_trial_simulator PRIVATE kestrel_trial_rule kestrel_simulation
                      CLI11::CLI11)

add_executable(upgrade_simulation_test upgrade_simulation_test.cpp)
target_link_libraries(upgrade_simulation_test PRIVATE kestrel_trial_rule kestrel_simulation
                      GTest::gmock_main)
add_test(NAME upgrade_simulation_test COMMAND upgrade_simulation_test --gtest_brief=1)

# A stand-in for a release whose engine crashes on a committed entry.
add_executable(kestrel_crashing ${PROJECT_SOURCE_DIR}/src/cli/main.cpp crashing_engine.cpp)
target_compile_definitions(kestrel_crashing PRIVATE KESTREL_VERSION="${PROJECT_VERSION}-crashing")
target_link_libraries(kestrel_crashing PRIVATE kestrel_commands)
