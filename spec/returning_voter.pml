/*
 * The rule by which a voter comes back (internal/raftlog/protocol: rejoin.go, resume.go, revive.go, bootstrap.go, writes.go).
 * Run spec/check.sh. Each -DWITHOUT_... takes one guard away, and must break a property.
 *
 * Three voters. Any voter may crash between any two steps, in the middle of a rejoin or
 * a bootstrap too, and may come back with an empty disk or an old one. For one
 * of them, the old one may be a copy taken at any moment. That one may also stop cleanly, and resume.
 * Or only its process may crash, and leave a note in memory by which the next one revives its member.
 *
 * Properties:
 *   durable     a serving cluster has every acknowledged write that some disk held and kept
 *   replicated  a write is on two disks when it is acknowledged
 *   alone       a cluster is bootstrapped only while no raft member runs
 *
 * Raft itself is taken on trust: a commit is one step that copies the leader's log to a
 * quorum, and an election picks the best log of a quorum. Writes are bits, later ones higher,
 * so a log's set of writes also serves as its last index. Entries that change the members
 * have no bit, so equal logs may outrank each other either way.
 * Left out: liveness. Readers and changes of the voters are in changing_voters.pml, and a skip in skipped_voter.pml.
 * A voter is one process here. If most may have two, a bootstrap also waits for the first ones to be gone (moved.go), which only puts it off.
 */

#ifndef WRITES
#define WRITES 1
#endif
#ifndef BOOTSTRAPS
#define BOOTSTRAPS 3
#endif
#ifndef WRONG_DISKS
#define WRONG_DISKS 2
#endif
#ifndef STOPS
#define STOPS 0
#endif

#ifndef NOTES
#define NOTES 0
#endif

#define ALL 7
#define LEAP 2 /* more terms than a bootstrapper gains by its own election */
#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define those(test) (test(0) | test(1) << 1 | test(2) << 2)
#define larger(a, b) ((a) > (b) -> (a) : (b))

mtype = { waiting, learning, stored, promoted, voting };

typedef Disk {
	byte term;    /* of the last entry of its log; 0 if there is none */
	byte writes;  /* in that log */
	byte known;   /* of those, the ones known to be committed */
	byte promise;
	byte stop;    /* the number of its last clean stop, or 0 */
	byte tickets  /* the voters that gave one for that */
};

Disk disk[3];
mtype stage[3] = voting;
byte serving = ALL; /* the voters that have seen a majority of voters */

/* The running cluster: its leader's log, and the voters whose raft member votes. */
byte term = 1, writes, members = ALL;

/* Bootstraps under way: the term, the voters still in the wait that they reported, and those that promised. */
byte claim[3], still[3], confirmed[3];

/* Voter 0's clean stops: the one whose ticket each voter would honor, and those that have done so in this wait. */
byte stops, unspent[3], honored;

/* Voter 0's note: where its log ended as its process crashed. The term is 0 if there is no note. */
byte notes, notedTerm, notedWrites;

/* The environment. */
Disk copy; /* of voter 0 only, to save states; the voters are alike */
bool copied;
byte written, bootstraps, wrongDisks;

/* History, for the properties only. */
byte acknowledged, held[3];

#define votes(i) (stage[i] == voting && has(members, i))
#define waits(i) (stage[i] == waiting)
#define hasLog(i) (disk[i].term > 0)
#define quorum(set) (((set) & ~those(votes)) == 0 && 2 * size(set) > size(members))
#define position(i) (disk[i].term * 16 + disk[i].writes)
#define notBelow(i, j, set) (!has(set, j) || position(i) >= position(j))
#define best(i, set) (has(set, i) && notBelow(i, 0, set) && notBelow(i, 1, set) && notBelow(i, 2, set))
#define highest(i) larger(disk[i].term, disk[i].promise)

#ifdef WITHOUT_ALL_VOTERS
#define enough(set) (those(waits) == ALL) /* a voter outside the set is down */
#else
#define enough(set) ((set) == ALL)
#endif

#ifdef WITHOUT_MOST_TICKETS
#define vouched (honored != 0)
#else
#define vouched (2 * size(honored) > size(disk[0].tickets))
#endif

