kestrel_add_library(runtime kestrel_net kestrel_storage PkgConfig::httplib PkgConfig::prometheus)
