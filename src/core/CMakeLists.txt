kestrel_add_library(core Boost::headers fmt::fmt spdlog::spdlog tl::expected Threads::Threads
                    PkgConfig::sodium)
if(PROJECT_IS_TOP_LEVEL)
  target_compile_options(kestrel_core PUBLIC
                         $<BUILD_INTERFACE:-include${PROJECT_SOURCE_DIR}/cmake/fmt_instantiation.h>)
endif()
