/* Leader change, recovery and whole-group restart of src/replication, in replicated mode.
 *
 * Checked in every reachable state:
 *   - no two commits disagree at an index, which also means that no commit is lost;
 *   - no view is led twice.
 *
 * An entry is its view number. A leader's last prepare stays in the network until its next one,
 * also when the leader restarts. A replica reads a peer's status in one step and acts on it at any
 * later time; its own restart forgets what it has read, as the nonce does in the implementation.
 * Any replica may stand at any time, which covers timeouts, pre-votes and process crashes. Acks
 * are omitted: a backup commits whatever its ack would let the leader commit. The log is the files
 * together with the marker's ring, so a process crash or a failed write changes nothing, and a
 * handover is a replica that stands. Checkpoints, fsync mode and other histories are not modeled.
 *
 * Faults: MAX_FAULTS of power loss, clean stop, old disk and empty disk, with at most one old or
 * empty disk at a time. A clean stop loses the marker. With HAS_WITNESSES, it may name either peer
 * as its witness, and then keep the marker. A witness's process crash only withholds a
 * confirmation, so it is a step of one mutant alone.
 *
 * scripts/check-models runs the model and each value of MUTANT, which it must reject.
 */

#ifndef MAX_VIEW
#define MAX_VIEW 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#ifndef HAS_OLD_DISKS
#define HAS_OLD_DISKS 1
#endif
#ifndef HAS_WITNESSES
#define HAS_WITNESSES 0
#endif
#ifndef MUTANT
#define MUTANT NONE
#endif

#define NONE 0
#define VOTE_AFTER_POWER_LOSS 1 /* Plain Raft on an unsynced log. */
#define TRUST_CLEAN_STOP 2
#define RECOVER_FROM_LEADER_ONLY 3
#define SKIP_CATCH_UP 4
#define ACK_WHILE_RECOVERING 5
#define COMMIT_OLD_VIEW 6
#define IGNORE_VOTER_LOG 7
#define UNSYNCED_VOTE 8
#define RESTART_WITH_ONE_LOST_TAIL 9
#define RESTART_WITH_TWO_REPLICAS 10
#define TRUST_ANY_STOPPED_OWNER 11
/* While the third replica is silent, a former leader that is intact continues with a cleanly
 * stopped peer that has an equal log. No evidence of the two could be better. It is correct with
 * HAS_OLD_DISKS=0; journal/sites.md has the counterexample. */
#define REJOIN_WITH_ONE_PEER 12
#define IGNORE_PROCESS_COUNT 13
#define IGNORE_WITNESS_RESTART 14
#define MARKER_SKIPS_WITNESS 15
#define VOTE_BEFORE_BOTH_ANSWERS 16

#define NO_REPLICA 3
#define OWNER(view) (((view) - 1) % 3)
#define PEER(offset) ((id + 1 + (offset)) % 3)
#define NEXT_VIEW (self.view + 1 + (id + 3 - self.view % 3) % 3)
#define self replicas[id]
/* Element 0 of each log is 0, so an empty log has a last view. */
#define LAST_VIEW(holder) holder.log[holder.length]
#define POSITION(holder) (LAST_VIEW(holder) * (MAX_LENGTH + 1) + holder.length)

mtype = { INTACT, CLOSED, UNSYNCED, EMPTY, BACKUP, CANDIDATE, LEADER };

typedef Replica {
  mtype role = BACKUP;
  mtype integrity = INTACT;
  byte view = 1;
  byte voter_view = 1;
  byte length;
  byte log[MAX_LENGTH + 1];
  byte response_mask; /* The peers that have answered this process. */
  bool has_witness_file; /* Of the last clean stop. */
  bool has_witness_marker;
  byte witness_id = NO_REPLICA; /* The witness of the last clean stop. */
  byte process_count /* How many later processes it has answered. 2 also means that it restarted. */
};
typedef Log { byte view; byte length; byte log[MAX_LENGTH + 1] };
typedef Vote { mtype integrity; byte voter_view; byte last_view };

