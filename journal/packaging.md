# Packaging and monitoring checks

- **One .deb.** It is 3 MB with the client library, so a separate -dev package would gain little. Library
  dependencies come from `dpkg-shlibdeps`; the headers' dependencies are only suggested.
- **Two executables.** As a subcommand, the FIX adapter would load QuickFIX into every node.
- **FetchContent builds only the client** (25 build steps instead of 260), and so needs no server dependency.

Checked once, beyond `test_package.py` and `test_monitoring.py`:

| Check | Result |
|---|---|
| `apt install` of the .deb in a minimal Debian 12 root, then `kestrel bench` | 14,348 acks, no violation |
| FetchContent and pip from a local git URL | Each client's example had its order accepted |
| The same with `KESTREL_BUILD_SERVER`, installed, then `kestrel bench` | No violation |
| Prometheus 2.42 with the example files | 14 targets up and no alert. After killing two replicas, NodeDown and GroupHasNoLeader fired |

Checked again for 0.4.0, with the GCC build, in a new minimal Debian 12 root:

| Check | Result |
|---|---|
| `apt install` of the .deb, then `kestrel bench` with a gateway pause and an engine crash | 29,895 acks, no violation or wrong refusal |
| The quickstart as an unprivileged user, then a restart | The printed output; the order and the limit were still there |
| `find_package`, FetchContent from a git URL, pip from a git URL, and a wheel | Each example had its order accepted |
| `apt purge` | No file remained |
| `scripts/demo` in a clone | Installed its packages and configured; the build was stopped, because it had no compiler cache |
| The same on the development host, in a clone on two CPUs | Both faults fired; 35,258 acks, no violation |

That found two faults. Neither the build's packages nor the .deb brought `python3`, which the demo and the examples run. And QuickFIX's licence was
installed directly in `/usr/share/doc`, because its rule preceded `GNUInstallDirs`.

`promtool check metrics` refused two metric names for their units, so `/metrics` now converts durations to seconds.
The corruption alert compares its counters with 0: corruption found at startup precedes the first scrape, where
`increase` would miss it.

The systemd units pass `systemd-analyze verify`, but have not run under a live systemd.
