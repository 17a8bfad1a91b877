/* The order of one account's logins, with one engine, two gateways and two clients.
 *
 * Properties:
 *   - dead_stays_dead: the engine never accepts an order that an end marker of its client omitted.
 *     An order that precedes Login Accepted is covered if it had reached its gateway before the
 *     client's next login.
 *   - accepted_login_yields: a login never takes the account from one that began after its own
 *     Login Accepted.
 *   - closed_login_yields: a login whose close has reached its gateway never takes the account from
 *     one that began after that.
 *   - older_login_yields: a numbered login never takes the account from a later one of its client.
 *   - reconnect_spares_holder: a reconnect never takes the account from another client.
 *   - last_login_survives: only a later login ends a session, and no earlier one regains an epoch.
 *   - refusal_is_right: a client's newest login is refused only as a reconnect after another client.
 *   - cancel_hits_own_order: a pending cancel never applies to another client's order.
 *
 * Client 0 makes FIRST_COUNT logins and client 1 SECOND_COUNT. A client may abandon a login at any
 * step, and the close may arrive at any later time, or never. No process has to take a step, which
 * covers pauses, crashes and delayed messages. Each client sends one order, and both use the same
 * order id.
 *
 * Not modeled: balances (see exposure.pml), several accounts, resumes, IFEPOCH, withdrawals, new
 * generations, and a cancel behind a closed login.
 *
 * scripts/check-models runs each SCENARIO, and each MUTANT, which it must reject.
 */

#define PLAIN 1    /* No run and no number. Client 0 may send its order before Login Accepted. */
#define NUMBERED 2 /* The client libraries: takeovers and reconnects, and a pending cancel. */
#define KILLED 3   /* As PLAIN, with an account that is killed until some step. */

#define NONE 0
#define ACCEPT_BEFORE_GRANT 1
#define ADMIT_EARLY_ORDER 2
#define UNCONDITIONAL_GRANT 3
#define REPEAT_AFTER_CLOSE 4
#define SEQUENCE_AT_READ 5
#define IGNORE_LOGIN_NUMBER 6
#define RECONNECT_AS_TAKEOVER 7
#define END_LOCAL_SESSION_FIRST 8
#define IGNORE_PRIOR_EPOCH 9
#define REPEAT_BY_SEQUENCE 10
#define RENEW_BY_EPOCH 11
#define KILLED_LOGIN_AT_LAST_SEQUENCE 12

#define COUNT (FIRST_COUNT + SECOND_COUNT)
#define NOBODY 255

/* A login is an index. Those of one client rise, so the index is also its number. */
#define CLIENT_OF(index) ((index) >= FIRST_COUNT)
#define IS_OLDER(index, other) (CLIENT_OF(index) == CLIENT_OF(other) && (index) < (other))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)

mtype:phase = {
  UNSENT,     /* The client has yet to connect. */
  IN_TRANSIT, /* To the gateway's host. */
  UNREAD,
  READ,       /* The gateway is to send a request, or to repeat it. */
  REQUESTED,
  DECIDED,    /* The sequencer's reply is in transit. */
  SUSPENDED,  /* It has a session, but no epoch. */
  FENCING,
  ACTIVE,
  ENDED
};
mtype:reply = { GRANTED, KILLED_REPLY, CONFLICT, REFUSED };
mtype:order = { NO_ORDER, HELD, APPROVED, FINISHED };

typedef Login {
  mtype:phase phase = UNSENT;
  mtype:reply reply;
  bit gateway;
  bit is_reconnect;
  bit is_closed;   /* At its gateway. */
  bit is_accepted; /* The gateway has written Login Accepted. */
  byte max_sequence;
  byte ordinal;    /* Of the last reply. */
  byte epoch;
  byte prior_epoch;
  byte restated_client = NOBODY; /* Whose order its fence has found. */
  /* Ghosts: the logins that were accepted, and closed, when this one began. */
  byte accepted_mask;
  byte closed_mask
}

typedef Client {
  byte login = NOBODY;
  bit has_read_accept; /* Of `login`. */
  byte known_epoch;
  mtype:order order = NO_ORDER;
  byte order_login;
  bit is_order_early;
  bit has_pending_cancel;
  /* Ghosts. */
  bit is_order_covered;
  bit is_order_dead
}

Login logins[COUNT];
Client clients[2];

/* The sequencer. `holder` and `holder_*` are the account's record in LoginRecords. */
byte last_sequence;
byte epoch;
bit is_killed = SCENARIO == KILLED;
byte holder = NOBODY;
byte holder_ordinal;
byte holder_sequence;
byte holder_prior_epoch;

/* The engine. */
byte fence_epoch;
byte order_client = NOBODY;

#define THIS logins[_pid]
#define CLIENT clients[CLIENT_OF(_pid)]
#define HAS_ORDER(state) (CLIENT.order == (state) && CLIENT.order_login == _pid)
#define IS_FOREIGN_RECONNECT (THIS.is_reconnect && CLIENT_OF(holder) != CLIENT_OF(_pid))
#define IS_REFUSED                                                   \
  (SCENARIO == NUMBERED && holder != NOBODY &&                       \
   ((IS_OLDER(_pid, holder) && MUTANT != IGNORE_LOGIN_NUMBER) ||     \
    (IS_FOREIGN_RECONNECT && MUTANT != RECONNECT_AS_TAKEOVER)))
