# Letting new orders go first

Figures are accept p50 / p99 in microseconds at 3M orders/s, from runs of 2 to 4 s on a 32-vCPU
virtual machine. Where several are listed, the configurations ran alternately. The host's speed
drifted by a third within minutes, so compare only within a row.

## Problem

After [pacing](pacing.md), `pinned` over UDP was at 120 / 467 against a floor of 48 / 238. Its
gateways were never idle: 34% of their time went to TCP writes (8.5 us each), 24% to UDP sends (4.7
us each) and 11% to TCP reads. An order waited behind all the writes that were due. A leader applied
200 us of committed entries in one step, so transit had a p90 of 70 us.

## Options

| Change | Without | With | Kept |
|---|---|---|---|
| Write once all busy engines have answered, one session a poll; responses every 800 us | 122 / 525 | 126 / 870 | Yes. It halves the writes, but showed a gain only with the next row |
| The leader applies a 32nd of its backlog in each poll | 123 / 442, 114 / 371 | 90 / 294, 93 / 416 | Yes. The first attempt at this was lost in the noise of other faults |
| Logins placed on gateways by load | 90 / 294, 93 / 416 | 89 / 310 | Yes, although it is within the noise on `pinned`: the busiest gateway had 2.3 times the load of the idlest |
| One multicast datagram for all three engines (commit b549d28) | 83 / 269, 74 / 410, 90 / 240 | 87 / 410, 92 / 2,611, 102 / 538 | No |
| The same on `fleet`, in groups of four and of eight | 181 / 858 | 275 / 2,304; 192 / 1,037 with a late generator | No |
| Reno instead of the host's BBR on client connections | 89 / 349, 79 / 384, 88 / 262 | 83 / 269, 74 / 410, 90 / 240 | No: within the noise |
| Read clients between 4 KB datagrams of responses and stream | 83 / 269, 74 / 410, 90 / 240 | 82 / 285, 88 / 256, 85 / 269 | No: within the noise |
| One extra write for each 20 us between polls, not each 40 | 78 / 203, 82 / 269 | 83 / 256, 89 / 358 | No. It saves 20 to 70 us of the median round trip |
| 13 gateways and 2 engines | 78 / 203, 82 / 269 | 79 / 352, 91 / 358 | No |
| On `fleet`, no yield while writes are due | 240 / 973, 288 / 858 | 259 / 896, 333 / 1,536 | No |

Two pacers in series, for responses and for writes, had cost a wait each. Now the engines' pacers for
one gateway share a phase, and the gateway writes as soon as the last busy engine has answered. A
second timer with a fixed offset was rejected on paper: a response that just missed it would wait a
whole period.

Writing one session a poll had a cost elsewhere. With 40,000 connections, reports queued behind
thousands of heartbeats, and at 300,000 orders/s the median round trip rose from 0.9 to 5.2 ms.
Heartbeats now wait up to half their interval while reports are due, which gave 0.8 ms.

## Wrong guesses

- Multicast was expected to win. One send to three members cost 7.3 us, against about 9 for the 2.2
  unicast sends that a batch needed. The gateway's socket wait fell from 25 to 22 us, but it then sent
  smaller batches, and each leader had a second socket to poll and larger datagrams to copy. A socket
  filter that discarded datagrams without a packet for the member was part of the design.
- Bursts were blamed for p99. With them switched off, the p99 of the socket wait (86 us) and of the
  risk check (47 us) over shared memory did not change.
- A small MTU seemed to triple p99. Full datagrams had no room for commit times, so their orders were
  stamped with the time of the paced send. They now keep room for 24.

## What remains

A gateway and a leader each send as often as they can, so both are always busy, and a gain in one
moves the queue to the other. In cores, for the ten gateways: UDP sends 2.8, TCP writes 1.9, TCP
reads 0.5, pure TCP acknowledgements 0.8, other system calls and polling 2.0, Kestrel's own code 1.9.
No instruction of that code has more than 1% of the samples.

The acknowledgements are sent inside `recvmsg`, for every second small segment, and no socket option
defers them. Reading with `MSG_PEEK` would avoid them, but by the measured costs its second system
call would take back two thirds of the gain. It was not built.

Over shared memory the median of 34 us is: the client's `send` up to the kernel's timestamp 4 to 5,
socket wait 14, risk check 5, transit 2, commit and apply 7. The roofline's TCP probe needs 6 us for
one idle hop. The rest of the socket wait is queueing behind steps that cannot be interrupted: a
write (9 us), a stream datagram (12 us) or a batch of responses (17 us). Reaching 20 us takes a
gateway thread that does nothing else, and this machine has no CPUs left for it.

## The same comparison on a second machine

Three alternating 3 s runs of `08b3b94`, on a host with other background work. The baseline was overloaded in
`fleet` every time, and had a p99 of 1.6 ms to 1.8 s in `pinned`.

| | Accept p50 / p99 | Best floor of five or six |
|---|---|---|
| `fleet`, UDP | 173 / 544, 179 / 576, 168 / 736 | 72 / 168 |
| `pinned`, UDP | 62 / 237, 82 / 358, 66 / 3,635 | 42 / 119 |
| `pinned`, shm | 26 / 136, 28 / 149, 26 / 112; 22 to 27% under 20 us | 1.1 / 27 |

Runs of 60 s have a p99 1.3 to 2.2 times that of 8 s runs. The cause was not found.
