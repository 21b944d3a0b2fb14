/*
 * Changes of the voters, and readers (internal/raftlog/protocol/bootstrap.go, internal/cluster/barrier.go).
 * Run spec/check.sh. Each -DWITHOUT_... takes one guard away, and must break a property.
 *
 * Three validators may be made voters and readers, one change at a time. One that was removed
 * may vote again, as it does when a backup from before its removal is restored. A fourth is always a reader,
 * and may fall behind by any amount. Any of the three may crash, and come back with an empty disk, or with
 * the one that it had at some moment. All may do so together. Its configuration then names the present
 * voters, and perhaps others. Nobody else's is ever brought up to date.
 *
 * Properties:
 *   durable  a bootstrap keeps every acknowledged write that a present voter's disk held and kept
 *   fresh    a reader confirms no snapshot without a write that was shown, unless that was lost
 *   unstuck  no voter's mark is beyond the end of its log, where no asker could ever reach it
 *
 * returning_voter.pml shows that a rejoin and a bootstrap are safe through crashes at every step,
 * so here each is one step. So is a change of the voters, with its promotion or demotion.
 * Left out: liveness, and a disk that comes back after the cluster has gone on from its loss. The
 * histories that then part are left to TestSimulatedHistoriesLoseNothingThatADiskHolds.
 */

#ifndef FOUNDERS
#define FOUNDERS 1 /* a set */
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef BOOTSTRAPS
#define BOOTSTRAPS 1
#endif
#ifndef WRONG_DISKS
#define WRONG_DISKS 2
#endif
#ifndef READER
#define READER 1 /* 0 leaves out the reader and the marks, to save states */
#endif

#define ALL 7
#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define within(set, other) (((set) & ~(other)) == 0)
#define majority(set, of) (within(set, of) && 2 * size(set) > size(of))
#define those(test) (test(0) | test(1) << 1 | test(2) << 2)
#define larger(a, b) ((a) > (b) -> (a) : (b))
#define each(set, step) if :: has(set, 0) -> step(0) :: else fi; if :: has(set, 1) -> step(1) :: else fi; if :: has(set, 2) -> step(2) :: else fi

typedef Log {
	byte term;  /* of its last entry; 0 if there is no log */
	byte index; /* changes of the voters, writes and bootstraps each take one */
	byte writes
};

typedef Membership { byte version, voters, removed };

typedef Disk { Log log; Membership known; byte promise };

Disk disk[3];
byte file[3];   /* the voters in each configuration */
byte member[3]; /* the generation in which each runs a member; 0 while it waits */
byte mark[3];

/* The latest generation. */
byte generation = 1;
Log log;
Membership present;

/* What the reader has applied. */
byte readerGeneration = 1, readerIndex, readerWrites, readerVoters = FOUNDERS;

/* The environment. */
Disk copy[3];
hidden Disk blank;
bool copied;
byte changes, written, bootstraps, wrongDisks;

/* History, for the properties only. */
byte acknowledged, shown, held[3];

/* Whom a step concerns. Both are 0 between steps. */
byte me, set;

#define runs(i) (member[i] == generation)
#define quorum(set) (majority(set, present.voters) && within(set, those(runs)))
#define position(i) (disk[i].log.term * 16 + disk[i].log.index)
#define lacksLog(i) (disk[i].log.term == 0)
#define heldByVoter(i) (has(present.voters, i) -> held[i] : 0)

/* An empty disk takes the voters from the configuration. */
#define votersOf(i) (disk[i].known.version > 0 -> disk[i].known.voters : file[i])

/* Every voter of the configuration is waited for, even one that the disk takes for removed. */
#if defined(WITHOUT_CONFIGURATION)
#define unknownTo(i) 0
#elif defined(WITHOUT_REMOVED)
#define unknownTo(i) (file[i] & ~votersOf(i) & ~disk[i].known.removed)
#else
#define unknownTo(i) (file[i] & ~votersOf(i))
#endif
#define reports(i) (member[i] == 0 && disk[i].known.version == disk[me].known.version)
#define reporters (reports(0) | reports(1) << 1 | reports(2) << 2)
#define grants(i) (reports(i) && within(unknownTo(i), reporters))
#define knowsBetter(i) (has(votersOf(me) | file[me], i) && disk[i].known.version > disk[me].known.version)
#define beats(i) (position(i) > position(me))

#ifdef WITHOUT_GENERATIONS
#define answersReader(i) (member[i] != 0)
#else
#define answersReader(i) (member[i] == readerGeneration)
#endif
#define aboveReader(i) (mark[i] > readerIndex)
#define stuck(i) (runs(i) && mark[i] > log.index)

inline anyone() { if :: me = 0 :: me = 1 :: me = 2 fi }
inline anySet() { if :: set = 1 :: set = 2 :: set = 3 :: set = 4 :: set = 5 :: set = 6 :: set = 7 fi }

inline setLog(to, from) { to.term = from.term; to.index = from.index; to.writes = from.writes }
inline setMembership(to, from) { to.version = from.version; to.voters = from.voters; to.removed = from.removed }
inline setDisk(to, from) { setLog(to.log, from.log); setMembership(to.known, from.known); to.promise = from.promise }
inline save(i) { setDisk(copy[i], disk[i]) }

