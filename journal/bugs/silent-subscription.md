# A subscription accepted a lost cursor, and its follower went silent

**How it showed.** A model that tested the clients and connectors put 1 ms or more between the voters. `belay_subscribe` then accepted a cursor that `belay_notices` refused with -32010, and closed the WebSocket.
The Go and TypeScript followers connected again every 100 ms for ever, with no error and no notice.

**The cause.** To refuse a cursor takes a round trip to a quorum. The subscription gave that 1 ms, and took no answer for a yes. Every test had one validator, or plain loopback.

**The cure.** No timer decides. A cursor that the validator's own state can serve is accepted at once, so a subscriber that arrives during an election still hears the first notice after it.
Any other is judged on a confirmed state, and gets retry if there is no quorum. The same test, `subscribable`, ends a subscription that has begun. So subscribing again after a close does give the error,
for a cursor above the latest notice, one older than those kept, and one from before a restore or a leap.

The clients and Meridian's sequencer are unchanged: they already end, or start again from the gate, on -32010. They are right not to take status 1008 for that error, since one slow subscription of
three may be closed while the cursor is good. Nor does an error for the notice *before* the cursor say anything about the cursor.

**Test.** The story `TestNotice_AFollowerIsToldOfALostCursorThoughTheVotersAreFarApart`, which fails without the cure.

**Cost.** A validator that trails a subscriber's cursor takes a round trip to accept it. With no quorum, it says retry where it used to accept.
