/* One account's engine set, with two engines and two gateways.
 *
 * Properties:
 *   - within_balance (P1): an accepted order keeps resting plus executed amounts within the balance,
 *     and so does a withdrawal.
 *   - single_owner (P2): when an epoch spends, each engine rejects by epoch the orders of every
 *     earlier one that may send there.
 *   - within_set: an engine accepts only the orders of an account whose set has it.
 *   - counters_are_final: a grant that omits an engine carries that engine's true counters.
 *
 * The desk changes the set at any time. An added engine is in it at once, and a removed one leaves
 * at the next open; both void the account's epoch. The removed engine then drops the owner and
 * reports its counters. Until they commit, a grant fences it without becoming its owner.
 *
 * An order has the amount 1, and may go to either engine, which stands for any placement of the
 * instruments. A gateway sees the stream at any lag, and may pause for good. Each channel is
 * ordered, with unbounded delay. The desk makes ACTION_COUNT changes of the set, ends DAY_COUNT
 * days, and takes the action of the SCENARIO once.
 *
 * Not modeled: net mode, whose counters travel with these; holds; restated orders; added engines.
 *
 * scripts/check-models runs each SCENARIO, and each MUTANT, which it must reject.
 */

#define LOGINS 1
#define WITHDRAWAL 2
#define SET_BALANCE 3
#define KILL 4
#define BREAK 5

#define NONE 0
#define NARROW_DURING_DAY 1
#define NARROW_AT_CLOSE 2
#define OMIT_BEFORE_REPORT 3
#define FORGET_COUNTERS 4
#define KEEP_OWNER 5
#define OWN_LEAVING_ENGINE 6

#define BALANCE 1
#define NO_OWNER 2
#define BOTH 3
#define HAS(engines, engine_id) (((engines) >> (engine_id)) & 1)
#define LINK(gateway_id, engine_id) (2 * (gateway_id) + (engine_id))

mtype = { ORDER, FENCE, OWNERLESS_FENCE, FENCE_REPLY, RELEASE };
mtype = { CLOSE, OPEN, REMOVE, CONTROL, KILL_ACCOUNT, BREAK_TRADE };
mtype = { TRADE, BROKEN, COUNTERS, CLOSED };

/* The state after one event of the stream. */
typedef Stream {
  byte sequence; /* Counts the controls and opens. */
  byte balance;
  byte filled;
  byte consumed;
  byte epoch;
  byte void_epoch;
  byte engines;
  bit is_open;
}

typedef Gateway {
  Stream view;
  byte epoch; /* 0 before its first grant. */
  byte engines;
  byte unfenced_engines;
  byte net_reserved;
}

typedef Engine {
  byte epoch;
  byte owner;
  byte control_sequence;
  bit is_open;
  byte net_reserved;
  byte execution_count;
  byte resting_amount;
  bit lacks_balance; /* It has yet to apply the lowered balance. */

  /* At the sequencer. */
  bit is_leaving;
  byte final_reserved;
  byte final_count;
}

Stream stream;
Gateway gateways[2];
Engine engines[2];
byte next_engines = BOTH;
byte unclosed_count;
byte breakable_engines; /* Those with a trade of the day in the stream. */
bit is_break_pending;
bit has_acted;
byte action_count, day_count, grant_count, order_count;
byte true_exposure;
byte epoch_sets[GRANT_COUNT + 2]; /* The engines at which each epoch has asked to be the owner. */

chan to_engine[4] = [GRANT_COUNT + ORDER_COUNT] of { mtype, byte, byte }; /* epoch, stamp */
chan to_gateway[4] = [GRANT_COUNT + ORDER_COUNT] of { mtype, byte, byte }; /* epoch, amount */
chan commands[2] = [3 * DAY_COUNT + 2] of { mtype, byte };
chan reports[2] = [2 * DAY_COUNT + ORDER_COUNT + 2] of { mtype, byte, byte };

/* Each is assigned before its use within one d_step. */
hidden byte other, kind, first, second;
hidden byte within_balance, single_owner, within_set, counters_are_final;

#define own gateways[id]
#define engine engines[id]
#define IS_CLOSED (!stream.is_open && unclosed_count == 0)
#define IS_ACTIVE (own.epoch > 0 && own.epoch == own.view.epoch && own.unfenced_engines == 0 && \
                   own.epoch > own.view.void_epoch)
#define HAS_CREDIT (own.net_reserved - own.view.consumed + own.view.filled < own.view.balance)

inline apply_stream() {
  own.view.sequence = stream.sequence;
  own.view.balance = stream.balance;
  own.view.filled = stream.filled;
  own.view.consumed = stream.consumed;
  own.view.epoch = stream.epoch;
  own.view.void_epoch = stream.void_epoch;
  own.view.is_open = stream.is_open
}

inline check_single_owner(spending_epoch) {
  for (other : 0 .. 1) {
    for (first : 1 .. spending_epoch - 1) {
      single_owner = !HAS(epoch_sets[first], other) || engines[other].epoch > first ||
                     engines[other].epoch == first && engines[other].owner == NO_OWNER;
      assert(single_owner)
    }
  }
  skip /* A loop must not end a d_step. */
}

