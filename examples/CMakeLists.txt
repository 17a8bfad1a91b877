# Also a standalone project, which uses an installed Kestrel.
cmake_minimum_required(VERSION 3.25)
project(kestrel_examples LANGUAGES CXX)
if(NOT TARGET kestrel::client)
  find_package(kestrel 0.1 REQUIRED)
endif()

add_executable(enter_order enter_order.cpp)
target_link_libraries(enter_order PRIVATE kestrel::client)
add_executable(show_book show_book.cpp)
target_link_libraries(show_book PRIVATE kestrel::client)
