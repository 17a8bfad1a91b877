# The optimized build

## Problem

A gateway's profile is flat: no function has more than a few percent of its time. Code layout, inlining across files and direct calls
gain more there than any one change of the source.

## Options

An earlier study of 0.3.1 compared compilers with `node_benchmark`, in ns a request at a gateway:

| Build | Runs |
|---|---|
| GCC 12 `-O2` | 511, 549, 549, 585 |
| GCC `-O3` | 457, 484, 466, 510 |
| GCC, x86-64-v3 | 489, 484, 474, 504 |
| GCC, profile and LTO | 488, 507, 586, 560 |
| Clang 19 `-O2` | 482, 536, 559, 566 |
| **Clang 19, profile and ThinLTO** | 413, 448, 387, 549 |

x86-64-v3 is left out, so the package runs on every host that 0.3.1 ran on. Its gain on top of the profile was not measured.

The chosen build alone, at 3M orders/s on rings with 10 gateways and 5 engines, in three alternating 3 s runs on 32 idle vCPUs:

| | GCC `-O2` | Optimized |
|---|---|---|
| Accept p50, µs | 3.5, 3.6, 3.2 | 2.9, 3.0, 3.0 |
| Gateway, ns a request | 1,644, 1,649, 1,653 | 1,375, 1,382, 1,424 |
| Leader | 464, 413, 441 | 377, 361, 350 |
| Responder | 795, 887, 730 | 663, 782, 738 |

## Where the profile comes from

| Option | Result |
|---|---|
| A committed profile | One compilation and no training. It has 3 MB, and each edited function silently loses its part. Not built |
| **Train in each build** | Chosen. The profile is named after the instrumented executable, so it cannot be stale. The order path is compiled twice |
| Train with `node_benchmark` | Deterministic, but it has no event loop, rings or sockets. Not built |

Code that the training never runs is optimized for size, so the training also has sweeps, sockets and `fsync`. It has no faults.

## What failed

- Clang mangles fmt's `vformat_to` differently from GCC, so the `extern template` that saves 5 s a file did not link against libfmt.
  `core/fmt_instantiation.cpp` defines it.
- With `-flto=thin` alone, the installed client library would hold only bitcode. It has fat objects, and the package test links it with GCC.
