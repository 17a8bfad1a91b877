# Directory <component> becomes the executable <component>_test, linked to kestrel_<component>.
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM entries CMakeLists.txt)
foreach(component IN LISTS entries)
  file(GLOB sources CONFIGURE_DEPENDS ${component}/*.cpp)
  add_executable(${component}_test ${sources})
  target_link_libraries(${component}_test
                        PRIVATE kestrel_${component} kestrel_test_support GTest::gmock_main)
  add_test(NAME ${component}_test COMMAND ${component}_test --gtest_brief=1)
endforeach()

add_dependencies(cluster_test kestrel)
target_compile_definitions(cluster_test PRIVATE KESTREL_EXECUTABLE="$<TARGET_FILE:kestrel>"
                           KESTREL_FAKE_NODE="${CMAKE_CURRENT_SOURCE_DIR}/cluster/fake_node.py")

# These tests join both ends of the trade stream.
target_link_libraries(stream_test PRIVATE kestrel_accounts kestrel_sequencer)

# The gateway's peers in its tests are the real nodes.
target_link_libraries(gateway_test PRIVATE kestrel_accounts kestrel_engine kestrel_sequencer)

# The feed follows the roles of a real group.
target_link_libraries(channel_test PRIVATE kestrel_engine)

target_link_libraries(io_test PRIVATE kestrel_client)

# These tests start from converted state of format 1.
target_link_libraries(channel_test PRIVATE kestrel_migrate)
target_link_libraries(engine_test PRIVATE kestrel_migrate)

target_compile_definitions(
  wire_test PRIVATE KESTREL_ITCH_FIXTURE="${PROJECT_SOURCE_DIR}/tests/fixtures/itch_messages.txt")
