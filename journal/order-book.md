# The order book's layout

## Problem

An engine must match above 10M requests/s on a core, list an account's orders at each fence, and
take a checkpoint without a long stall.

## Decisions

Chosen by reasoning. [order-indexes.md](order-indexes.md) later replaced the first three.

- **Orders in one array of 64-byte slots**, linked by index into their price level. A checkpoint is
  then a copy, and equal histories give equal bytes, so its hash is the state digest. The accounts'
  id tables and the level trees are rebuilt on load. The first version also linked each account's
  orders; [memory-access.md](memory-access.md) says why that lost.
- **Levels in a B-tree** on a pool allocator. A sorted vector is simpler and quick near the best
  price, but a 0.0001 tick within a 10% band allows 200,000 levels, and an insert would move them
  all. An array indexed by tick would need that many slots for each of 600 instruments.
- **Circular lists with a flag on the first order.** Only removing a level's first order touches the
  tree; every other cancel is a hash lookup and four stores.
- **An execution count per account and engine**, returned with each fence reply. A stream sequence
  would be the obvious cursor for missed executions, but clients get executions from the engine,
  before they have a sequence. Delivering them from the stream instead would let the cancel of an
  IOC remainder overtake its fills. With counts, a gateway knows exactly how many reports to find,
  and none when the client missed nothing.
- **The kill switch cancels before it fences**, so that the previous owner can still report the
  cancels to its client.
- **Day roll is one event per account.** A single global event would change `filled` outside the
  account's `previous_sequence` chain, and every replay would need a special case for it.

The property test compares every execution and cancel with a linear-search book, across checkpoints.
