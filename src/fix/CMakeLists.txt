find_package(SQLiteCpp REQUIRED GLOBAL)
pkg_check_modules(quickfix REQUIRED IMPORTED_TARGET GLOBAL quickfix)

# QuickFIX headers have dynamic exception specifications, which C++17 removed.
function(kestrel_use_quickfix target)
  set_target_properties(${target} PROPERTIES CXX_STANDARD 14)
  target_compile_options(${target} PRIVATE -Wno-deprecated)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${target} PRIVATE PkgConfig::quickfix Threads::Threads)
endfunction()

add_library(kestrel_fix_engine STATIC engine/dictionary.cpp)
kestrel_use_quickfix(kestrel_fix_engine)

# dictionary/ is an unmodified copy from QuickFIX, whose Debian package omits it.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dictionary/FIX44.xml)
file(READ dictionary/FIX44.xml dictionary)
file(CONFIGURE OUTPUT generated/fix44.inc CONTENT "R\"xml(@dictionary@)xml\"\n" @ONLY)
target_include_directories(kestrel_fix_engine PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

kestrel_add_library(fix kestrel_client kestrel_fix_engine kestrel_io SQLiteCpp)

# A separate executable, so that nodes do not load QuickFIX and its dependencies.
add_executable(kestrel-fix main/main.cpp main/system_runtime.cpp)
target_link_libraries(kestrel-fix PRIVATE kestrel_fix kestrel_io CLI11::CLI11)
target_compile_definitions(kestrel-fix PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
