/* One account's net exposure, set balances, mode switches and breaks, and its firm's credit. It has
 * one gateway, two engines, the sequencer and a lagging stream. exposure.pml has holds and takeovers.
 *
 * Properties:
 *   - within_balance (P1): an accepted order leaves its side's exposure within the balance. While a
 *     change of the balance or mode is unconfirmed, the earlier limit also suffices. Until a break
 *     is confirmed, the exposure may exclude what it has added.
 *   - count_is_exact: with nothing in flight, the gateway's exposure is the true one, so an order
 *     that fits is not refused.
 *   - within_firm_limit: the higher of the account's balance and use, plus the balance of a second
 *     account that spends all it gets, never exceeds the firm's limit. After a break, that holds
 *     at each grant of credit.
 *
 * Each order has quantity 1. An engine may refuse an order, rest it, or execute it at any permitted
 * price. A resting order may fill or be canceled at any time. Each channel is ordered, with
 * unbounded delay. The desk takes ACTION_COUNT actions of its SCENARIO.
 *
 * Not modeled: replaces, self-trades, kills and next-day balances.
 *
 * scripts/check-models runs each SCENARIO, and each MUTANT, which it must reject.
 */

#define DAY_ROLL 1    /* Net mode. The day ends, and the next starts. */
#define SET_LIMIT 2   /* The balance is lowered, or the mode is switched from gross to net. */
#define FIRM_GROSS 3  /* The balance is lowered, credit moves, or the other account gets a deposit. */
#define FIRM_NET 4    /* Likewise, in net mode. */
#define BREAK_GROSS 5 /* The balance is lowered, a trade is broken, or the other account gets a deposit. */
#define BREAK_NET 6   /* Likewise, in net mode, and with one takeover. */

#define NONE 0
#define CREDIT_RESERVE_PRICE 1
#define SELL_RESERVES_LIMIT 2
#define ORDER_CROSSES_DAY 3
#define ZERO_COUNTERS_AT_ROLL 4
#define CONFIRM_BY_ONE_ENGINE 5
#define SWITCH_WITHOUT_FENCE 6
#define RETAIN_NOTHING 7
#define MEASURE_FILLS_ONLY 8
#define MOVE_WITHOUT_RESERVING 9
#define MOVE_IGNORES_CONTROL 10
#define MOVE_FITS_ONE_SIDE 11
#define BREAK_IS_NO_CONTROL 12
#define BREAK_KEEPS_COUNTERS 13
#define BREAK_RETAINS_NOTHING 14
#define BREAK_RETURNS_CREDIT_TWICE 15
#define BREAK_IGNORES_FENCE 16

#define BALANCE 2 /* Also the firm's limit. */
#define MAX_PRICE 2
#define BUY 0
#define SELL 1
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define SIGNED(side, value) ((side) == BUY -> (value) : -(value))

mtype = { ORDER, FENCE, RESPONSE, TRADE, APPLIED, LIMIT, CLOSE, OPEN, MOVE, BREAK };

typedef Ledger {
  byte balance;
  bit is_net;
  bit is_closed;
  byte version;        /* Stands for the sequence of the newest control. */
  short carried;       /* The buys less the sells of earlier days. */
  byte earlier_filled; /* Their sum, and the broken value. */
}

typedef Engine {
  short counters[2];
  short gross;
  byte version;
  bit is_closed;
  byte resting_counts[2 * MAX_PRICE]; /* By side, then by price. */
  bit trade_side;
  byte trade_value; /* Of the newest execution, in a scenario with breaks. */
  bit has_break;
}

/* The gateway. */
Ledger view;
short counters[2];
short gross;
bit is_unfenced[2];
bit reserved_move;
bit has_taken_over;
bit is_break_fenced; /* A fence reply counts the break, as its match number shows. */
byte order_count;

Engine engines[2];

/* The sequencer. */
Ledger ledger;
short position;
byte filled; /* Of all days. */
byte other_balance;
byte retained;
byte unapplied_count;
short measured_counters[2];
byte move_version; /* 1 + the version of the decision in flight; 0 for none. */
byte action_count;
bit is_initialized;

/* The truth, which no rule reads. */
byte true_open[2];
byte true_filled[2];
byte old_balance;
bit is_unconfirmed;
byte broken_value; /* Of the only break; 0 before it. */
bit broken_side;
bit is_break_published;
bit is_break_confirmed;

chan requests[2] = [ORDER_COUNT + 2] of { mtype, bit, byte, byte, byte }; /* side, price, reserve price, version */
chan responses[2] = [2 * ORDER_COUNT + 2] of { mtype, short, short, short };
chan reports[2] = [ORDER_COUNT + 3] of { mtype, short, short };
chan commands[2] = [2] of { mtype, byte };
chan stream = [ACTION_COUNT + 1] of { mtype, Ledger };

