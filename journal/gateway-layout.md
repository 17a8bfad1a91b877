# The memory layout of a gateway's accounts and orders
