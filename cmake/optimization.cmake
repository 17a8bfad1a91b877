# Profile-guided and link-time optimization with Clang, which scripts/build-optimized drives.
# journal/optimized-build.md has the gain of each flag.
set(KESTREL_PROFILE "" CACHE STRING "\"generate\", or the path of the profile to optimize with")

# The code that runs for each order, in the nodes and in `kestrel bench`. The other components have
# the same objects in both builds, so they are compiled once.
set(order_path_components accounts bench channel checker client core engine feed gateway io
                          replication sequencer storage stream wire)

if(KESTREL_PROFILE STREQUAL "generate")
  set(order_path_flags -O3 -fprofile-generate)
  add_link_options(-fprofile-generate -Wl,-u,__llvm_profile_write_file)
elseif(KESTREL_PROFILE)
  # The installed client library keeps machine code, so that any toolchain can link it.
  set(order_path_flags -O3 -fprofile-use=${KESTREL_PROFILE} -flto=thin -ffat-lto-objects)
  add_link_options(-O3 -flto=thin -ffat-lto-objects)
endif()