/* Each is assigned before its use within one d_step. */
hidden byte kind, side, price, reserve_price, version, loop_index;
hidden short first, second, third, available;
hidden byte within_balance, count_is_exact, within_firm_limit;

#define TRUE_GROSS (true_open[BUY] + true_open[SELL] + true_filled[BUY] + true_filled[SELL])
#define TRUE_NET(side) (true_open[side] + true_filled[side] - true_filled[1 - (side)])
#define TRUE_EXPOSURE(side) (ledger.is_net -> TRUE_NET(side) : TRUE_GROSS)
#define TRUE_USE MAX(TRUE_EXPOSURE(BUY), TRUE_EXPOSURE(SELL))
#define CARRIED (MUTANT == ZERO_COUNTERS_AT_ROLL -> 0 : view.carried)
#define EXPOSURE(side) \
  (view.is_net -> counters[side] - SIGNED(side, CARRIED) : gross - view.earlier_filled)
#define AVAILABLE(side) (view.balance - EXPOSURE(side) - reserved_move)
#define IS_ACTIVE (!is_unfenced[0] && !is_unfenced[1] && !view.is_closed)
#define IS_IDLE(id) (len(requests[id]) + len(responses[id]) + len(stream) == 0 && !IS_BREAK_PENDING)
#define HAS_BREAKS (SCENARIO == BREAK_GROSS || SCENARIO == BREAK_NET)
#define HAS_FIRM (SCENARIO == FIRM_GROSS || SCENARIO == FIRM_NET || HAS_BREAKS)
#define IS_BREAK_PENDING (broken_value > 0 && !is_break_published)
#define CAN_ACT (action_count < ACTION_COUNT && unapplied_count == 0 && !IS_BREAK_PENDING)
#define ADDED_BY_BREAK(side) (ledger.is_net && (side) != broken_side -> broken_value : 0)

inline check_firm_limit(is_grant) {
  within_firm_limit = !HAS_FIRM || (broken_value > 0 && (!(is_grant) || IS_BREAK_PENDING)) ||
      MAX(ledger.balance, TRUE_USE) + other_balance <= BALANCE;
  assert(within_firm_limit)
}

/* The gateway. In gross mode it keeps no counter by side. */

inline decide_order(choice) {
  side = choice % 2;
  price = 1 + choice / 2 % MAX_PRICE;
  available = AVAILABLE(side);
  count_is_exact = !IS_IDLE(0) || !IS_IDLE(1) || EXPOSURE(side) == TRUE_EXPOSURE(side);
  assert(count_is_exact);
  reserve_price = (side == BUY || MUTANT == SELL_RESERVES_LIMIT || available < MAX_PRICE -> price : MAX_PRICE);
  if
  :: price <= available ->
     order_count++;
     gross = gross + reserve_price;
     counters[side] = counters[side] + (view.is_net -> reserve_price : 0);
     requests[choice / (2 * MAX_PRICE)] ! ORDER, side, price, reserve_price, view.version
  :: else
  fi
}

inline receive_response(id) {
  responses[id] ? kind, first, second, third;
  if
  :: kind == FENCE ->
     is_unfenced[id] = false;
     counters[BUY] = counters[BUY] + first;
     counters[SELL] = counters[SELL] + second;
     gross = gross + third
  :: kind == RESPONSE && !is_unfenced[id] -> /* side, released, executed */
     gross = gross - second;
     counters[first] = counters[first] - (view.is_net -> second : 0);
     counters[1 - first] = counters[1 - first] - (view.is_net -> third : 0) -
         (MUTANT == CREDIT_RESERVE_PRICE && third > 0 -> second : 0)
  :: else
  fi
}

inline fence_engines() {
  for (loop_index : 0 .. 1) {
    counters[loop_index] = 0;
    is_unfenced[loop_index] = true;
    requests[loop_index] ! FENCE, 0, 0, 0, 0
  }
  gross = 0
}

inline receive_event() {
  first = view.is_net;
  stream ? kind, view;
  reserved_move = reserved_move && kind != MOVE;
  if
  :: (view.is_net && !first && MUTANT != SWITCH_WITHOUT_FENCE) -> fence_engines()
  :: kind == BREAK && view.is_net && MUTANT != BREAK_KEEPS_COUNTERS &&
     (!is_break_fenced || MUTANT == BREAK_IGNORES_FENCE) ->
     counters[broken_side] = counters[broken_side] - broken_value;
     counters[1 - broken_side] = counters[1 - broken_side] + broken_value
  :: kind == OPEN && MUTANT == ZERO_COUNTERS_AT_ROLL -> counters[BUY] = 0; counters[SELL] = 0
  :: else
  fi
}

