# Three faults beside other programs

## A new field in the headers stopped every check

Belay hashed a header from the fields of its JSON, so it could verify none after a fork that added one. With a field of settlement's renamed, even local-unsafe checks got retry 12 s later, and the status called the node unreachable.

If the fields do not give the hash, Belay now asks `debug_getRawHeader` for that hash. What it needs is in the first twelve places of the RLP. A copy of such a block carries the RLP in place of the JSON.
Asking for the raw header alone would save a request. But nothing would then check the node's own hash for the block, on a chain that hashes its headers in another way.
Without the method, the status names the cause. An agent's Engine API still refuses a fork that it does not know.

Tests: `TestAHeaderWithAnUnknownFieldIsReadRaw`, `TestAHeaderThatIsVerifiedInNeitherFormNamesTheCause` and `TestDiagnosis_AFieldThatIsNewInTheHeadersIsNamed`.

## `init` failed behind HAProxy's `option httpclose`

A read that takes two requests, as when a node lacks `eth_getHeaderByNumber`, sent the second on a connection that the proxy had closed. A running validator hid that by trying again.
Repeating the read would not do for the raw header, which always takes two. So if a server gives one reply a connection, each further request of a read opens another.

Test: `TestANodeMayCloseEachConnectionAfterOneReply`.

## Nothing doubted a settlement node whose `finalized` is its head

Erigon once did that. A batch was then finalized at once, and a reorganization of one block halted every chain. `doctor` now warns. It cannot refuse, as some chains are final at once.

Test: `TestDoctorDoubtsASettlementNodeThatCallsItsHeadFinalized`.
