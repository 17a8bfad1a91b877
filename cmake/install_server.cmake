# Installs the executables, the Python client, the manual and the example configuration, and
# defines the .deb.
include(GNUInstallDirs)

install(TARGETS kestrel kestrel-fix)
install(DIRECTORY config/ DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)
install(DIRECTORY docs examples journal TYPE DOC PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md CONTRIBUTING.md TYPE DOC)
install(FILES src/fix/dictionary/LICENSE TYPE DOC RENAME LICENSE.quickfix)
# The manual links to these references.
file(GLOB_RECURSE reference_paths RELATIVE ${PROJECT_SOURCE_DIR}
     benchmarks/README.md src/README.md tests/README.md tools/README.md)
foreach(path IN LISTS reference_paths ITEMS clients/README.md)
  cmake_path(GET path PARENT_PATH directory)
  install(FILES ${path} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${directory})
endforeach()
install(DIRECTORY config/prometheus DESTINATION ${CMAKE_INSTALL_DOCDIR}/config)
# Debian's Python searches this directory under the prefix /usr.
install(DIRECTORY clients/python/kestrel_client DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "Kestrel developers")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION net)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3)  # For the Python client and the examples.
  # What find_package(kestrel) needs. A host that only runs nodes does not.
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS
      "libboost1.81-dev, libexpected-dev, libfmt-dev, libsodium-dev, libspdlog-dev, pkg-config")
  include(CPack)
endif()