/* A login or a renewal. EngineSets::send_scope, and OwnershipState::start_epoch. */
inline grant_epoch() {
  grant_count++;
  stream.epoch++;
  own.epoch = stream.epoch;
  own.engines = stream.engines;
  own.unfenced_engines = 0;
  own.net_reserved = 0;
  epoch_sets[stream.epoch] = stream.engines;
  for (other : 0 .. 1) {
    if
    :: HAS(stream.engines, other) ->
       own.unfenced_engines = own.unfenced_engines | 1 << other;
       to_engine[LINK(id, other)] ! FENCE, own.epoch, 0
    :: !HAS(stream.engines, other) && engines[other].is_leaving && MUTANT != OMIT_BEFORE_REPORT ->
       own.unfenced_engines = own.unfenced_engines | 1 << other;
       to_engine[LINK(id, other)] !
           (MUTANT == OWN_LEAVING_ENGINE -> FENCE : OWNERLESS_FENCE), own.epoch, 0;
       epoch_sets[own.epoch] = (MUTANT == OWN_LEAVING_ENGINE -> BOTH : stream.engines)
    :: else ->
       counters_are_final = engines[other].final_reserved == engines[other].net_reserved &&
                            engines[other].final_count == engines[other].execution_count &&
                            engines[other].resting_amount == 0;
       assert(counters_are_final);
       own.net_reserved =
           own.net_reserved + (MUTANT == FORGET_COUNTERS -> 0 : engines[other].final_reserved)
    fi
  }
  skip
}

inline send_order(engine_id) {
  order_count++;
  own.net_reserved++;
  to_engine[LINK(id, engine_id)] ! ORDER, own.epoch, own.view.sequence
}

inline receive_response(engine_id) {
  to_gateway[LINK(id, engine_id)] ? kind, first, second;
  if
  :: first == own.epoch && kind == FENCE_REPLY ->
     own.net_reserved = own.net_reserved + second;
     own.unfenced_engines = own.unfenced_engines & ~(1 << engine_id)
  :: first == own.epoch && kind == RELEASE && !HAS(own.unfenced_engines, engine_id) ->
     own.net_reserved = own.net_reserved - second
  :: else
  fi
}

proctype run_gateway(bit id) {
end:
  do
  :: d_step { grant_count < GRANT_COUNT && (id == 0 || grant_count > 0) -> grant_epoch() }
  :: d_step { own.epoch > 0 && order_count < ORDER_COUNT -> apply_stream() }
  :: d_step { nempty(to_gateway[LINK(id, 0)]) -> receive_response(0) }
  :: d_step { nempty(to_gateway[LINK(id, 1)]) -> receive_response(1) }
  :: d_step {
       order_count < ORDER_COUNT && IS_ACTIVE && own.view.is_open && HAS_CREDIT &&
       HAS(own.engines, 0) -> send_order(0)
     }
  :: d_step {
       order_count < ORDER_COUNT && IS_ACTIVE && own.view.is_open && HAS_CREDIT &&
       HAS(own.engines, 1) -> send_order(1)
     }
  /* The sequencer commits a decision only under the current epoch and after every control. */
  :: d_step {
       SCENARIO == WITHDRAWAL && !has_acted && IS_ACTIVE && HAS_CREDIT &&
       own.epoch == stream.epoch && own.view.sequence == stream.sequence ->
       has_acted = true;
       stream.balance--;
       own.view.balance--;
       within_balance = true_exposure <= stream.balance;
       assert(within_balance);
       check_single_owner(own.epoch)
     }
  od
}

inline cancel_orders() {
  if
  :: engine.resting_amount > 0 && engine.owner != NO_OWNER ->
     to_gateway[LINK(engine.owner, id)] ! RELEASE, engine.epoch, engine.resting_amount
  :: else
  fi;
  engine.net_reserved = engine.net_reserved - engine.resting_amount;
  true_exposure = true_exposure - engine.resting_amount;
  engine.resting_amount = 0
}

inline apply_request(gateway_id) {
  to_engine[LINK(gateway_id, id)] ? kind, first, second;
  if
  :: kind != ORDER && first > engine.epoch ->
     engine.epoch = first;
     engine.owner = (kind == FENCE -> gateway_id : NO_OWNER);
     to_gateway[LINK(gateway_id, id)] ! FENCE_REPLY, first, engine.net_reserved
  :: kind != ORDER && first <= engine.epoch
  :: kind == ORDER && first == engine.epoch && engine.owner == gateway_id && engine.is_open &&
     second >= engine.control_sequence ->
     engine.net_reserved++;
     engine.resting_amount++;
     true_exposure++;
     within_balance = true_exposure <= stream.balance + engine.lacks_balance;
     within_set = HAS(stream.engines, id);
     assert(within_balance);
     assert(within_set);
     check_single_owner(engine.epoch)
  :: else -> to_gateway[LINK(gateway_id, id)] ! RELEASE, first, 1
  fi
}

