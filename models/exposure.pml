/* One account's exposure, holds, takeover and stamps, with two engines and two gateways.
 *
 * Properties:
 *   - within_balance (P1, P2): resting plus executed amounts never exceed the balance.
 *   - refusal_is_right: a request that is rejected for balance does not fit once all earlier
 *     requests have taken effect, and no later one has.
 *   - wait_is_needed: a held request waits only while an earlier one is unanswered.
 *   - control_binds: no order is accepted after a control has been confirmed.
 *   - within_deadline: no order is accepted later than DEADLINE after its approval.
 *
 * An order is only an amount. The account starts with one resting order at each engine, and a client
 * sends REQUEST_COUNT enters, replaces and cancels. An engine may refuse any enter or replace, and
 * may execute one that can take liquidity for any part of its amount, which also stands for price
 * improvement and IOC. A resting order may fill at any time. A replace to amount 0 stands for one
 * whose quantity is below the executed quantity. Each channel is ordered, with unbounded delay.
 * A trade report moves an amount from reserved to filled, so it changes no decision.
 *
 * Not modeled: partial fills and cancels, mass cancels, withdrawals, gaps, restated orders, days.
 *
 * scripts/check-models runs each SCENARIO, and each MUTANT, which it must reject.
 */

#define HOLDS 1    /* One gateway; checks refusals and waits. */
#define TAKEOVER 2 /* A second gateway takes the account. The first never learns of it. */
#define STAMPS 3   /* A takeover, a control that forbids all orders, and a clock. */

#define NONE 0
#define APPROVE_ON_BOUND 1
#define ONLY_CANCELS_RELEASE 2
#define REPLACE_RELEASES_ONLY_ITS_ADDITION 3
#define EMPTY_REPLACE_RELEASES_NOTHING 4
#define EVERY_REPLACE_RESTS 5
#define WAIT_FOR_LATER_REQUESTS 6
#define EARLIER_RELEASE_OVERTAKES 7
#define OVERTAKE_WITHOUT_RESERVING 8
#define LAZY_FENCE 9
#define ACCEPT_STALE_EPOCH 10
#define RELEASE_BEFORE_FENCE_REPLY 11
#define STAMP_ON_DELIVERY 12
#define TIME_ON_DELIVERY 13
#define CONFIRM_BY_ONE_ENGINE 14
#define FENCE_CLEARS_CONTROL 15

#define BALANCE 3
#define MAX_AMOUNT 2
#define DEADLINE 1
#define FIRST 2 /* Indexes below it are the initial orders. */
#define COUNT (FIRST + REQUEST_COUNT)
#define FENCE COUNT           /* In place of a request's index. */
#define UNSOLICITED (COUNT + 1)
#define LINK(gateway_id, engine_id) (2 * (gateway_id) + (engine_id))

mtype = { ENTER, REPLACE, CANCEL };
mtype = { HELD, SENT, ANSWERED, DROPPED, REFUSED };

typedef Request {
  mtype type;
  byte target; /* The order of a replace or cancel. For an enter, it selects the engine. */
  byte amount;
  bit engine_id;
  bit gateway_id;
  bit may_take_liquidity;

  /* What its gateway knows. */
  mtype state;
  bit is_open;     /* Its order is in the gateway's table. */
  bit is_canceled; /* A cancel of its order has been sent. */
  bit stamp_sequence;
  byte stamp_time;
  byte approval_time;
  byte reserved;
  byte max_release;
  byte released;

  /* What its engine knows. */
  byte resting_amount;
  short effect; /* On the exposure. */
}

typedef Gateway {
  short used;
  bit is_fenced[2];
  bit sequence; /* 1 once it has applied the control. */
  byte time;    /* The newest log time that it has received. */
}

Request requests[COUNT];
Gateway gateways[2]; /* The index is the epoch. */
byte arrival_count = FIRST;

short engine_counters[2];
bit engine_epochs[2];
bit engine_controls[2];
bit has_applied_control[2];
bit is_granted;
bit is_control_committed;
byte now;
byte true_exposure;

/* Each message starts with a request's index, FENCE or UNSOLICITED. */
chan to_engine[4] = [REQUEST_COUNT + 1] of { byte };
chan to_gateway[4] = [COUNT + REQUEST_COUNT + 1] of { byte, short, bit }; /* released, has rested */

