cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.1.0 LANGUAGES CXX
        DESCRIPTION "Exchange front end with gateway-local pre-trade risk checks")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

option(KESTREL_BUILD_TESTS "Build the tests and microbenchmarks" ${PROJECT_IS_TOP_LEVEL})

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

kestrel_add_subdirectories(src)
include(cmake/install_client.cmake)
add_subdirectory(examples)
if(KESTREL_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  kestrel_add_subdirectories(tests)
  add_subdirectory(benchmarks)
endif()
