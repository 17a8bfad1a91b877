# Reserves in the formats

[The revision of 0.4.0](format-revision.md) left space for later features, and gave each feature its own codes, so that they could be built in parallel. This is their state in 0.4.1.

## Free space

A zero keeps today's meaning in all of the space below.

| Struct | Space | Allocated to |
|---|---|---|
| `EnterRequest` | `self_trade_prevention` 3 | Decrement both orders |
| | High 4 bits of the attributes' last byte; top bit of each price | Free |
| Extended Enter and Replace | `reserved`, and the top 12 bits of `minimum_quantity` | Display quantity (20 bits) and seconds to live (17). An Enter can grow by 8 bytes, starting with the self-trade group (16) |
| Engine's `Order` | None: `OrderFlags` has policy bits 0, 1 and 3-6 | Other terms go in a table by order index |
| `OrderResponse` | `outcome` 9 and 10 | Refilled and decremented. `code` has 16 bits, and `quantity` 4 free ones |
| `TradeReport` | Top 12 bits of `quantity` and of `chain_quantity` | Free. The journal keeps every bit |
| `EngineAccount` | 8 bytes of `superseded_requests`, since rule version 3 | Free |
| `AccountLimits` | 2 bytes of padding; 16 more fit an event | Free |
| `AccountLedger` | 1 byte of padding | Free |
| `Instrument` | 12 more bytes fit an event | Free. Limits, phases and collars are events of their own |
| `AdminRequest` | `operator_id` | The authenticated operator; 0 is `admin_token` |
| | `reserved`, 9 bytes | Free |

## Ranges of codes

| Feature | `MessageType` | Account events | Reference events | `SectionTag` | `RequestStatus` | `RejectReason` |
|---|---|---|---|---|---|---|
| Order types | 48-55 | | | 100-109 | | 0x110-0x117 |
| Market data | 64-71 | | 72-75 | 110-119 | | |
| Auctions and halts | 72-79 | | 76-83 | 120-129 | 32-39 | 0x118-0x11F |
| Net limits and positions | 80-87 | 16-23 | 84-87 | 130-139 | 40-47 | 0x120-0x127 |
| Firms and operators | 88-95 | 24-31 | 88-103 | 140-149 | 48-63, 80-87 | 0x128-0x12F |
| Breaks and the order record | 96-103 | 32-35 | 104-107 | 150-159 | 64-71 | |
| Engine sets and placement | 104-111 | 36-39 | 108-111 | 160-169 | 72-79 | 0x130-0x137 |
| A segment or log entry of packed trades | 254 | | | | | |

## What rule version 4 changed

The genesis has the rule version. A creation supersedes earlier settings of its subject, and a call or uncross those of the other scope. A change of firm or operator restarts a pending withdrawal. A change of firm is recorded, and is a control (`kAccountMoved`). A deleted login keeps its firm, and a login has its generation. A repeated kill names its firm. A usage measurement excludes later trades, and a gross account that can have no order retains only its fills. A transfer has its id's text (`TransferRequest`), and a secret claim a sequence. An instrument import reports every refusal. The sequencer resolves the symbol of a restriction or cancel, and reports a dropped audit row. The sequencer keeps an account's earlier runs. A break resets the last price (`kLastPriceSet`), a listing keeps its reference price, and a new generation a call's duration. Log segments have version 4, checkpoints are compressed, a journal row holds a whole trade, and audit lines state their offset. The sequencer and the genesis have each account's highest executed order id of the day. A break has a context, and cancels orders above a limit. An engine's account has a checksum of its expired orders. Halts, bands and filtered cancels are paged, and a command can finish after its confirmation. Datagram kinds 239, 242-243 and 246-247.
