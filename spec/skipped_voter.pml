/*
 * An operator has a bootstrap skip a voter that may still be running (internal/raftlog/protocol/skip.go).
 * Run spec/check.sh. Each -DWITHOUT_... takes one guard away, and must break the property.
 *
 * Three voters. Each bootstrap begins a generation and, unlike in returning_voter.pml, several may run at once.
 * Any voter may crash, or get an empty disk. Voter 0 may also stop cleanly, and go back to a copy of its disk.
 * The operator's word is true when it is given: no voter that takes part has had a wrong disk since it last served.
 * With SNAPSHOTS, voter 0's process may crash, and a snapshot of its machine take its place unknown to the operator.
 * The first machine may come back later, and revive its member (revive.go, superseded.go). There is an archive.
 *
 * Property:
 *   durable  a generation that serves has every acknowledged write that some disk held and kept
 *
 * Raft is taken on trust, and a voter joins in one step. returning_voter.pml has the steps between.
 */

#ifndef BOOTSTRAPS
#define BOOTSTRAPS 2
#endif
#ifndef WRONG_DISKS
#define WRONG_DISKS 1
#endif
#ifndef STOPS
#define STOPS 1
#endif

#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif

#define ALL 7
#define bit(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define those(test) (test(0) | test(1) << 1 | test(2) << 2)

typedef Disk {
	byte term;    /* of its log, or 0 if there is none. A generation's number is its term. */
	bool written; /* its log has the model's one write */
	byte promise;
	byte stop;    /* the number of its clean stop, or 0 */
	byte tickets  /* the voters that gave one for that */
};

Disk disk[3];
byte generation[3] = 1; /* in which each voter's member runs, or 0 while it waits */
byte granted[3];        /* the claim that it has granted in this wait */

/* For each generation: the voters whose members vote, and whether its leader's log has the write. */
byte members[BOOTSTRAPS + 2];
bool written[BOOTSTRAPS + 2];

byte unspent[3]; /* the stop of voter 0 whose ticket each voter would honor */

/* The environment. */
Disk copy;
byte terms = 1, stops, wrongDisks, wrong;

/* Voter 0's first machine, while a snapshot has its place: its disk, and the generation in its note. */
Disk first;
byte snapshots, noted;

byte skips; /* the generations that the archive knows a skip to have gone on from. It may take no other write. */

/* History, for the property only: the disks that have kept the acknowledged write. */
byte acknowledged;
bool wrote;

#define waits(i) (generation[i] == 0)
#define hasLog(i) (disk[i].term > 0)
#define running(g) ((generation[0] == g) | (generation[1] == g) << 1 | (generation[2] == g) << 2)
#define led(g) (g != 0 && 2 * size(running(g) & members[g]) > size(members[g]))
#define finished(g) (size(members[g]) >= 2)
#define position(i) (disk[i].term * 2 + disk[i].written)
#define notBelow(i, j, set) (!has(set, j) || position(i) >= position(j))
#define best(i, set) (has(set, i) && notBelow(i, 0, set) && notBelow(i, 1, set) && notBelow(i, 2, set))

#if defined(WITHOUT_SHUNNING)
#define mayJoin(g) (granted[me] != 0)
#elif defined(WITHOUT_TAKING_PART)
#define mayJoin(g) (disk[me].promise <= g)
#else
#define mayJoin(g) (granted[me] != 0 && disk[me].promise <= g)
#endif

#ifdef WITHOUT_WITNESSES
#define skipsWitnesses(set) false
#else
#define skipsWitnesses(set) (has(set, 0) && 2 * size(disk[0].tickets & ~set) > size(disk[0].tickets))
#endif

#define knowsOfLater(i) (disk[i].term > noted)
#ifdef WITHOUT_ARCHIVE
#define mayRunAgain true
#else
#define mayRunAgain (!has(skips, noted) || (!knowsOfLater(1) && !knowsOfLater(2)))
#endif

inline assign(to, from) {
	to.term = from.term; to.written = from.written; to.promise = from.promise; to.stop = from.stop; to.tickets = from.tickets
}

inline blank(d) { d.term = 0; d.written = false; d.promise = 0; d.stop = 0; d.tickets = 0 }

inline crash(i) { generation[i] = 0; granted[i] = 0; unspent[i] = 0 }

inline wrongDisk(i) { crash(i); wrongDisks++; wrong = wrong | bit(i); acknowledged = acknowledged & ~bit(i) }

