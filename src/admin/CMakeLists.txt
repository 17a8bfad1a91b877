kestrel_add_library(admin kestrel_channel kestrel_io kestrel_stream PkgConfig::xxhash)

# The console is one page, compiled into the binary.
set(console_files console/page.html console/style.css console/dom.js console/api.js
                  console/actions.js console/charts.js console/overview.js console/account.js
                  console/auctions.js console/market.js console/prices.js
                  console/firms.js console/lists.js console/session.js console/main.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${console_files})
foreach(console_file IN LISTS console_files)
  cmake_path(GET console_file STEM name)
  file(READ ${console_file} ${name}_source)
endforeach()
string(CONFIGURE "${page_source}" page @ONLY)
file(CONFIGURE OUTPUT generated/console_page.inc CONTENT "R\"page(@page@)page\"\n" @ONLY)
target_include_directories(kestrel_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