Replica replicas[3];
Log prepares[3];
Log empty_disk;
Log stopped_disk; /* A copy made at the last clean stop. */
byte stopped_disk_id = NO_REPLICA;
byte bad_disk_id = NO_REPLICA;
byte fault_count;
byte committed_log[MAX_LENGTH + 1];
bool was_led[MAX_VIEW + 1];

hidden byte cursor, matched_length, uncertain_view, lost_tail_count;

inline copy_log(source, destination) {
  destination.view = source.view;
  destination.length = source.length;
  for (cursor : 1 .. MAX_LENGTH) { destination.log[cursor] = source.log[cursor] }
}

inline truncate_log(kept_length) {
  self.length = kept_length;
  for (cursor : self.length + 1 .. MAX_LENGTH) { self.log[cursor] = 0 }
}

inline commit_through(last_index) {
  if
  :: self.log[last_index] == self.view || MUTANT == COMMIT_OLD_VIEW ->
     for (cursor : 1 .. last_index) {
       assert(committed_log[cursor] == 0 || committed_log[cursor] == self.log[cursor]);
       committed_log[cursor] = self.log[cursor]
     }
  :: else
  fi
}

inline set_role(new_role) {
  self.role = new_role;
  for (cursor : 0 .. 2) {
    votes[cursor].integrity = 0;
    votes[cursor].voter_view = 0;
    votes[cursor].last_view = 0
  }
}

inline adopt_view(new_view) {
  if
  :: new_view > self.view ->
     self.view = new_view;
     self.voter_view = (self.integrity == INTACT -> self.view : self.voter_view);
     recovery_length = 0;
     set_role(BACKUP)
  :: else
  fi
}

inline forget_witness() {
  self.has_witness_file = false;
  self.has_witness_marker = false;
  is_confirmed = false;
  if
  :: stopped_disk_id != id -> self.witness_id = NO_REPLICA; self.process_count = 0
  :: else
  fi
}

inline restart_as_witness(peer) {
  if
  :: replicas[peer].witness_id == id ->
     replicas[peer].process_count = (MUTANT == IGNORE_WITNESS_RESTART -> 0 : 2)
  :: else
  fi
}

inline become_voter() {
  self.integrity = INTACT;
  self.voter_view = self.view;
  forget_witness();
  self.response_mask = 0;
  recovery_length = 0;
  bad_disk_id = (bad_disk_id == id -> NO_REPLICA : bad_disk_id)
}

inline become_leader() {
  assert(!was_led[self.view]);
  was_led[self.view] = true;
  become_voter();
  set_role(LEADER)
}

/* Appends at most one entry, and commits without waiting for the leader. */
inline receive_prepare(peer) {
  prepares[peer].view >= self.view && prepares[peer].length > 0 ->
  adopt_view(prepares[peer].view);
  matched_length = 1;
  do
  :: matched_length < prepares[peer].length &&
     self.log[matched_length] == prepares[peer].log[matched_length] -> matched_length++
  :: else -> break
  od;
  if
  :: self.log[matched_length] != prepares[peer].log[matched_length] ->
     truncate_log(matched_length);
     self.log[matched_length] = prepares[peer].log[matched_length]
  :: else
  fi;
  if
  :: self.integrity == INTACT || MUTANT == ACK_WHILE_RECOVERING ->
     commit_through(matched_length)
  :: else
  fi
}

inline record_vote(peer) {
  votes[peer].integrity = replicas[peer].integrity;
  votes[peer].voter_view = (replicas[peer].integrity == UNSYNCED -> replicas[peer].voter_view : 0);
  votes[peer].last_view = (replicas[peer].integrity == CLOSED -> LAST_VIEW(replicas[peer]) : 0)
}

