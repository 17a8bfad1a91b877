add_executable(enter_order enter_order.cpp)
target_link_libraries(enter_order PRIVATE kestrel::client)
