file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_executable(kestrel ${sources})
target_compile_definitions(kestrel PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_link_libraries(kestrel PRIVATE CLI11::CLI11 kestrel_recovery kestrel_doctor kestrel_io
                      kestrel_accounts kestrel_engine kestrel_gateway kestrel_sequencer
                      kestrel_checker kestrel_bench kestrel_admin kestrel_inspection)
