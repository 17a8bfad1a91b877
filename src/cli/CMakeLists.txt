file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(kestrel_commands OBJECT ${sources})
set_source_files_properties(node_command.cpp PROPERTIES COMPILE_OPTIONS "${order_path_flags}")
target_link_libraries(kestrel_commands PUBLIC CLI11::CLI11 kestrel_recovery kestrel_doctor kestrel_io
                      kestrel_accounts kestrel_engine kestrel_feed kestrel_gateway kestrel_sequencer
                      kestrel_checker kestrel_bench kestrel_admin kestrel_inspection kestrel_record)

add_executable(kestrel main.cpp)
target_compile_definitions(kestrel PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
target_link_libraries(kestrel PRIVATE kestrel_commands)
