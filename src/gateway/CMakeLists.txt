find_package(absl REQUIRED GLOBAL)
kestrel_add_library(gateway kestrel_channel kestrel_stream kestrel_wire absl::btree)