inline runIn(g) {
	generation[me] = g; granted[me] = 0; members[g] = members[g] | bit(me); disk[me].term = g; disk[me].written = written[g]
}

inline grant(i, set) { if :: has(set, i) -> granted[i] = terms; disk[i].promise = terms :: else fi }

inline store(i, set) { disk[i].written = disk[i].written || has(set, i) }

inline withSet(set) {
	if
	/* The voters of the set grant my claim. The third, if there is one, is skipped. */
	:: terms <= BOOTSTRAPS && (set & ~those(waits)) == 0 && best(me, set) && size(those(hasLog) & set) >= 2 &&
	   (set == ALL || ((set & wrong) == 0 && !skipsWitnesses(set))) ->
		skips = (SNAPSHOTS && set != ALL -> skips | bit(disk[me].term) : skips);
		terms++; grant(0, set); grant(1, set); grant(2, set); written[terms] = disk[me].written; runIn(terms)

	:: !wrote && !waits(me) && (set & ~running(generation[me])) == 0 ->
		wrote = true; written[generation[me]] = true; acknowledged = set; store(0, set); store(1, set); store(2, set)

	/* I stop cleanly, and each other voter of the set gives me a ticket. */
	:: me == 0 && stops < STOPS && !waits(me) && (set & ~running(generation[me])) == 0 ->
		stops++; crash(me); disk[me].stop = stops; disk[me].tickets = set & ~bit(me);
		unspent[1] = (has(set, 1) -> stops : unspent[1]); unspent[2] = (has(set, 2) -> stops : unspent[2])
	fi
}

inline join(guide) {
	waits(me) && led(generation[guide]) && (finished(generation[guide]) || mayJoin(generation[guide])) ->
	runIn(generation[guide]);
	noted = (me == 0 && generation[me] == noted -> 0 : noted); /* Nobody counts the first machine's member now. */
	/* The tickets were for the member that this one replaces. */
	unspent[1] = (me == 0 && generation[1] == generation[me] -> 0 : unspent[1]);
	unspent[2] = (me == 0 && generation[2] == generation[me] -> 0 : unspent[2])
}

#define honors(i) (disk[0].stop != 0 && unspent[i] == disk[0].stop)

proctype Voter(byte me) {
	do
	:: atomic { withSet(3) } :: atomic { withSet(5) } :: atomic { withSet(6) } :: atomic { withSet(7) }
	:: d_step { join(0) } :: d_step { join(1) } :: d_step { join(2) }

	/* I resume after a clean stop. */
	:: d_step { me == 0 && waits(me) && granted[me] == 0 && 2 * size(those(honors)) > size(disk[me].tickets) ->
		generation[me] = disk[me].term; unspent[1] = 0; unspent[2] = 0 }

	/* A snapshot takes my place. My first machine comes back, and a running voter still counts its member. */
	:: d_step { me == 0 && snapshots < SNAPSHOTS && !waits(me) ->
		snapshots++; noted = generation[me]; assign(first, disk[me]); crash(me) }
	:: d_step { me == 0 && noted != 0 && running(noted) != 0 && mayRunAgain ->
		crash(me); assign(disk[me], first); blank(first); generation[me] = noted; noted = 0;
		acknowledged = (disk[me].written -> acknowledged : acknowledged & ~bit(me)) }

	/* I serve. */
	:: d_step { led(generation[me]) && finished(generation[me]) ->
		assert(acknowledged == 0 || written[generation[me]]); /* durable */
		wrong = wrong & ~bit(me); disk[me].stop = 0; disk[me].tickets = 0 }

	/* Faults. A member that stops of itself is a crash too. */
	:: d_step { crash(me) }
	:: d_step { me == 0 && copy.term == 0 && wrongDisks < WRONG_DISKS -> assign(copy, disk[me]) }
	:: d_step { me == 0 && copy.term != 0 && wrongDisks < WRONG_DISKS -> assign(disk[me], copy); blank(copy); wrongDisk(me) }
	:: d_step { wrongDisks < WRONG_DISKS -> blank(disk[me]); wrongDisk(me) }
	od
}

init {
	atomic {
		members[1] = ALL; disk[0].term = 1; disk[1].term = 1; disk[2].term = 1;
		run Voter(0); run Voter(1); run Voter(2)
	}
}
