# An object library, so that its abort_with_message replaces the one in kestrel_core.
file(GLOB sources CONFIGURE_DEPENDS *_target*.cpp)
add_library(kestrel_fuzz_targets OBJECT ${sources} ../unit/gateway/test_cluster.cpp)
target_link_libraries(kestrel_fuzz_targets PUBLIC kestrel_accounts kestrel_admin kestrel_client
                      kestrel_engine kestrel_gateway kestrel_checker kestrel_io kestrel_migrate
                      kestrel_sequencer kestrel_simulation kestrel_test_support GTest::gmock
                      PkgConfig::xxhash PkgConfig::zstd)

add_executable(fuzz_replay_test replay_test.cpp)
target_link_libraries(fuzz_replay_test PRIVATE kestrel_fuzz_targets GTest::gtest_main)
target_compile_definitions(fuzz_replay_test
                           PRIVATE KESTREL_FUZZ_CORPUS="${CMAKE_CURRENT_SOURCE_DIR}/corpus")
add_test(NAME fuzz_replay_test COMMAND fuzz_replay_test --gtest_brief=1)

if(KESTREL_USE_LIBFUZZER)
  add_executable(kestrel_fuzzer main.cpp)
  target_link_libraries(kestrel_fuzzer PRIVATE kestrel_fuzz_targets -fsanitize=fuzzer)
endif()
