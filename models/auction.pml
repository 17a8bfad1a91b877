/* One account's reservations through continuous trading, calls and auctions, in gross or net mode.
 *
 * Properties:
 *   - within_balance (P1): the engine's reservations and executions never exceed the balance. In net
 *     mode that holds for each side, less the other side's executions.
 *   - nothing_leaks: with no message in flight, the gateway counts exactly that exposure, and an
 *     order that no auction awaits reserves only its limit.
 *
 * The client sends ORDER_COUNT orders of one share, and may cancel each. The gateway does not know
 * the phase. A sell reserves any price from its limit that fits, and a market order the band's top
 * as the gateway knows it, which may be stale. The other accounts are arbitrary: an order may execute
 * at any price that its limit allows, and an auction may select any price of the band. An auction
 * executes over many steps, between which requests arrive. Both channels are ordered, with unbounded
 * delay.
 *
 * Not modeled: quantities, replaces, holds, takeovers and days; exposure.pml has those.
 *
 * scripts/check-models runs each MODE, and each MUTANT, which it must reject.
 */

#define GROSS 1
#define NET 2

#define NONE 0
#define EXECUTE_UNCOVERED_SELL 1
#define RELEASE_SURPLUS_IN_CALL 2
#define KEEP_SURPLUS_AFTER_CROSS 3
#define COVER_SELL_AT_ENGINE 4 /* The engine raises the reservation if its own counters fit. */
#define ACCEPT_STALE_MARKET_ORDER 5
#define CREDIT_RESERVE_PRICE 6

#define BALANCE 4
#define TOP 3 /* The band is from 1 to TOP. */
#define SELL 0
#define BUY 1

mtype = { CONTINUOUS, CALL, CROSSING };
mtype = { UNUSED, SENT, DISPLAYED, WAITING, CLOSED };
mtype = { ENTER, CANCEL };

typedef Order {
  mtype state = UNUSED;
  bit side;
  bit is_market;
  bit is_cancel_sent;
  byte limit;
  byte reserve_price; /* The highest price at which it may execute. */
  byte reserved;      /* What the engine has yet to release. */
};

Order orders[ORDER_COUNT];
byte order_count;
mtype phase = CONTINUOUS;
byte cross_price;

/* By side. The gateway's are the engine's counters, plus what is in flight. */
short engine_reserved[2], engine_executed[2];
short gateway_reserved[2], gateway_executed[2];

chan requests = [2 * ORDER_COUNT] of { mtype, byte };
chan responses = [3 * ORDER_COUNT] of { bit, short, byte }; /* Side, release, executed value. */

#if MODE == NET
#define USE(r, e, s) (r[s] + e[s] - e[1 - (s)])
#else
#define USE(r, e, s) (r[0] + r[1] + e[0] + e[1])
#endif
#define ENGINE_USE(side) USE(engine_reserved, engine_executed, side)
#define GATEWAY_USE(side) USE(gateway_reserved, gateway_executed, side)
#define IS_OPEN(i) (orders[i].state == DISPLAYED || orders[i].state == WAITING)
#define ALLOWS(i, price) \
  (orders[i].is_market || \
   (orders[i].side == BUY -> price <= orders[i].limit : price >= orders[i].limit))
#define IS_UNCOVERED(i) (orders[i].side == SELL && orders[i].reserve_price < cross_price)

/* Each inline acts on order `i`. This one lowers its reservation to `kept`, after an execution of
 * `value`, and resets both. */
inline respond() {
  released = orders[i].reserved - kept;
  credited = (MUTANT == CREDIT_RESERVE_PRICE && value > 0 -> orders[i].reserved : value);
  order_side = orders[i].side;
  engine_executed[order_side] = engine_executed[order_side] + value;
  engine_reserved[order_side] = engine_reserved[order_side] - released;
  orders[i].reserved = kept;
  responses ! order_side, released, (order_side == SELL -> credited : value);
  assert(ENGINE_USE(SELL) <= BALANCE && ENGINE_USE(BUY) <= BALANCE); /* within_balance */
  released = 0; credited = 0; order_side = 0; kept = 0; value = 0
}

inline close_order() {
  respond();
  orders[i].state = CLOSED;
  orders[i].is_market = 0;
  orders[i].limit = 0;
  orders[i].reserve_price = 0
}

inline display_order() {
  orders[i].state = DISPLAYED;
  orders[i].reserve_price = orders[i].limit;
  kept = orders[i].limit;
  respond()
}

