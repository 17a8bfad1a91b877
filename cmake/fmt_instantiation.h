// Included before every source file of this project's own build; it is not installed.
//
// fmt 9 compiles its whole formatter into each file that calls spdlog or fmt::format_to, which
// takes about 5 s a file. libfmt exports the same instantiation.
#pragma once

#include <fmt/core.h>

#if FMT_VERSION / 10000 == 9 && !defined(FMT_HEADER_ONLY)
extern template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                                   fmt::format_args, fmt::detail::locale_ref);
#endif
