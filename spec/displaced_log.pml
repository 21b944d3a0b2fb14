/*
 * A log displaces another only if it holds all of it, and no cluster starts from a known loss
 * (internal/raftlog/protocol/review.go, internal/recovery/start.go).
 * Run spec/check.sh. Each -DWITHOUT_... takes one guard away, and must break the property.
 *
 * Three voters, and two acts. Any voter may stop, be restored from a backup or its own log, or go back to an old disk.
 * A restore's history follows all others, so its log is the best, whatever it lacks. The others may serve on
 * beside it until they hear of it. An operator may move a log away, which knowingly gives up what that held.
 *
 * Property:
 *   durable  a cluster that starts has every acknowledged act that a disk has kept,
 *            and, unless an operator has restored it, every one that a voter remembers
 *
 * Raft is taken on trust, and a bootstrap takes one step. returning_voter.pml has the steps between.
 */

#define ACTS 2
#define RESTORES 2
#define BOOTSTRAPS 2
#define WRONG_DISKS 3

#define within(some, all) (((some) & ~(all)) == 0)
#define beats(i, j) (history[i] > history[j] || history[i] == history[j] && within(acts[j], acts[i]))
#define holdsOthers(i) within(acts[0] | acts[1] | acts[2], acts[i])

byte acts[3];        /* a bit for each that the voter's log has */
byte history[3] = 1; /* of that log, or 0 if there is none */
bool restored[3];
byte mark[3];        /* the acts that it has shown, which it remembers beside its configuration */
bool runs[3] = true, speaks[3];

byte histories = 1, made, restores, bootstraps, wrongDisks;
byte served; /* the acts of the running cluster */

inline acknowledge(i, j) {
	served = served | 1 << made; made++;
	acts[i] = served; acts[j] = served; mark[i] = served
}

inline bootstrap(i) {
	byte k, acknowledged = acts[0] | acts[1] | acts[2] | (restored[i] -> 0 : mark[0] | mark[1] | mark[2]);
	assert(within(acknowledged, acts[i]));
	histories++; bootstraps++; served = acts[i];
	for (k : 0 .. 2) {
		acts[k] = served; mark[k] = served; history[k] = histories;
		runs[k] = true; restored[k] = false; speaks[k] = false
	}
}

#ifdef WITHOUT_SECOND_REVIEW
#define erasesNothing(i) true
#else
#define erasesNothing(i) holdsOthers(i)
#endif

#ifdef WITHOUT_MARKS
#define knowsNoLoss(i) true
#else
#define knowsNoLoss(i) (restored[i] || within(mark[0] | mark[1] | mark[2], acts[i]))
#endif

#define reports(i) (!runs[i] && (!restored[i] || speaks[i]))
#define isBest(i) (history[i] > 0 && beats(i, 0) && beats(i, 1) && beats(i, 2))

active [3] proctype voter() {
	byte next = (_pid + 1) % 3;
end:
	do
	:: d_step { runs[_pid] && runs[next] && made < ACTS -> acknowledge(_pid, next) }
	:: d_step { runs[_pid] -> runs[_pid] = false }
	:: atomic { !runs[_pid] && restores < RESTORES ->
		restores++; histories++; history[_pid] = histories; restored[_pid] = true; speaks[_pid] = false;
		if
		:: acts[_pid] = 0
		:: skip
		fi
	}
	:: d_step { restored[_pid] && !speaks[_pid] && holdsOthers(_pid) -> speaks[_pid] = true }
	:: atomic { !runs[_pid] && wrongDisks < WRONG_DISKS ->
		wrongDisks++; acts[_pid] = 0; restored[_pid] = false; speaks[_pid] = false;
		if
		:: history[_pid] = 1 /* an old disk */
		:: history[_pid] = 0 /* the log is moved away */
		fi
	}
	:: atomic { reports(0) && reports(1) && reports(2) && bootstraps < BOOTSTRAPS &&
		isBest(_pid) && erasesNothing(_pid) && knowsNoLoss(_pid) -> bootstrap(_pid) }
	od
}