#define HAS_CONFLICT                                                 \
  (holder_sequence > THIS.max_sequence && MUTANT != UNCONDITIONAL_GRANT && \
   (holder_ordinal != THIS.ordinal || MUTANT == REPEAT_BY_SEQUENCE))

inline check_takeover() {
  if
  :: holder != NOBODY ->
     assert(!HAS_BIT(logins[holder].accepted_mask, _pid));        /* accepted_login_yields */
     assert(!HAS_BIT(logins[holder].closed_mask, _pid));          /* closed_login_yields */
     assert(SCENARIO != NUMBERED || !IS_OLDER(_pid, holder));     /* older_login_yields */
     assert(!IS_FOREIGN_RECONNECT)                                /* reconnect_spares_holder */
  :: else
  fi
}

inline grant_epoch() {
  last_sequence++;
  epoch++;
  THIS.epoch = epoch;
  THIS.reply = GRANTED
}

inline take_account() {
  check_takeover();
  if
  :: SCENARIO == NUMBERED && (holder == NOBODY || CLIENT_OF(holder) != CLIENT_OF(_pid)) ->
     holder_prior_epoch = epoch
  :: else
  fi;
  THIS.prior_epoch = holder_prior_epoch;
  holder = _pid;
  holder_ordinal++;
  holder_sequence = last_sequence + !(is_killed && MUTANT == KILLED_LOGIN_AT_LAST_SEQUENCE);
  if
  :: is_killed -> THIS.reply = KILLED_REPLY
  :: else -> grant_epoch()
  fi
}

/* The gateway's input sequence lags the log by any amount. */
inline select_input_sequence() {
  if
  :: THIS.max_sequence = last_sequence
  :: last_sequence > 0 -> THIS.max_sequence = last_sequence - 1
  :: last_sequence > 1 -> THIS.max_sequence = 0
  fi
}

inline end_login() {
  THIS.phase = ENDED;
  THIS.max_sequence = 0;
  THIS.ordinal = 0
}

/* The gateway ends its sessions with a lower ordinal. Their orders may still be in transit. */
inline end_local_sessions(min_ordinal) {
  /* last_login_survives */
  assert(holder == NOBODY || !logins[holder].is_accepted ||
         logins[holder].gateway != THIS.gateway || holder_ordinal >= min_ordinal)
}

inline send_order(is_early) {
  CLIENT.order = HELD;
  CLIENT.order_login = _pid;
  CLIENT.is_order_early = is_early;
  CLIENT.is_order_covered = !is_early
}