/* check_group_restart in restart_rule.cpp. */
inline try_group_restart() {
  record_vote(id);
  uncertain_view = (LAST_VIEW(self) > 0 -> LAST_VIEW(self) : 1);
  do
  :: uncertain_view <= self.view &&
     (votes[OWNER(uncertain_view)].integrity == INTACT ||
      (votes[OWNER(uncertain_view)].integrity == CLOSED &&
       (votes[OWNER(uncertain_view)].last_view == uncertain_view ||
        MUTANT == TRUST_ANY_STOPPED_OWNER))) -> uncertain_view++
  :: else -> break
  od;
  lost_tail_count = 0;
  for (cursor : 0 .. 2) {
    lost_tail_count = lost_tail_count + (votes[cursor].voter_view >= uncertain_view)
  }
  if
  :: lost_tail_count <= (MUTANT == RESTART_WITH_ONE_LOST_TAIL) -> become_leader()
  :: else
  fi
}

inline receive_vote(peer) {
  self.role == CANDIDATE && replicas[peer].view == self.view &&
  (replicas[peer].integrity == INTACT || (replicas[peer].response_mask | (1 << peer)) == 7 ||
   MUTANT == VOTE_BEFORE_BOTH_ANSWERS || MUTANT == RESTART_WITH_TWO_REPLICAS ||
   MUTANT == REJOIN_WITH_ONE_PEER) &&
  (POSITION(replicas[peer]) <= POSITION(self) || MUTANT == IGNORE_VOTER_LOG) ->
  record_vote(peer);
  if
  :: MUTANT == REJOIN_WITH_ONE_PEER && self.integrity == INTACT && self.length > 0 &&
     OWNER(LAST_VIEW(self)) == id && replicas[peer].integrity == CLOSED &&
     replicas[peer].voter_view == LAST_VIEW(self) &&
     POSITION(replicas[peer]) == POSITION(self) -> become_leader()
  :: else
  fi
}

inline count_votes() {
  self.role == CANDIDATE && (votes[PEER(0)].integrity || votes[PEER(1)].integrity) ->
  if
  :: self.integrity == INTACT &&
     (votes[PEER(0)].integrity == INTACT || votes[PEER(1)].integrity == INTACT) -> become_leader()
  :: else ->
     if
     :: (votes[PEER(0)].integrity && votes[PEER(1)].integrity) ||
        MUTANT == RESTART_WITH_TWO_REPLICAS -> try_group_restart()
     :: else
     fi
  fi
}

inline receive_status(peer) {
  replicas[peer].view > self.view || self.integrity != INTACT ->
  adopt_view(replicas[peer].view);
  if
  :: self.integrity != INTACT ->
     if
     :: peer == self.witness_id && !(self.response_mask & (1 << peer)) ->
        self.process_count = (self.process_count == 0 -> 1 : 2);
        is_confirmed = self.has_witness_marker ||
                       (self.has_witness_file &&
                        (self.process_count == 1 || MUTANT == IGNORE_PROCESS_COUNT))
     :: else
     fi;
     self.response_mask = self.response_mask | (1 << peer);
     if
     :: replicas[peer].role == LEADER && replicas[peer].view == self.view && recovery_length == 0 ->
        recovery_length = (replicas[peer].length > 0 -> replicas[peer].length : 1)
     :: else
     fi
  :: else
  fi
}

inline finish_recovery() {
  recovery_length > 0 &&
  ((self.response_mask | (1 << id)) == 7 || MUTANT == RECOVER_FROM_LEADER_ONLY) &&
  ((LAST_VIEW(self) == self.view && self.length >= recovery_length) || MUTANT == SKIP_CATCH_UP) ->
  become_voter()
}

inline restart_with(new_integrity) {
  fault_count++;
  if
  :: fault_count == MAX_FAULTS -> /* Merges states that differ only in unusable values. */
     stopped_disk_id = NO_REPLICA;
     bad_disk_id = NO_REPLICA;
     copy_log(empty_disk, stopped_disk)
  :: else
  fi;
  if
  :: (new_integrity == UNSYNCED && MUTANT == VOTE_AFTER_POWER_LOSS) ||
     (new_integrity == CLOSED && MUTANT == TRUST_CLEAN_STOP) -> self.integrity = INTACT
  :: else -> self.integrity = new_integrity
  fi;
  restart_as_witness(PEER(0));
  restart_as_witness(PEER(1));
  is_confirmed = false;
  self.response_mask = 0;
  recovery_length = 0;
  set_role(BACKUP)
}