active proctype run_gateway() {
  byte choice;
  is_initialized;
end:
  do
  :: atomic { IS_ACTIVE && order_count < ORDER_COUNT ->
       select(choice : 0 .. 4 * MAX_PRICE - 1);
       d_step { decide_order(choice); choice = 0 } }
  :: d_step { len(responses[0]) > 0 -> receive_response(0) }
  :: d_step { len(responses[1]) > 0 -> receive_response(1) }
  :: d_step { len(stream) > 0 && !(HAS_BREAKS && (is_unfenced[0] || is_unfenced[1])) -> receive_event() }
  /* Its fences can show a break before the stream does. */
  :: d_step { SCENARIO == BREAK_NET && IS_BREAK_PENDING && !has_taken_over ->
       has_taken_over = true;
       fence_engines() }
  :: d_step { HAS_FIRM && !HAS_BREAKS && action_count < ACTION_COUNT && move_version == 0 && !reserved_move &&
              AVAILABLE(BUY) >= 1 && (AVAILABLE(SELL) >= 1 || MUTANT == MOVE_FITS_ONE_SIDE) ->
       action_count++;
       reserved_move = MUTANT != MOVE_WITHOUT_RESERVING;
       move_version = 1 + view.version }
  od
}

/* The engines. */

#define engine engines[id]
#define RESTING(side, price) engine.resting_counts[(side) * MAX_PRICE + (price) - 1]

inline respond(released, executed) {
  engine.gross = engine.gross - (released);
  engine.counters[side] = engine.counters[side] - (released);
  engine.counters[1 - side] = engine.counters[1 - side] - (executed);
  true_filled[side] = true_filled[side] + (executed);
  responses[id] ! RESPONSE, side, released, executed;
  if
  :: (executed) > 0 ->
     reports[id] ! TRADE, side, executed;
     engine.trade_side = HAS_BREAKS && broken_value == 0 && side;
     engine.trade_value = (HAS_BREAKS && broken_value == 0 -> executed : 0)
  :: else
  fi
}

/* The gateway's report changes no counter, so it is omitted. */
inline break_trade() {
  action_count++;
  broken_side = engine.trade_side;
  broken_value = engine.trade_value;
  engine.has_break = true;
  engine.counters[broken_side] = engine.counters[broken_side] - broken_value;
  engine.counters[1 - broken_side] = engine.counters[1 - broken_side] + broken_value;
  true_filled[broken_side] = true_filled[broken_side] - broken_value;
  if
  :: MUTANT == BREAK_RETURNS_CREDIT_TWICE -> responses[id] ! RESPONSE, broken_side, broken_value, 0
  :: else
  fi;
  reports[id] ! BREAK, broken_side, broken_value
}

/* `choice` 0 refuses, 1 rests, and the others name an execution price. */
inline apply_order(choice) {
  engine.gross = engine.gross + reserve_price;
  engine.counters[side] = engine.counters[side] + reserve_price;
  first = choice - 1;
  if
  :: choice == 0 || engine.is_closed || version < engine.version -> respond(reserve_price, 0)
  :: else ->
     if
     :: first > 0 && (side == BUY -> first <= price :
                      first >= price && (first <= reserve_price || MUTANT == SELL_RESERVES_LIMIT)) ->
        second = MAX(reserve_price - first, 0);
        respond(second, first)
     :: else ->
        RESTING(side, price)++;
        true_open[side] = true_open[side] + price;
        respond(reserve_price - price, 0)
     fi;
     within_balance = TRUE_EXPOSURE(side) - (is_break_confirmed -> 0 : ADDED_BY_BREAK(side)) <=
         (is_unconfirmed -> old_balance : ledger.balance);
     assert(within_balance);
     check_firm_limit(false)
  fi
}

inline remove_order(slot, is_filled) {
  side = (slot) / MAX_PRICE;
  price = 1 + (slot) % MAX_PRICE;
  engine.resting_counts[slot]--;
  true_open[side] = true_open[side] - price;
  first = (is_filled -> price : 0);
  respond(price - first, first)
}

inline apply_command() {
  commands[id] ? kind, version;
  engine.is_closed = kind == CLOSE;
  engine.version = (kind == CLOSE || MUTANT == ORDER_CROSSES_DAY ||
                    (kind == BREAK && MUTANT == BREAK_IS_NO_CONTROL) -> engine.version : version);
  for (loop_index : 0 .. 2 * MAX_PRICE - 1) {
    do
    :: engine.is_closed && engine.resting_counts[loop_index] > 0 -> remove_order(loop_index, false)
    :: else -> break
    od
  }
  reports[id] ! APPLIED, engine.counters[BUY], engine.counters[SELL]
}