/* One login's steps at its client, its gateway, the sequencer and the engine. */
active [COUNT] proctype run_login() {
  byte other;
end:
  do
  /* The client abandons its previous login, and sends this one. */
  :: atomic { THIS.phase == UNSENT &&
              (_pid == 0 || _pid == FIRST_COUNT || CLIENT.login == _pid - 1) ->
       if
       :: CLIENT.login != NOBODY -> logins[CLIENT.login].is_closed = true
       :: true
       fi;
       if
       :: THIS.gateway = 0
       :: SCENARIO == NUMBERED && _pid != 0 -> THIS.gateway = 1
       fi;
       if
       :: SCENARIO == NUMBERED && CLIENT.known_epoch != 0 -> THIS.is_reconnect = true
       :: true
       fi;
       if
       :: SCENARIO != NUMBERED && CLIENT_OF(_pid) == 0 && CLIENT.order == NO_ORDER ->
          send_order(true)
       :: true
       fi;
       d_step {
         for (other : 0 .. COUNT - 1) {
           if
           :: logins[other].phase == ENDED
           :: else ->
              THIS.accepted_mask = THIS.accepted_mask | (logins[other].is_accepted << other);
              THIS.closed_mask = THIS.closed_mask | (logins[other].is_closed << other)
           fi
         }
         other = 0;
         CLIENT.login = _pid;
         CLIENT.has_read_accept = false;
         THIS.phase = IN_TRANSIT
       }
     }

  /* The close of an abandoned login arrives late. */
  :: d_step { !THIS.is_closed && CLIENT.login != _pid && THIS.phase != UNSENT &&
              THIS.phase != ENDED && !THIS.is_accepted ->
       THIS.is_closed = true
     }

  :: atomic { THIS.phase == IN_TRANSIT ->
       select_input_sequence();
       CLIENT.is_order_covered = CLIENT.is_order_covered || (HAS_ORDER(HELD) && CLIENT.login == _pid);
       THIS.phase = (MUTANT == SEQUENCE_AT_READ -> UNREAD : READ)
     }
  :: atomic { THIS.phase == UNREAD -> select_input_sequence(); THIS.phase = READ }

  /* The gateway sends a request, unless the connection has closed. */
  :: d_step { THIS.phase == READ ->
       if
       :: THIS.is_closed && !(MUTANT == REPEAT_AFTER_CLOSE && THIS.reply == CONFLICT) -> end_login()
       :: else ->
          THIS.phase = REQUESTED;
          THIS.is_accepted = MUTANT == ACCEPT_BEFORE_GRANT;
          if
          :: MUTANT == END_LOCAL_SESSION_FIRST -> end_local_sessions(COUNT + 1)
          :: else
          fi
       fi
     }

  /* The sequencer decides: LoginRecords::check_login. */
  :: d_step { THIS.phase == REQUESTED ->
       if
       :: IS_REFUSED ->
          assert(CLIENT.login != _pid || IS_FOREIGN_RECONNECT); /* refusal_is_right */
          THIS.reply = REFUSED
       :: !IS_REFUSED && HAS_CONFLICT ->
          THIS.reply = CONFLICT;
          THIS.max_sequence = (MUTANT == REPEAT_BY_SEQUENCE -> holder_sequence : THIS.max_sequence)
       :: else -> take_account()
       fi;
       THIS.ordinal = holder_ordinal;
       THIS.phase = DECIDED
     }

  :: d_step { THIS.phase == DECIDED ->
       if
       :: THIS.reply == REFUSED -> end_login()
       :: THIS.reply == CONFLICT ->
          THIS.phase = READ;
          if
          :: HAS_ORDER(HELD) && CLIENT.is_order_early && MUTANT != ADMIT_EARLY_ORDER ->
             CLIENT.order = FINISHED /* Rejected `unavailable`. */
          :: else
          fi
       :: else ->
          THIS.phase = (THIS.reply == GRANTED -> FENCING : SUSPENDED);
          THIS.is_accepted = true;
          THIS.max_sequence = 0;
          end_local_sessions(THIS.ordinal)
       fi
     }

  /* After the reinstatement, the sequencer decides a RenewalRequest. */
  :: d_step { THIS.phase == SUSPENDED && !is_killed ->
       if
       :: (MUTANT == RENEW_BY_EPOCH -> epoch == 0 : THIS.ordinal == holder_ordinal) ->
          assert(holder == _pid); /* last_login_survives */
          grant_epoch();
          THIS.phase = FENCING
       :: else ->
          assert(holder != _pid); /* last_login_survives */
          end_login()
       fi
     }

  /* The client reads its grant packet and Login Accepted. */
  :: d_step { THIS.is_accepted && CLIENT.login == _pid && !CLIENT.has_read_accept ->
       CLIENT.has_read_accept = true;
       if
       :: SCENARIO == NUMBERED ->
          CLIENT.has_pending_cancel = CLIENT.has_pending_cancel &&
              (THIS.prior_epoch <= CLIENT.known_epoch || MUTANT == IGNORE_PRIOR_EPOCH);
          CLIENT.known_epoch = THIS.epoch
       :: else
       fi
     }

  /* A library waits for an end marker that leaves the id free. Its cancel stays pending. */
  :: d_step { CLIENT.login == _pid && CLIENT.has_read_accept && CLIENT.order == NO_ORDER &&
              (SCENARIO == NUMBERED -> THIS.phase == ACTIVE && THIS.restated_client == NOBODY
                                    : CLIENT_OF(_pid) == 0) ->
       send_order(false);
       CLIENT.has_pending_cancel = SCENARIO == NUMBERED
     }

  /* The engine applies the fence. */
  :: d_step { THIS.phase == FENCING ->
       if
       :: THIS.epoch > fence_epoch ->
          fence_epoch = THIS.epoch;
          THIS.restated_client = order_client;
          THIS.phase = ACTIVE
       :: else -> end_login()
       fi
     }

  /* The gateway approves the order, and the engine decides it. */
  :: d_step { THIS.phase == ACTIVE && HAS_ORDER(HELD) -> CLIENT.order = APPROVED }
  :: d_step { HAS_ORDER(APPROVED) ->
       CLIENT.order = FINISHED;
       if
       :: THIS.epoch == fence_epoch && order_client == NOBODY ->
          assert(!CLIENT.is_order_dead || !CLIENT.is_order_covered); /* dead_stays_dead */
          order_client = CLIENT_OF(_pid)
       :: else
       fi
     }

  /* The client reads the end marker, which resolves the order of an earlier login. */
  :: d_step { (THIS.phase == ACTIVE || (THIS.phase == SUSPENDED && is_killed)) &&
              CLIENT.login == _pid && CLIENT.has_read_accept && CLIENT.order != NO_ORDER &&
              CLIENT.order_login != _pid ->
       /* cancel_hits_own_order */
       assert(!CLIENT.has_pending_cancel || THIS.restated_client != 1 - CLIENT_OF(_pid));
       CLIENT.has_pending_cancel = false;
       CLIENT.is_order_dead = CLIENT.is_order_dead || THIS.restated_client != CLIENT_OF(_pid)
     }
  od
}

active proctype reinstate_account() {
end:
  d_step { is_killed -> is_killed = false; last_sequence++ }
}