inline stop_cleanly(witness, keeps_marker) {
  fault_count < MAX_FAULTS && self.integrity == INTACT &&
  (witness == NO_REPLICA || HAS_WITNESSES) ->
  stopped_disk_id = id;
  copy_log(self, stopped_disk);
  self.witness_id = witness;
  self.process_count = 0;
  self.has_witness_file = (witness != NO_REPLICA);
  self.has_witness_marker = keeps_marker;
  restart_with(CLOSED)
}

inline lose_power(lost_count) {
  fault_count < MAX_FAULTS && self.integrity == INTACT && self.length >= lost_count ->
  truncate_log(self.length - lost_count);
  restart_with(UNSYNCED)
}

inline replace_disk(new_view, new_integrity) {
  self.has_witness_file = (HAS_WITNESSES && new_integrity == CLOSED);
  self.has_witness_marker = false;
  bad_disk_id = id;
  self.view = new_view;
  self.voter_view = new_view;
  restart_with(new_integrity)
}

#define CAN_REPLACE_DISK \
  (fault_count < MAX_FAULTS && (bad_disk_id == NO_REPLICA || bad_disk_id == id))

proctype run_replica(byte id) {
  Vote votes[3];
  bool is_confirmed; /* By the witness. */
  byte recovery_length; /* 0 until the leader of the current view has answered. */
end:
  do
  :: d_step {
       self.role == LEADER && self.length < MAX_LENGTH ->
       self.length++;
       self.log[self.length] = self.view;
       copy_log(self, prepares[id]); skip
     }
  :: d_step { receive_prepare(PEER(0)); skip }
  :: d_step { receive_prepare(PEER(1)); skip }
  :: d_step { receive_status(PEER(0)); skip }
  :: d_step { receive_status(PEER(1)); skip }
  :: d_step {
       NEXT_VIEW <= MAX_VIEW &&
       (self.integrity == INTACT || (self.response_mask | (1 << id)) == 7) ->
       adopt_view(NEXT_VIEW);
       self.role = CANDIDATE
     }
  :: d_step { receive_vote(PEER(0)); skip }
  :: d_step { receive_vote(PEER(1)); skip }
  :: d_step { count_votes(); skip }
  :: d_step { finish_recovery() }
  :: d_step {
       MUTANT == UNSYNCED_VOTE && OWNER(self.view) != id && self.length == 0 -> self.view = 1
     }
  :: d_step { lose_power(0); skip }
  :: d_step { lose_power(1); skip }
  :: d_step { lose_power(2); skip }
  :: d_step { stop_cleanly(NO_REPLICA, false); skip }
  :: d_step { stop_cleanly(PEER(0), false); skip }
  :: d_step { stop_cleanly(PEER(1), false); skip }
  :: d_step { stop_cleanly(PEER(0), true); skip }
  :: d_step { stop_cleanly(PEER(1), true); skip }
  :: d_step {
       is_confirmed || (MUTANT == MARKER_SKIPS_WITNESS && self.has_witness_marker) ->
       become_voter(); skip
     }
  :: d_step {
       MUTANT == IGNORE_WITNESS_RESTART -> restart_as_witness(PEER(0)); restart_as_witness(PEER(1))
     }
  :: d_step {
       HAS_OLD_DISKS && CAN_REPLACE_DISK && stopped_disk_id == id ->
       copy_log(stopped_disk, self);
       replace_disk(stopped_disk.view, CLOSED); skip
     }
  :: d_step { HAS_OLD_DISKS && CAN_REPLACE_DISK -> truncate_log(0); replace_disk(1, UNSYNCED); skip }
  :: d_step { CAN_REPLACE_DISK -> truncate_log(0); replace_disk(0, EMPTY); skip }
  od
}

init {
  atomic {
    replicas[0].role = LEADER;
    was_led[1] = true;
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
}