#ifdef WITHOUT_NOTED_LOG
#define isNoted (notedTerm != 0 && hasLog(0))
#else
#define isNoted (notedTerm != 0 && notedTerm == disk[0].term && notedWrites == disk[0].writes)
#endif

#ifdef WITHOUT_MAJORITY_GATE
#define GATE 1
#else
#define GATE 2
#endif

inline assign(to, from) {
	to.term = from.term; to.writes = from.writes; to.known = from.known; to.promise = from.promise;
	to.stop = from.stop; to.tickets = from.tickets
}

inline blank(d, first) { d.term = first; d.writes = 0; d.known = 0; d.promise = 0; d.stop = 0; d.tickets = 0 }

inline receive(i, set) {
	if
	:: has(set, i) ->
		disk[i].term = term; disk[i].writes = writes; held[i] = (held[i] | writes) & acknowledged;
#ifdef WITHOUT_COMMIT_ALL
		disk[i].known = writes & acknowledged
#endif
	:: else
	fi
}

/* A follower holds an entry before it hears that the entry is committed. */
inline forget(i) { disk[i].known = (i == me -> disk[i].known : disk[i].known & ~bit(written)) }

inline replicate(set) { receive(0, set); receive(1, set); receive(2, set) }

inline endWait(i) {
	still[0] = still[0] & ~bit(i); still[1] = still[1] & ~bit(i); still[2] = still[2] & ~bit(i);
	claim[i] = 0; still[i] = 0; confirmed[i] = 0;
	honored = (i == 0 -> 0 : honored)
}

inline dropNote(i) { notedTerm = (i == 0 -> 0 : notedTerm); notedWrites = (i == 0 -> 0 : notedWrites) }

inline crash(i) { stage[i] = waiting; serving = serving & ~bit(i); unspent[i] = 0; endWait(i) }

/* A write that no disk holds any more is beyond every rule, and is no longer asked for. */
inline wrongDisk(i) {
	crash(i); wrongDisks++; held[i] = disk[i].writes & acknowledged;
	acknowledged = held[0] | held[1] | held[2]
}

inline givePromise(i, to) {
#ifndef WITHOUT_PROMISE
	disk[i].promise = claim[to];
#endif
	confirmed[to] = confirmed[to] | bit(i);
#ifndef WITHOUT_KEEPING_PROMISE
	honored = (i == 0 -> 0 : honored);
#endif
#ifndef WITHOUT_ENDING_NOTE
	dropNote(i);
#endif
	/* It will not go on with a bootstrap of its own, of a lower term. */
	if :: i != to -> claim[i] = 0; still[i] = 0; confirmed[i] = 0 :: else fi
}

#define mayPromise(i, to) (has(still[to] & ~confirmed[to], i) && claim[to] > larger(disk[i].promise, claim[i]))

/* The steps of voter me that involve a set of voters: each is tried with every set. */
inline withSet(set) {
	if
	/* Raft, led by me. My own disk need not be among those that take a write. */
	:: has(serving, me) && (set & ~those(votes)) == 0 && quorum(those(votes)) && written < WRITES ->
		writes = writes | bit(written);
		if
		:: quorum(set) -> acknowledged = acknowledged | bit(written); assert(size(set) >= 2) /* replicated */
		:: else
		fi;
		replicate(set);
#ifdef WITHOUT_COMMIT_ALL
		forget(0); forget(1); forget(2);
#endif
		written++
	:: quorum(set) && best(me, set) -> writes = disk[me].writes; replicate(set)

	/* Rejoining: my old member is removed and a learner added, which is promoted once it has stored the log. */
	:: waits(me) && quorum(set) ->
		endWait(me); dropNote(me); replicate(set); members = members & ~bit(me); stage[me] = learning;
		if :: me == 0 -> unspent[1] = 0; unspent[2] = 0 :: else fi; /* Those were for the member that is removed. */
#ifdef WITHOUT_OLD_LOG
		disk[me].term = 0; disk[me].writes = 0
#endif
	:: stage[me] == stored && quorum(set) -> replicate(set); members = members | bit(me); stage[me] = promoted

	/* I stop cleanly, and each voter of the set gives me a ticket. */
	:: me == 0 && stops < STOPS && has(serving, me) && (set & (those(waits) | bit(me))) == 0 ->
		stops++; crash(me); disk[me].stop = stops; disk[me].tickets = set;
		unspent[1] = (has(set, 1) -> stops : unspent[1]); unspent[2] = (has(set, 2) -> stops : unspent[2])

	/* A bootstrap begins with a report from each voter of the set. */
	:: claim[me] == 0 && bootstraps < BOOTSTRAPS && set == (those(waits) & set) && best(me, set) && size(those(hasLog) & set) >= 2 && enough(set) ->
		bootstraps++;
		claim[me] = larger(highest(0), larger(highest(1), highest(2))) + LEAP;
		still[me] = set; givePromise(me, me); confirmed[me] = confirmed[me] | (ALL & ~set)
	fi
}

