# Reading the code against its specifications

Code and tests shared one summary of the protocols, so they could share its mistakes. A model that wrote none of
the code compared it with the originals: Nasdaq's OUCH 5.0 (revision 1.05), SoupBinTCP 3.00 and MoldUDP64 1.00,
Wireshark's `packet-moldudp64.c`, and the relevant parts of Debian 12's manual pages.

## Mismatches

| Source | Rule | What the code did | Fix |
|---|---|---|---|
| SoupBinTCP 2.2.5 | End of Session precedes the close | Closed the socket at once. With unread input Linux sends a reset and discards unsent output, so a busy client could lose its last reports and `Z`, and then take its accounts back | Half-close, and discard input for up to 2 s |
| OUCH 3.14 | The Mass Cancel answer echoes the request | Omitted the option Side. Both fixed layouts were right | Echoed; byte-level cases for both messages |
| OUCH 3.1 | System Event `S` means that orders are accepted | A login to a closed market got only `S` | `S`, then `E` |
| SoupBinTCP 1.3 | A heartbeat after at most 1 s | Accepted any `gateway.heartbeat_interval` | Refused above 1 s |
| MoldUDP64 | A count of 0 has no message blocks | Before a generation's first event, the trailer followed a count of 0 | A placeholder message |
| fsync(2) | A new name needs a sync of its directory | Missing for the cluster, audit and FIX directories and for an export | `core/directory.h`; a test traces `cluster init` |
| fsync(2) | So does a rename | A new generation archived data directories without one, so power loss could pair the new genesis with old journals | A sync after each rename |
| getrlimit(2) | SIGXFSZ ends the process by default | `kestrel` did not ignore it | Ignored; the write fails with EFBIG |
| stat(2) | `st_size` is the size of regular files only | Read a pipe as an empty file | An error that names the cause |

For the heartbeat there were three options. Silence before the first event would count as a gap at every gateway.
A real first event would shift every sequence. The placeholder has the number before the first event, which no
event ever has, so nothing else changes. A leader that cannot read its last event still sends a count of 0.

## Checked, with no change

| Topic | Behaviour |
|---|---|
| OUCH | Offsets and appendage rules of all 8 requests and the 8 reports in use; option tags; reject and cancel codes |
| SoupBinTCP | Framing, padding, login order, heartbeats only between whole packets |
| Partial writes | Gateway and both clients keep the remainder; file writes loop |
| EINTR | Retried, or an early return. This includes `epoll_wait` after SIGSTOP and SIGCONT, which needs no handler |
| ENOBUFS, EAGAIN | A counted loss for UDP, and a short write for the gateway's TCP |
| ICMP errors | A connected UDP socket returns an earlier packet's error instead of sending, so the send is repeated once |
| accept(2) | A pending network error is retried by the level-triggered listener; descriptor exhaustion backs off |
| Truncation | MSG_TRUNC and MSG_CTRUNC discard and count the datagram |
| SO_TIMESTAMPNS | CLOCK_REALTIME, of the *last* packet of a read. The socket-wait stage is thus a lower bound for earlier orders in that read |
| msync, fsync | A failure is permanent, evicts the cached pages and erases the marker; it is never retried |
| Signals | Blocked before the runtime starts threads, and taken by `sigwait`; the other handlers only set a flag |

Three deviations stay, and docs/protocol.md states each: a blank session name starts a new session, orders for
different engines can be accepted in either order, and payloads are limited to 1,024 bytes.
