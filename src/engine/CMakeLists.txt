find_package(absl REQUIRED GLOBAL)
kestrel_add_library(engine kestrel_channel kestrel_legacy absl::btree)
