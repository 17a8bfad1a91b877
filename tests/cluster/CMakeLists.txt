add_executable(failover_client failover_client.cpp)
target_link_libraries(failover_client PRIVATE kestrel::client)

add_executable(scripted_client scripted_client.cpp)
target_link_libraries(scripted_client PRIVATE kestrel::client)