proctype Voter(byte me) {
	do
	:: atomic { withSet(1) } :: atomic { withSet(2) } :: atomic { withSet(3) } :: atomic { withSet(4) }
	:: atomic { withSet(5) } :: atomic { withSet(6) } :: atomic { withSet(7) }

	/* I have applied my own admission, and so my new log takes the old one's place. */
	:: d_step { stage[me] == learning && those(votes) != 0 -> stage[me] = stored; receive(me, ALL) }

	/* I hear of my promotion. */
	:: d_step { stage[me] == promoted && those(votes) != 0 -> stage[me] = voting; receive(me, ALL) }

	:: d_step { mayPromise(me, 0) -> givePromise(me, 0) }
	:: d_step { mayPromise(me, 1) -> givePromise(me, 1) }
	:: d_step { mayPromise(me, 2) -> givePromise(me, 2) }
	:: atomic { confirmed[me] == ALL ->
		assert(those(waits) == ALL); /* alone */
		if :: term = claim[me] :: term = claim[me] + 1 fi;
#ifdef WITHOUT_COMMIT_ALL
		writes = disk[me].known;
#else
		writes = disk[me].writes;
#endif
		endWait(me); members = bit(me); stage[me] = voting; receive(me, ALL) }

	/* A linearizable read, and then a look at the members. */
	:: d_step { votes(me) && quorum(those(votes)) && !has(serving, me) && size(members) >= GATE -> serving = serving | bit(me) }

	:: d_step { has(serving, me) && quorum(those(votes)) -> assert((acknowledged & ~writes) == 0) } /* durable */

	/* I honor the ticket that voter 0 shows me, and it resumes. */
	:: d_step { waits(0) && unspent[me] != 0 && unspent[me] == disk[0].stop ->
		honored = honored | bit(me);
#ifndef WITHOUT_SPENDING
		unspent[me] = 0
#endif
	}
	:: d_step { me == 0 && vouched -> endWait(me); dropNote(me); stage[me] = voting }

	/* My process crashes, and the next revives my member. The note outlasts a change of the disk. */
	:: d_step { me == 0 && stage[me] == voting && notes < NOTES -> notes++; crash(me); notedTerm = disk[me].term; notedWrites = disk[me].writes }
	:: d_step { me == 0 && waits(me) && isNoted -> endWait(me); dropNote(me); stage[me] = voting }

#ifdef WITHOUT_DISTRUST
	/* As raft expects: go on with whatever the folder holds. */
	:: d_step { waits(me) && has(members, me) && disk[me].term == term -> endWait(me); stage[me] = voting }
#endif

	/* Faults. A member that stops of itself is a crash too. */
	:: d_step { crash(me); dropNote(me) }
	:: d_step { me == 0 && !copied && wrongDisks < WRONG_DISKS -> copied = true; assign(copy, disk[me]) }
	:: d_step { me == 0 && copied && wrongDisks < WRONG_DISKS ->
		assign(disk[me], copy); wrongDisk(me); copied = false; blank(copy, 0) }
	:: d_step { wrongDisks < WRONG_DISKS -> blank(disk[me], 1); wrongDisk(me) } /* as at the founding */
	:: d_step { wrongDisks < WRONG_DISKS -> blank(disk[me], 0); wrongDisk(me) } /* empty or damaged */
	od
}

init {
	atomic {
		disk[0].term = 1; disk[1].term = 1; disk[2].term = 1;
		run Voter(0); run Voter(1); run Voter(2)
	}
}