inline enter_order() {
  order_side = orders[i].side;
  engine_reserved[order_side] = engine_reserved[order_side] + orders[i].reserved;
  if
  :: phase == CROSSING -> close_order()
  :: phase == CALL && orders[i].is_market && orders[i].reserve_price < TOP &&
     MUTANT != ACCEPT_STALE_MARKET_ORDER -> close_order()
  :: else ->
    if
    :: phase == CALL ->
      orders[i].state = WAITING;
      kept = (MUTANT == RELEASE_SURPLUS_IN_CALL -> orders[i].limit : orders[i].reserved);
      respond()
    :: phase == CONTINUOUS && !orders[i].is_market -> display_order()
    :: phase == CONTINUOUS ->
      select(price : 1 .. TOP);
      value = (ALLOWS(i, price) && price <= orders[i].reserve_price -> price : 0);
      close_order()
    fi
  fi
}

inline cross_order() {
  if
  :: !IS_UNCOVERED(i) || MUTANT == EXECUTE_UNCOVERED_SELL -> value = cross_price; close_order()
  :: IS_UNCOVERED(i) && MUTANT == COVER_SELL_AT_ENGINE &&
     ENGINE_USE(SELL) + cross_price - orders[i].reserved <= BALANCE -> value = cross_price; close_order()
  :: else -> close_order()
  fi
}

active proctype run_gateway() {
  byte i, price;
  bit side;
  short released;
  end: do
  :: atomic {
    order_count < ORDER_COUNT ->
    i = order_count;
    order_count++;
    if :: orders[i].side = SELL :: orders[i].side = BUY fi;
    if :: orders[i].is_market = 0 :: orders[i].is_market = 1 fi;
    select(price : 1 .. TOP);
    orders[i].limit = price;
    do
    :: orders[i].side == SELL && !orders[i].is_market && price < TOP -> price++
    :: break
    od;
    if
    :: GATEWAY_USE(orders[i].side) + price <= BALANCE ->
      orders[i].state = SENT;
      orders[i].reserve_price = price;
      orders[i].reserved = price;
      gateway_reserved[orders[i].side] = gateway_reserved[orders[i].side] + price;
      requests ! ENTER, i
    :: else -> orders[i].side = 0; orders[i].is_market = 0; orders[i].limit = 0; order_count--
    fi;
    i = 0; price = 0
  }
  :: atomic {
    order_count > 0 ->
    select(i : 0 .. order_count - 1);
    if
    :: !orders[i].is_cancel_sent && orders[i].state != CLOSED ->
      orders[i].is_cancel_sent = 1;
      requests ! CANCEL, i
    :: else
    fi;
    i = 0
  }
  :: atomic {
    responses ? side, released, price ->
    gateway_reserved[side] = gateway_reserved[side] - released;
    gateway_executed[side] = gateway_executed[side] + price;
    side = 0; released = 0; price = 0
  }
  :: atomic {
    empty(requests) && empty(responses) -> /* nothing_leaks */
    assert(GATEWAY_USE(SELL) == ENGINE_USE(SELL) && GATEWAY_USE(BUY) == ENGINE_USE(BUY));
    for (i : 0 .. ORDER_COUNT - 1) {
      assert(orders[i].state != DISPLAYED || orders[i].reserved == orders[i].limit)
    };
    i = 0
  }
  od
}

active proctype run_engine() {
  byte i, price, kept, value, credited;
  short released;
  bit order_side;
  mtype type;
  end: do
  :: atomic {
    requests ? type, i ->
    if
    :: type == ENTER -> enter_order()
    :: type == CANCEL && IS_OPEN(i) -> close_order()
    :: type == CANCEL && IS_OPEN(i) && phase == CROSSING && ALLOWS(i, cross_price) -> cross_order()
    :: else
    fi;
    type = 0; i = 0; price = 0
  }
  :: atomic {
    order_count > 0 ->
    select(i : 0 .. order_count - 1);
    if
    :: phase == CONTINUOUS && orders[i].state == DISPLAYED -> value = orders[i].limit; close_order()
    :: phase == CROSSING && IS_OPEN(i) && ALLOWS(i, cross_price) -> cross_order()
    :: else
    fi;
    i = 0
  }
  :: atomic { phase == CONTINUOUS -> phase = CALL }
  :: atomic { phase == CALL -> phase = CROSSING; select(cross_price : 1 .. TOP) }
  :: atomic {
    phase == CROSSING ->
    for (i : 0 .. ORDER_COUNT - 1) {
      if
      :: IS_OPEN(i) && (orders[i].is_market || IS_UNCOVERED(i)) -> close_order()
      :: else ->
        if
        :: orders[i].state == WAITING && MUTANT != KEEP_SURPLUS_AFTER_CROSS -> display_order()
        :: orders[i].state == WAITING && MUTANT == KEEP_SURPLUS_AFTER_CROSS ->
          orders[i].state = DISPLAYED
        :: else
        fi
      fi
    };
    phase = CONTINUOUS; cross_price = 0; i = 0
  }
  od
}
