# Installs the client library for find_package(kestrel), as the target kestrel::client.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/kestrel)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/kestrel)

add_library(kestrel::client ALIAS kestrel_client)
foreach(directory IN LISTS client_directories)
  cmake_path(GET directory FILENAME component)
  set_target_properties(kestrel_${component} PROPERTIES EXPORT_NAME ${component})
  target_compile_features(kestrel_${component} INTERFACE cxx_std_20)
  install(TARGETS kestrel_${component} EXPORT kestrel-targets
          INCLUDES DESTINATION ${header_directory})
  install(DIRECTORY ${directory} DESTINATION ${header_directory} FILES_MATCHING PATTERN *.h)
endforeach()

write_basic_package_version_file(kestrel-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT kestrel-targets NAMESPACE kestrel:: DESTINATION ${package_directory})
install(FILES cmake/kestrel-config.cmake ${PROJECT_BINARY_DIR}/kestrel-config-version.cmake
        DESTINATION ${package_directory})
