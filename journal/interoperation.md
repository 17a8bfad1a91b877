# Interoperation with independent implementations

Our codecs and tests share one reading of the specifications, so they can share a mistake. These checks ran once,
on loopback, with drivers that are not in the repository. Only the tshark check is a test.

| Implementation | Check | Result |
|---|---|---|
| tshark 4.0 | SoupBinTCP and MoldUDP64 under `kestrel bench` | No malformed packet; every stream sequence is present |
| Nassau a60d6c5, SoupBinTCP client | Wrong password, login, seven requests, 2.5 s of heartbeats, logout, resume at 2, takeover | Expected reports; the replay is byte-identical; End of Session arrives |
| Nassau, SoupBinTCP server | Both of our clients log in, send a query and get End of Session | Fields agree, and both stop |
| Nassau, MoldUDP64 client | Joins before the first event and reads a bench run | 1,460 of 1,460 events, once and in order; no retransmit request |
| nasdaq-protocols e7d653e, SoupBinTCP client | Login, enter, cancel, query, heartbeats, wrong password, sequence 0 | Works. Its code generator's imports were stubbed, and `attrs.field` adapted to Debian's version |
| wireshark-lua f444c876, OUCH 5.0 | Dissects the Nassau session | Fields of `O U X Q` and `S A U C E J Q` agree. It does not know Mass Cancel or its reply, so those have no independent check |
| omi-data-packets | Our Python codec decodes and encodes the Enter, Accepted, Cancel and Canceled samples | Byte-identical |

Juncture parses only ITCH, which Kestrel does not publish.

No check found a mismatch to fix. The known deviations all come from authenticating the internal stream:

- Heartbeats before a generation's first event had a trailer after a count of 0. Nassau ignored it and Wireshark
  flagged it. They now hold a placeholder message ([specification-review.md](specification-review.md)).
- Later heartbeats repeat the last event, which Nassau skips as a duplicate.
- Retransmit requests are authenticated and not in MoldUDP64's format, so a third-party receiver cannot fill a gap.
