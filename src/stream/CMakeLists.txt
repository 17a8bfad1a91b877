kestrel_add_library(stream kestrel_storage kestrel_wire PkgConfig::xxhash)