inline store(i) { setLog(disk[i].log, log); setMembership(disk[i].known, present); held[i] = log.writes & acknowledged }
inline givePromise(i) { disk[i].promise = log.term }
inline highest(i) { log.term = larger(log.term, larger(disk[i].log.term, disk[i].promise)) }
inline tell(i) { mark[i] = READER * larger(mark[i], log.index) }
inline hearReader(i) { mark[i] = larger(mark[i], readerIndex) }
inline crash(i) { member[i] = 0; mark[i] = 0 }

inline admit(i) {
	member[i] = generation; setMembership(disk[i].known, present);
#ifndef WITHOUT_ADMISSION
	tell(i);
#endif
	if :: has(present.voters, i) -> store(i) :: else fi
}

/* A write that no present voter's disk holds any more is beyond every rule, and is no longer asked for. */
inline wrongDisk(i) {
	crash(i); wrongDisks++; held[i] = held[i] & disk[i].log.writes;
	acknowledged = heldByVoter(0) | heldByVoter(1) | heldByVoter(2); shown = shown & acknowledged;
	held[0] = held[0] & acknowledged; held[1] = held[1] & acknowledged; held[2] = held[2] & acknowledged;
	if :: file[i] = present.voters :: file[i] = ALL fi
}

/* The present list passes the barrier first. A quorum of it commits the change. */
inline changeVoters() {
	each(set, tell);
	changes++; log.index++; present.version++;
	present.voters = present.voters ^ bit(me); present.removed = (present.removed | bit(me)) & ~present.voters;
	set = set | (present.voters & bit(me));
	each(set, store)
}

inline bootstrap() {
	assert(within(acknowledged, disk[me].log.writes)); /* durable */
	bootstraps++; generation++; setLog(log, disk[me].log); setMembership(present, disk[me].known);
	each((present.voters | unknownTo(me)), highest); log.term++; log.index++; each((present.voters | unknownTo(me)), givePromise)
}

active proctype Cluster() {
	d_step {
		log.term = 1; present.version = 1; present.voters = FOUNDERS;
		file[0] = FOUNDERS; file[1] = FOUNDERS; file[2] = FOUNDERS; each(ALL, admit)
	}
	do
	/* The steps of a quorum. */
	:: atomic { anySet();
		if
		/* It commits a write, which is shown once a majority have been told of it. */
		:: d_step { quorum(set) && written < WRITES ->
			log.index++; log.writes = log.writes | bit(written); acknowledged = acknowledged | bit(written); written++; each(set, store) }
		:: d_step { quorum(set) && READER -> each(set, tell); shown = log.writes & acknowledged }

		/* It changes the voters, or admits a validator that waits. */
		:: quorum(set) -> anyone();
			if
			:: d_step { changes < CHANGES && !has(present.voters, me) && runs(me) -> changeVoters() }
			:: d_step { changes < CHANGES && has(present.voters, me) && majority(set & ~bit(me), present.voters & ~bit(me)) -> changeVoters() }
			:: d_step { member[me] == 0 -> each(set, store); admit(me) }
			:: else
			fi

		/* The reader asks a majority of the voters that it knows. */
		:: d_step { READER && majority(set, readerVoters) && within(set, those(answersReader)) ->
			each(set, hearReader);
#ifndef IGNORE_STUCK
			assert(those(stuck) == 0); /* unstuck */
#endif
			assert((those(aboveReader) & set) != 0 || within(shown, readerWrites)) } /* fresh */
		:: else
		fi;
		me = 0; set = 0 }

	/* The reader catches up. */
	:: d_step { READER && quorum(those(runs) & present.voters) ->
		readerGeneration = generation; readerIndex = log.index; readerWrites = log.writes; readerVoters = present.voters }

	/* The steps of one validator. */
	:: atomic { anyone();
		if
		:: d_step { knowsBetter(0) -> setMembership(disk[me].known, disk[0].known) }
		:: d_step { knowsBetter(1) -> setMembership(disk[me].known, disk[1].known) }
		:: d_step { knowsBetter(2) -> setMembership(disk[me].known, disk[2].known) }

		/* I have the best log, and all have reported and granted. Nothing is served until a majority have rejoined. */
		:: bootstraps < BOOTSTRAPS && has(votersOf(me), me) && !lacksLog(me) &&
			within(votersOf(me) | unknownTo(me), those(grants)) &&
			(those(beats) & votersOf(me)) == 0 && 2 * size(those(lacksLog) & votersOf(me)) <= size(votersOf(me)) ->
			anySet();
			if :: d_step { has(set, me) && majority(set, votersOf(me)) -> bootstrap(); each(set, admit) } :: else fi

		:: d_step { crash(me) }
		:: copied && wrongDisks < WRONG_DISKS -> setDisk(disk[me], copy[me]); wrongDisk(me)
		:: wrongDisks < WRONG_DISKS -> setDisk(disk[me], blank); wrongDisk(me)
		fi;
		me = 0; set = 0 }

	:: d_step { !copied && wrongDisks < WRONG_DISKS -> copied = true; each(ALL, save) }
	od
}
