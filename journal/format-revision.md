# The format revision of 0.4.0

## Problem

A design review found that the formats could not take the planned features, least of all in parallel.

- Checkpoints were concatenated structs. Optional parts were found by marker values or by the bytes that remained.
- Three mechanisms selected a replay rule: `RuleVersion`, message flags and zero fields. Services could not even see the first.
- An Enter had one spare bit, and a response one spare outcome.
- An engine dropped the rest of a command after an unknown message, and took an unknown event for a control. The gateway sent every
  time in force but day as IOC. Replicas of two builds would have diverged silently.

[docs/formats.md](../src/wire/README.md) has the result.

## Checkpoint sections

| Option | Verdict |
|---|---|
| Protobuf or FlatBuffers | The large tables are copied on write, straight into the checkpoint's buffer, and replicas hash the bytes. Neither library allows the first |
| Look sections up by tag | Changes every `load_state`, and allows two encodings of one state |
| **Read sections in the order of saving** | A section header is the only change. A test of all tags and versions precedes the load |
| Skip unknown sections | Wrong for replicated state: the replica would diverge |
| Write the flat layout under old rules | Keeps a second writer in the product |

Each first version of a section is exactly the old payload. So the reader of the old layout only inserts headers, with the released
sizes as literals, and `released_log_test` removes them again and still compares with the digests that each release computed. No digest
changed. The test also converts the state back at every seventh command, and requires equal bytes.

A first version tested `WireValue` before `CheckpointPart` in one overload. GCC accepted that and Clang did not, which broke
clang-tidy on main for half an hour.

## Unknown input

The test is in `ServiceMachine`, in the loop that already counted a command's messages, so it covers both groups and every tool that
replays a log, and no part of a bad command applies. The leader's receiver already walked each segment, and now uses the same table.

Unknown *values* get a refusal and not a stop. That is deterministic, because a later release may give a value a meaning only under a
later rule version, at which the older replica has already stopped. A stop would have let one gateway's bad byte end a group.

## Requests and responses

| Option for the Enter | Verdict |
|---|---|
| Grow to 48 bytes | A second cache line on a ring, and about a seventh more log |
| Use the constant high bits of the two ASCII letters | Compatible, but gives 8 bits in four places |
| Keep the type, and select the layout by rule version | A message that is queued across an activation is misread, and so is a log by any tool |
| Send every new order type as a longer message | Post-only is a market maker's ordinary order, so the log would grow |
| **A new type with both letters in one byte** | One whole policy byte and 6 free bits. The old type converts on replay |

A Replace had a whole byte for its IOC flag, whose two values are the policy's, so it keeps its type.

No response has both a price and an original order id. One field now holds either, which frees the instrument, 16 bits of code and 8
of outcome. Under old rules the engine converts each response in place, so the output of released logs is identical.

`AdminRequest` had 16 bytes that were always zero: its event's two sequences. Using them keeps the size, the stored batches and each
request's hash. `AccountLedger` did not grow: only net limits need that next, and snapshots would have paid for it now.

The request counter is in the state and output of released logs, so it cannot be deleted. It runs only under the old rules, and the
activation of the new ones zeroes it, which frees 12 bytes of the account's cache line.

## Cost

Log bytes for each order: `kestrel bench --rate 20000 --duration 5 --seed 7 --batch-delay-us 2000` on copies of one `small` cluster,
alternately, counting every entry with its header.

| | 0.3.1 | After |
|---|---|---|
| Engines | 38.42, 38.34, 38.37 | 38.38, 38.33, 38.40 |
| Sequencer | 13.58, 13.54, 13.55 | 13.67, 13.49, 13.69 |

The sequencer's figure follows each run's share of trades; its messages are unchanged.

`node_benchmark`, with instructions from Callgrind and times from three alternating runs on a machine at load 50. The second build
also has the new logins and the split of `Account`.

| For each request or report | Instructions, 0.3.1 | After | ns, 0.3.1 | After |
|---|---|---|---|---|
| Gateway | 2,131 | 2,126 | 778, 759, 679 | 806, 645, 739 |
| Engine leader | 1,083 | 1,108 | 431, 422, 401 | 426, 403, 359 |
| Engine backup | 1,067 | 1,090 | 400, 360, 366 | 392, 382, 357 |
| Sequencer leader | 995 | 997 | 455, 412, 408 | 446, 456, 443 |

An engine runs 2% more instructions, which these times cannot resolve. Of the leader's 25, unpacking the two letters takes 9, the
response's instrument and the test for the old layout 10, and the test for unknown input 4. The counter's removal saved 8, and the
rest is spread over the policy test and the loop.

Giving each frequent request a constant size, instead of a lookup in the size table, removed 6 instructions there and added as many
in the loop, so it was dropped. Not tried: keeping the letters packed in the engine's `Order`, which needs a second version of that section.

Instruction counts missed a cost in latency. `bench --profile pinned --rate 3000000 --duration 10` on rings, five alternating runs
on an idle 32-core machine, with all changes through f677a83; no run had a violation or a refusal:

| µs | 0.3.1 | f677a83 |
|---|---|---|
| Accept p50 | 4.15, 3.8, 3.5, 4.0, 3.6 | 4.5, 4.15, 4.45, 4.05, 3.95 |
| Accept p99 | 38, 29, 26, 29, 27 | 45, 54, 52, 44, 50 |
| Round trip p99 | 211, 158, 163, 147, 158 | 195, 184, 230, 202, 227 |

The new logins, this revision and the split of `Account` are all in that build. The difference did not reproduce in a bisection, with six
alternating 5 s runs of each commit on an idle machine whose host was noisier:

| Commit | Accept p99 | Median p50 |
|---|---|---|
| 0.3.1 | 155, 123, 141, 78, 35, 96 | 4.6 |
| c466106, the logins | 89, 83, 285, 58, 62, 38 | 4.4 |
| b1cd96d | 57, 60, 66, 75, 52, 46 | 4.65 |
| a2642da | 77, 104, 48, 58, 51, 59 | 4.5 |

The gateways and responders took the same time a request, and the leaders 10% less. No cause was shown; [long stalls](long-stalls.md)
has what slow orders wait for now.

## Rolling upgrades

They have [their own entry](rolling-upgrades.md).
