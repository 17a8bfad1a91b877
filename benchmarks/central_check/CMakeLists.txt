pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
file(GLOB command_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/cli/*.cpp)
list(REMOVE_ITEM command_sources ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
add_executable(kestrel_central_check ${sources} ${command_sources})
target_include_directories(kestrel_central_check PRIVATE ..)
target_link_libraries(kestrel_central_check
                      PRIVATE $<TARGET_PROPERTY:kestrel,LINK_LIBRARIES> PkgConfig::hiredis)