inline apply_command() {
  commands[id] ? kind, first;
  if
  :: kind == CLOSE -> cancel_orders(); engine.is_open = false; reports[id] ! CLOSED, 0, 0
  :: kind == OPEN -> engine.is_open = true; engine.control_sequence = first
  :: kind == CONTROL -> engine.lacks_balance = false; engine.control_sequence = first
  :: kind == BREAK_TRADE -> engine.execution_count++; true_exposure--; reports[id] ! BROKEN, 0, 0
  :: kind == KILL_ACCOUNT || kind == REMOVE ->
     if
     :: kind == KILL_ACCOUNT && first > engine.epoch -> cancel_orders()
     :: else
     fi;
     if
     :: first >= engine.epoch && (kind == KILL_ACCOUNT || MUTANT != KEEP_OWNER) ->
        engine.epoch = first;
        engine.owner = NO_OWNER
     :: else
     fi;
     if
     :: kind == REMOVE -> reports[id] ! COUNTERS, engine.net_reserved, engine.execution_count
     :: else
     fi
  fi
}

/* The sequencer's part. */
inline apply_report() {
  reports[id] ? kind, first, second;
  if
  :: kind == TRADE ->
     stream.filled++;
     stream.consumed++;
     breakable_engines = (SCENARIO == BREAK -> (breakable_engines | 1 << id) : 0)
  :: kind == BROKEN -> stream.filled--; is_break_pending = false
  :: kind == CLOSED -> unclosed_count--
  :: kind == COUNTERS && engine.is_leaving ->
     engine.is_leaving = false;
     engine.final_reserved = first;
     engine.final_count = second
  :: else
  fi
}

proctype run_engine(bit id) {
end:
  do
  :: d_step { nempty(to_engine[LINK(0, id)]) -> apply_request(0) }
  :: d_step { nempty(to_engine[LINK(1, id)]) -> apply_request(1) }
  :: d_step { nempty(commands[id]) -> apply_command() }
  :: d_step { nempty(reports[id]) -> apply_report() }
  :: d_step {
       engine.resting_amount > 0 ->
       engine.resting_amount--;
       engine.execution_count++;
       reports[id] ! TRADE, 0, 0
     }
  :: d_step {
       !has_acted && HAS(breakable_engines, id) ->
       has_acted = true;
       is_break_pending = true;
       commands[id] ! BREAK_TRADE, 0
     }
  od
}

inline send_commands(command, operand) {
  commands[0] ! command, operand;
  commands[1] ! command, operand
}

/* EngineSets::apply_change, for the new set in `second`. An account that has had no epoch has no counters. */
inline change_engines() {
  if
  :: second != stream.engines -> stream.void_epoch = stream.epoch
  :: else
  fi;
  for (other : 0 .. 1) {
    if
    :: HAS(second, other) -> engines[other].is_leaving = false
    :: !HAS(second, other) && HAS(stream.engines, other) && stream.epoch > 0 ->
       engines[other].is_leaving = true;
       commands[other] ! REMOVE, stream.epoch
    :: else
    fi
  }
  stream.engines = second
}

inline request_engines(requested_engines) {
  action_count++;
  next_engines = requested_engines;
  if
  :: stream.epoch == 0 || MUTANT == NARROW_DURING_DAY || MUTANT == NARROW_AT_CLOSE && IS_CLOSED ->
     second = next_engines
  :: else -> second = stream.engines | next_engines
  fi;
  change_engines()
}

init {
  atomic {
    stream.balance = BALANCE;
    stream.engines = BOTH;
    stream.is_open = true;
    engines[0].owner = NO_OWNER;
    engines[1].owner = NO_OWNER;
    engines[0].is_open = true;
    engines[1].is_open = true;
    run run_gateway(0);
    run run_gateway(1);
    run run_engine(0);
    run run_engine(1)
  }
end:
  do
  :: d_step { action_count < ACTION_COUNT && next_engines != 1 -> request_engines(1) }
  :: d_step { action_count < ACTION_COUNT && next_engines == 1 -> request_engines(2) }
  :: d_step { action_count < ACTION_COUNT && next_engines != BOTH -> request_engines(BOTH) }
  :: d_step {
       day_count < DAY_COUNT && stream.is_open ->
       day_count++;
       stream.is_open = false;
       unclosed_count = 2;
       send_commands(CLOSE, 0)
     }
  :: d_step {
       IS_CLOSED && !is_break_pending ->
       second = next_engines;
       change_engines();
       true_exposure = true_exposure - stream.filled;
       stream.filled = 0;
       breakable_engines = 0;
       stream.is_open = true;
       stream.sequence++;
       send_commands(OPEN, stream.sequence)
     }
  :: d_step {
       SCENARIO == SET_BALANCE && !has_acted ->
       has_acted = true;
       stream.balance--;
       stream.sequence++;
       engines[0].lacks_balance = true;
       engines[1].lacks_balance = true;
       send_commands(CONTROL, stream.sequence)
     }
  /* A later grant stands for the reinstatement too. */
  :: d_step {
       SCENARIO == KILL && !has_acted ->
       has_acted = true;
       stream.epoch++;
       send_commands(KILL_ACCOUNT, stream.epoch)
     }
  od
}
