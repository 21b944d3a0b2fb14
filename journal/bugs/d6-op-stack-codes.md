# D6: the OP Stack's codes, its probe, and its sync status

**How it showed.** With only A halted, B got -320602 for a message from A, on which op-reth stops all messages. An empty access list was malformed.
After a chain was retired, `supervisor_syncStatus` kept its timestamps for ever, and failed for ever once its nodes were gone. It failed for an abandoned chain too.

**Cause.** Every halt had one code. A check needed a message. The sync status needed every chain's head's parent, which for a final head only a node knows.

**Cure.** The answer says, from the same state, whether the executing chain is halted altogether. An empty list is a check with no messages, so it needs a quorum and a known chain, and follows the halts.
A check that names no executing chain gets -321401 during a halt of one chain. The sync status leaves out a retired chain. An abandoned chain may return, so its timestamps count, but it is listed only if its head's parent can be had.

**Tests.** Those of `test/stories/opstack_sync_status_test.go`, `TestOPStackClientsAreToldOfAHaltOnlyIfItCoversTheirChain`, and the end of `internal/rpc/testdata/opstack.txt`.
`TestTheOPStacksHaltCodeIsOnlyForAChainThatIsHaltedAltogether` showed the same, and is gone.

**Cost.** None.

## Tests that were replaced

The audit wanted -320602, in two places, for a check with no executing chain during one chain's halt. It now wants -321401 with the reason "halted" there. It also wants -320602 on the halted chain, -321401 for a message from it,
valid between other chains, and the same of an empty list. A new rule holds every recorded check to that code, in both directions. The rule that no check is refused for a halt which does not cover it now sees both codes.
