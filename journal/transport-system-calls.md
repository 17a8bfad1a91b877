# What one hop costs, and how the event loop reads

**Problem.** A loopback UDP send costs about 5 us, because the sender also runs the receiver's network stack. An
order needs at least two hops within 20 us. All figures are medians in us from three alternating runs of a
throwaway probe, on two pinned CPUs of an AMD EPYC virtual machine.

## Sockets

Raw sockets, 256 bytes, on a nearly idle machine.

| Variant | Send | One way | Decision |
|---|---|---|---|
| `sendto`; receiver spins on `epoll_wait`, then `recvmmsg` | 4.9 to 5.4 | 5.9 to 6.2 | |
| Receiver spins on `recvmmsg`, without epoll | 4.8 to 5.1 | 5.2 to 5.5 | Adopted: 0.7 us |
| That, with `IP_PMTUDISC_DO` | 4.9 to 5.1 | 5.2 to 5.3 | Wrong guess: skipping IP id generation gains nothing measurable |
| No epoll, connected sender | 4.5 to 4.6 | 4.7 to 4.9 | Adopted: 0.5 us |
| That, with `recv` instead of `recvmmsg` | 4.2 to 4.6 | 4.1 to 4.4 | See below |

Connected sockets rule out one `sendmmsg` for several peers. That was not measured: it can save only the system
call entry, and a whole empty `epoll_wait` takes 0.2 us, less than connecting gains.

`recvmmsg` looks for a second datagram before it returns the first. Plain `recv` cannot report GRO segment sizes or
a tool's address, so a spinning node instead asks `recvmmsg` for one message and grows the batch fourfold while
there is a backlog. That recovers only part of the 0.5 us, as the first two rows below show.

## The finished transport

With authentication, while compilers at idle priority loaded the machine.

| Variant | Send | One way |
|---|---|---|
| UDP, 200 B, batch of 64 | 5.2 to 5.3 | 6.0 to 6.2 |
| UDP, 200 B, batch starting at 1 | 5.2 to 5.3 | 5.8 to 6.1 |
| UDP, sleeping receiver | 6.3 to 7.7 | 29 to 30 |
| Ring, 200 B | 0.23 to 0.25 | 0.96 to 0.98 |
| Ring, sleeping receiver | 7.3 to 19.6 | 28 to 31 |
| 16 packets at MTU 1,500, one call each | 81 to 84 | 82 to 85 |
| The same with GSO and GRO | 11.2 to 11.9 | 16.0 to 16.4 |

- GSO needs equal segments, but packets of whole messages differ by a few bytes. Padding those within 255 bytes of
  the MTU makes them equal. Only they wait for a burst, so a small order is never delayed.
- A ring gains nothing when its consumer sleeps, because the wake-up dominates. The wake-up is an empty datagram
  rather than a futex, since a sleeping node must wait on its sockets too.
- Each ring has one producer. A shared queue for each consumer would be cheaper to poll, but a producer paused
  between claiming and publishing a slot would block all the others.

## Reasoned, not measured

- In `yield` mode the loop also yields after a round with input, unless a batch was full. A node that is never idle
  would otherwise keep a shared CPU for a whole time slice.
- A node grows its descriptor table before it starts threads, because later growth waits for an RCU grace period.