/* Each is assigned before its use within one d_step. */
hidden byte current, other, oldest, reusable, charge, is_resting, has_earlier_request;
hidden short required, bound, value;
hidden byte within_balance, refusal_is_right, wait_is_needed, control_binds, within_deadline;

#define own gateways[id]
#define original requests[requests[current].target]
#define IS_ACTIVE (own.is_fenced[0] && own.is_fenced[1] || \
                   MUTANT == LAZY_FENCE && (own.is_fenced[0] || own.is_fenced[1]))
#define IS_CONFIRMED (has_applied_control[0] && has_applied_control[1] || \
                      MUTANT == CONFIRM_BY_ONE_ENGINE && has_applied_control[0])
#define IS_REPLACEABLE (original.is_open && !original.is_canceled)

/* Runs once no request is on its way, so that every effect is known. */
inline check_refusals() {
  value = BALANCE; /* The initial orders use all of it. */
  for (current : FIRST .. COUNT - 1) {
    if
    :: SCENARIO == HOLDS && len(to_engine[0]) + len(to_engine[1]) == 0 &&
       requests[current].state == REFUSED ->
       required = requests[current].amount - (requests[current].type == REPLACE -> (original.amount) : 0);
       refusal_is_right = value + required > BALANCE;
       assert(refusal_is_right)
    :: else
    fi;
    value = value + requests[current].effect
  }
  skip /* A loop must not end a d_step. */
}

inline send_request() {
  requests[current].state = SENT;
  requests[current].stamp_sequence = own.sequence;
  requests[current].stamp_time = own.time;
  requests[current].approval_time = now;
  own.used = own.used + requests[current].reserved;
  to_engine[LINK(id, requests[current].engine_id)] ! current
}

/* OrderTracker::send_enter and send_replace. */
inline send_order() {
  send_request();
  requests[current].is_open = true;
  reusable = (requests[current].type == REPLACE -> (original.amount) : 0);
  if
  :: MUTANT == REPLACE_RELEASES_ONLY_ITS_ADDITION -> reusable = 0
  :: MUTANT == EMPTY_REPLACE_RELEASES_NOTHING && requests[current].amount == 0 -> reusable = 0
  :: MUTANT != REPLACE_RELEASES_ONLY_ITS_ADDITION && requests[current].amount > 0 &&
     (!requests[current].may_take_liquidity || MUTANT == EVERY_REPLACE_RESTS) ->
     reusable = (reusable > requests[current].amount -> (reusable - requests[current].amount) : 0)
  :: else
  fi;
  requests[current].max_release =
      (MUTANT == ONLY_CANCELS_RELEASE -> 0 : requests[current].reserved + reusable)
}

/* A cancel never waits, unless its order does. Neither does a replace that only reduces. */
inline send_reductions() {
  for (current : FIRST .. COUNT - 1) {
    if
    :: requests[current].state == HELD && requests[current].gateway_id == id &&
       requests[current].type != ENTER && original.state != HELD ->
       requests[current].may_take_liquidity = requests[current].type == REPLACE &&
           (requests[current].may_take_liquidity ||
            original.state == SENT && original.may_take_liquidity);
       if
       :: !IS_REPLACEABLE -> requests[current].state = DROPPED
       :: IS_REPLACEABLE && requests[current].type == CANCEL ->
          original.is_canceled = true;
          requests[current].max_release = original.amount;
          send_request()
       :: IS_REPLACEABLE && requests[current].type == REPLACE && !own.sequence &&
          !requests[current].may_take_liquidity &&
          (requests[current].amount <= original.amount || MUTANT == OVERTAKE_WITHOUT_RESERVING) ->
          send_order()
       :: else
       fi
    :: else
    fi
  }
}

/* ReleaseBound: what earlier requests may still release, less what later ones have released. */
inline compute_bound() {
  bound = 0;
  has_earlier_request = false;
  for (other : FIRST .. COUNT - 1) {
    if
    :: requests[other].gateway_id == id && requests[other].state == SENT &&
       (other < current || MUTANT == WAIT_FOR_LATER_REQUESTS) ->
       bound = bound + requests[other].max_release;
       has_earlier_request = has_earlier_request || other < current
    :: requests[other].gateway_id == id && requests[other].state == ANSWERED &&
       (other > current || MUTANT == EARLIER_RELEASE_OVERTAKES) ->
       bound = bound - requests[other].released
    :: else
    fi
  }
}

