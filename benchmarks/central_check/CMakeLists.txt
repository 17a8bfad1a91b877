pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)

file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
add_executable(kestrel_central_check ${sources})
target_include_directories(kestrel_central_check PRIVATE ..)
target_link_libraries(kestrel_central_check PRIVATE kestrel_commands PkgConfig::hiredis)
