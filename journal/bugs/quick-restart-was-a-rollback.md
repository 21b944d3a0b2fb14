# A quick restart onto a lower head was a rollback

**Who found it.** A model that was listing the known bugs, from [an earlier page](b9-just-frozen.md).

**How it showed.** The marked sequencer's node, read over HTTP, restarted in 20 ms without its last block. It stayed there for 14 s, and then got the block back. A notice had come after 10 s, and a sound consumer stayed invalid.

**The cause.** Over HTTP only the `Date` header told of a restart, and it cannot show one of under a second. A broken connection [was ignored on purpose](../doubts.md#a-restart-that-no-clock-saw), as a story demanded that notice.

**The cure.** A call that finds its connection cut or refused, or gets a gateway's error, is counted. A head that then comes on a new connection follows a break. A timeout is no such sign, nor is a server that announces that it will close.

**Tests.** `TestLowHead_AQuickRestartOntoALowerHeadIsOnlyADoubt` and `TestAHeadAfterACutHTTPConnectionFollowsABreak` fail without it. [One story was replaced](../tests-replaced.md#a-quick-restart-onto-a-lower-head). The case holds on real processes, and a rewind with no restart takes as long as before.

**Cost.** A real rewind at the very moment of such a cut gets no notice until the chain builds. That was so over a WebSocket already, as `C-cut-socket`.

## A proxy that keeps its connections open

**Who found it.** A model that tested that cure. A proxy answered a few polls with an error while its node restarted onto a lower head, and the consumers fell.

**The cause.** Only the statuses from 502 up were a sign, and only if the next head came on a new connection.

**The cure.** Any answer to a poll that is not a head is a break, on any connection, unless it says to slow down. `TestLowHead_ARestartBehindAProxyIsOnlyADoubt` fails without it.

**It came back.** A second model gave each validator one error, on real processes, and the consumer fell. The validator took that error for an unknown method, and asked again in another form, so the poll as a whole had none.
The break is now counted where the reply is read, if the node was known to offer that form. `TestAnErrorThatAnotherFormHidesIsStillABreak` fails without that.

**Cost.** A node that gives such an error in the middle of a real rewind gets no notice until its chain builds. That is `C-cut-socket`.

## An error that only one validator gets

**Who found it.** The model that read [the two histories](../two-histories.md#what-a-second-reading-found) again. If the restart fell between the polls of two validators of three, those two gave the rollback.

**The cure.** A validator that had an error as the head came down tells its peers, with its low heads. That makes it a doubt for all, and they pass it on.
An error from before the last higher head, or after the first low one, is not told of. Nor is any while the node gives that validator no head. So a faulty proxy of its own does not withhold every notice.

A connection that is cut for one validator alone is still no sign. The others' connections then show that the node has not restarted, and a partition would otherwise hold up the notice.

**The same mistake elsewhere.** A peer that relayed a node's replies left out its breaks. So a validator that could not hear the node took any such restart for a rewind. Both signs are now relayed.

**Tests.** `TestLowHead_AnErrorThatOneValidatorHadMakesItADoubtForAll` fails without it, on real processes too. `TestARelayPassesOnABreakBeforeALowHead` and `TestAValidatorTellsOfAnErrorOnlyIfTheHeadCameDownWithIt` are new.

**Cost.** One validator's error in the middle of a real rewind now puts off the notice until the chain builds. Two messages between peers have optional fields, which earlier releases ignore: such a voter still gives the rollback.

## A node that answers all along (open)

That is `low-head-returns`. Its replies are those of a rewind, until it returns. [A trial](../experiments/no-low-heads.patch) never takes a low head for a rollback. These are single runs of three voters.

| The node stays low for 14 s | Today | With the trial |
|---|---|---|
| and returns | The consumer is invalid for ever. | It stands. |
| as its chain has rewound, and builds nothing | A notice after 10.0 s | No notice |

The trial makes every rewind that pauses miss the 10 s, with no fault at all. So it was left out. An operator gets the same by marking no sequencer.

To ask whether the node still serves the block by its hash parts nothing either. One way of rewinding keeps the block and another deletes it, and so it is with restarts. [The two histories](../two-histories.md#the-two-wrong-answers) stand.