/* Account::decide_enter, decide_replace and hold_or_reject, for the request at `current`. */
inline decide_request() {
  required = requests[current].amount - (requests[current].type == REPLACE -> (original.amount) : 0);
  compute_bound();
  if
  :: own.sequence -> requests[current].state = DROPPED
  :: !own.sequence && (required <= 0 ||
     own.used + required <= BALANCE + (MUTANT == APPROVE_ON_BOUND -> bound : 0)) ->
     requests[current].reserved = (required > 0 -> required : 0);
     send_order()
  :: else ->
     if
     :: requests[current].type == REPLACE && original.state == SENT && original.may_take_liquidity
     :: else ->
        if
        :: own.used + required > BALANCE + bound -> requests[current].state = REFUSED
        :: else -> wait_is_needed = has_earlier_request; assert(wait_is_needed)
        fi
     fi
  fi
}

inline decide_held_requests() {
  oldest = FIRST;
  do
  :: oldest < COUNT && IS_ACTIVE ->
     send_reductions();
     current = oldest;
     if
     :: requests[current].state == HELD && requests[current].gateway_id == id ->
        decide_request();
        oldest = (requests[current].state == HELD -> COUNT : oldest + 1)
     :: else -> oldest++
     fi
  :: else -> break
  od;
  check_refusals()
}

inline receive_response(source_id) {
  to_gateway[LINK(id, source_id)] ? current, value, is_resting;
  if
  :: current == FENCE -> own.used = own.used + value; own.is_fenced[source_id] = true
  :: current == UNSOLICITED -> own.used = own.used - value
  :: else ->
     own.used = own.used - value;
     requests[current].state = ANSWERED;
     requests[current].released = value;
     requests[current].is_open = is_resting && requests[current].type != CANCEL;
     if
     :: requests[current].type != ENTER && original.resting_amount == 0 &&
        (is_resting || value > requests[current].reserved || requests[current].type == CANCEL) ->
        original.is_open = false
     :: else
     fi
  fi;
  decide_held_requests()
}

inline add_request(request_type, is_aggressive) {
  d_step {
    requests[arrival_count].type = request_type;
    requests[arrival_count].target = chosen_target;
    requests[arrival_count].amount = chosen_amount;
    requests[arrival_count].engine_id = requests[chosen_target].engine_id;
    requests[arrival_count].gateway_id = id;
    requests[arrival_count].may_take_liquidity = is_aggressive;
    requests[arrival_count].state = HELD;
    arrival_count++;
    chosen_target = 0;
    chosen_amount = 0;
    decide_held_requests()
  }
}

proctype run_gateway(bit id) {
  byte chosen_target, chosen_amount;
end:
  do
  :: atomic {
       arrival_count < COUNT && (id == 0 || is_granted) ->
       select (chosen_amount : 0 .. MAX_AMOUNT);
       select (chosen_target : 0 .. arrival_count - 1);
       if
       :: chosen_amount > 0 && chosen_target < FIRST -> add_request(ENTER, true)
       :: requests[chosen_target].type != CANCEL && requests[chosen_target].gateway_id == id ->
          if
          :: chosen_amount == 0 -> add_request(CANCEL, false)
          :: add_request(REPLACE, false)
          :: chosen_amount > 0 -> add_request(REPLACE, true)
          fi
       :: else -> chosen_target = 0; chosen_amount = 0
       fi
     }
  :: d_step { nempty(to_gateway[LINK(id, 0)]) -> receive_response(0) }
  :: d_step { nempty(to_gateway[LINK(id, 1)]) -> receive_response(1) }
  :: d_step { is_control_committed && !own.sequence -> own.sequence = 1; decide_held_requests() }
  :: d_step { own.time < now -> own.time = now }
  od
}

#define request requests[request_index]
#define replaced requests[request.target]
#define STAMP_SEQUENCE \
  (MUTANT == STAMP_ON_DELIVERY -> (gateways[request.gateway_id].sequence) : request.stamp_sequence)
#define STAMP_TIME \
  (MUTANT == TIME_ON_DELIVERY -> (gateways[request.gateway_id].time) : request.stamp_time)
