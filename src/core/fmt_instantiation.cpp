// Defines what cmake/fmt_instantiation.h declares, if Clang compiles the project: it mangles this
// name differently from GCC, which has built libfmt.
#include <fmt/format.h>

#if defined(__clang__) && FMT_VERSION / 10000 == 9 && !defined(FMT_HEADER_ONLY)
template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                            fmt::format_args, fmt::detail::locale_ref);
#endif
