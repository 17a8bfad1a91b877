file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_executable(kestrel ${sources})
target_link_libraries(kestrel PRIVATE CLI11::CLI11)
target_compile_definitions(kestrel PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")

# One line for each component that has a subcommand.
target_link_libraries(kestrel PRIVATE kestrel_cluster)
target_link_libraries(kestrel PRIVATE kestrel_doctor)
target_link_libraries(kestrel PRIVATE kestrel_runtime kestrel_accounts kestrel_engine
                                      kestrel_gateway kestrel_sequencer)
target_link_libraries(kestrel PRIVATE kestrel_history)
target_link_libraries(kestrel PRIVATE kestrel_bench)
target_link_libraries(kestrel PRIVATE kestrel_admin kestrel_inspection)
target_link_libraries(kestrel PRIVATE kestrel_operations)