#define IS_CURRENT_EPOCH (request.gateway_id == engine_epochs[id] || MUTANT == ACCEPT_STALE_EPOCH)
#define IS_ADMISSIBLE (IS_CURRENT_EPOCH && request.type != CANCEL && \
  STAMP_SEQUENCE >= engine_controls[id] && now - STAMP_TIME <= DEADLINE && \
  (request.type == ENTER || replaced.resting_amount > 0))

/* Leaves `final_amount` of the request's order resting or executed, and releases the rest. */
inline answer_request(final_amount, does_rest, removes_original) {
  d_step {
    charge = final_amount;
    reusable = (removes_original -> (replaced.resting_amount) : 0);
    replaced.resting_amount = replaced.resting_amount - reusable;
    request.resting_amount = (does_rest -> charge : 0);
    request.effect = charge - reusable;
    engine_counters[id] = engine_counters[id] + request.effect;
    true_exposure = true_exposure + request.effect;
    within_balance = true_exposure <= BALANCE;
    assert(within_balance);
    to_gateway[LINK(request.gateway_id, id)] !
        request_index, request.reserved - request.effect, request.resting_amount > 0;
    request_index = 0;
    check_refusals()
  }
}

inline check_acceptance() {
  d_step {
    control_binds = !IS_CONFIRMED;
    within_deadline = now - request.approval_time <= DEADLINE;
    assert(control_binds);
    assert(within_deadline)
  }
}

inline remove_resting_order(is_filled) {
  d_step {
    value = request.resting_amount;
    request.resting_amount = 0;
    if
    :: !(is_filled) ->
       engine_counters[id] = engine_counters[id] - value;
       true_exposure = true_exposure - value;
       to_gateway[LINK((MUTANT == RELEASE_BEFORE_FENCE_REPLY -> is_granted : engine_epochs[id]), id)] !
           UNSOLICITED, value, false
    :: else
    fi;
    request_index = 0
  }
}

proctype run_engine(bit id) {
  byte request_index;
end:
  do
  :: atomic {
       if
       :: to_engine[LINK(0, id)] ? request_index
       :: to_engine[LINK(1, id)] ? request_index
       fi;
       if
       :: request_index == FENCE ->
          engine_epochs[id] = 1;
          engine_controls[id] = engine_controls[id] && MUTANT != FENCE_CLEARS_CONTROL;
          to_gateway[LINK(1, id)] ! FENCE, engine_counters[id], false;
          request_index = 0
       :: request_index != FENCE && request.type == CANCEL ->
          answer_request(0, false, IS_CURRENT_EPOCH)
       :: request_index != FENCE && request.type != CANCEL -> answer_request(0, false, false)
       :: request_index != FENCE && IS_ADMISSIBLE ->
          check_acceptance();
          if
          :: answer_request(request.amount, true, request.type == REPLACE)
          :: request.may_take_liquidity && request.amount > 0 && SCENARIO == HOLDS ->
             answer_request(request.amount - 1, false, request.type == REPLACE)
          fi
       fi
     }
  :: atomic {
       SCENARIO != STAMPS && requests[id].resting_amount > 0 ->
       request_index = id;
       remove_resting_order(SCENARIO == HOLDS)
     }
  :: d_step {
       is_control_committed && !has_applied_control[id] ->
       has_applied_control[id] = true;
       engine_controls[id] = 1
     }
  od
}

init {
  atomic {
    for (current : 0 .. FIRST - 1) {
      requests[current].type = ENTER;
      requests[current].state = ANSWERED;
      requests[current].is_open = true;
      requests[current].engine_id = current;
      requests[current].amount = current + 1;
      requests[current].resting_amount = (SCENARIO == STAMPS && current == 1 -> 0 : current + 1);
      engine_counters[current] = requests[current].resting_amount;
      true_exposure = true_exposure + requests[current].resting_amount;
      gateways[0].is_fenced[current] = true
    }
    requests[1].is_open = SCENARIO != STAMPS;
    gateways[0].used = true_exposure;
    run run_gateway(0);
    run run_gateway(1);
    run run_engine(0);
    run run_engine(1)
  }
end:
  do
  :: d_step {
       SCENARIO != HOLDS && !is_granted ->
       is_granted = true;
       to_engine[LINK(1, 0)] ! FENCE;
       to_engine[LINK(1, 1)] ! FENCE
     }
  :: d_step { SCENARIO == STAMPS && !is_control_committed -> is_control_committed = true }
  :: d_step { SCENARIO == STAMPS && now <= DEADLINE -> now++ }
  od
}