active [2] proctype run_engine() {
  bit id = _pid - 1;
  byte choice;
end:
  do
  :: atomic { len(requests[id]) > 0 ->
       select(choice : 0 .. MAX_PRICE + 1);
       d_step {
         requests[id] ? kind, side, price, reserve_price, version;
         if
         :: kind == FENCE ->
            is_break_fenced = is_break_fenced || engine.has_break;
            responses[id] ! FENCE, engine.counters[BUY], engine.counters[SELL], engine.gross
         :: else -> apply_order(choice)
         fi;
         choice = 0 } }
  :: atomic { true_open[BUY] + true_open[SELL] > 0 ->
       select(choice : 0 .. 4 * MAX_PRICE - 1);
       d_step {
         if :: engine.resting_counts[choice / 2] > 0 -> remove_order(choice / 2, choice % 2) :: else fi;
         choice = 0 } }
  :: d_step { engine.trade_value > 0 && broken_value == 0 && CAN_ACT -> break_trade() }
  :: d_step { len(commands[id]) > 0 -> apply_command() }
  od
}

/* The sequencer and the desk. */

inline publish_control(type) {
  action_count = action_count + (type != BREAK);
  ledger.version++;
  stream ! type, ledger;
  unapplied_count = 2;
  commands[0] ! type, ledger.version;
  commands[1] ! type, ledger.version
}

inline set_limit(new_balance, new_is_net) {
  old_balance = MAX(ledger.balance, retained);
  is_unconfirmed = true;
  retained = (MUTANT == RETAIN_NOTHING -> 0 : old_balance);
  ledger.balance = new_balance;
  ledger.is_net = new_is_net;
  publish_control(LIMIT)
}

/* The counters of both sides sum to the open amount. */
inline receive_report(id) {
  reports[id] ? kind, first, second;
  if
  :: kind == TRADE -> position = position + SIGNED(first, second); filled = filled + second
  :: kind == BREAK ->
     is_break_published = true;
     filled = filled - second;
     ledger.earlier_filled = ledger.earlier_filled + second;
     retained = (ledger.is_net && MUTANT != BREAK_RETAINS_NOTHING ->
                 MAX(ledger.balance, retained) + second : retained);
     publish_control(BREAK)
  :: kind == APPLIED ->
     unapplied_count--;
     is_unconfirmed = is_unconfirmed && unapplied_count > 0 && MUTANT != CONFIRM_BY_ONE_ENGINE;
     is_break_confirmed = is_break_confirmed || (is_break_published && unapplied_count == 0);
     measured_counters[BUY] = measured_counters[BUY] + (HAS_FIRM -> first : 0);
     measured_counters[SELL] = measured_counters[SELL] + (HAS_FIRM -> second : 0);
     if
     :: unapplied_count == 0 ->
        third = (ledger.is_net -> MAX(measured_counters[BUY], measured_counters[SELL]) :
                 filled + (MUTANT == MEASURE_FILLS_ONLY -> 0 : measured_counters[BUY] + measured_counters[SELL]));
        retained = (third < retained -> third : retained);
        measured_counters[BUY] = 0;
        measured_counters[SELL] = 0
     :: else
     fi
  fi
}

inline commit_move() {
  if
  :: (move_version - 1 == ledger.version || MUTANT == MOVE_IGNORES_CONTROL) && ledger.balance > 0 ->
     retained = 0;
     ledger.balance--;
     other_balance++;
     stream ! MOVE, ledger;
     check_firm_limit(true)
  :: else -> reserved_move = false
  fi;
  move_version = 0
}

active proctype run_sequencer() {
  d_step {
    ledger.is_net = SCENARIO == DAY_ROLL || SCENARIO == FIRM_NET || SCENARIO == BREAK_NET;
    view.is_net = ledger.is_net;
    view.balance = BALANCE;
    ledger.balance = BALANCE;
    is_initialized = true
  }
end:
  do
  :: d_step { len(reports[0]) > 0 -> receive_report(0) }
  :: d_step { len(reports[1]) > 0 -> receive_report(1) }
  :: d_step { SCENARIO == DAY_ROLL && CAN_ACT && !ledger.is_closed ->
       ledger.is_closed = true;
       publish_control(CLOSE) }
  :: d_step { CAN_ACT && ledger.is_closed ->
       true_filled[BUY] = 0;
       true_filled[SELL] = 0;
       ledger.is_closed = false;
       ledger.carried = position;
       ledger.earlier_filled = filled;
       publish_control(OPEN) }
  :: d_step { SCENARIO != DAY_ROLL && CAN_ACT && ledger.balance > 0 ->
       set_limit(ledger.balance - 1, ledger.is_net) }
  :: d_step { SCENARIO == SET_LIMIT && CAN_ACT && !ledger.is_net -> set_limit(ledger.balance, true) }
  :: d_step { move_version > 0 -> commit_move() }
  :: d_step { HAS_FIRM && MAX(ledger.balance, retained) + other_balance < BALANCE ->
       other_balance++;
       check_firm_limit(true) }
  od
}
