# Trying to break the cures of stalls, floods and the agent

A model that wrote none of them read the changes since 62735a4c, and tried them on real processes, on five crowded cores. The chains were mocks, but for the agent's go-ethereum. The load was light.

## What broke

| Find | Runs | Outcome |
|---|---|---|
| A healthy voter that was stopped before its replacement left with the last sound copy | 2 of 2 | [Cured](bugs/last-copies-left-with-a-member.md). 2 reruns held. |
| The reading before a removal left out an open segment's records | 2 of 4, as it races with the newcomer | [Cured](bugs/a-reading-that-left-out-the-records.md), with two more faults that were only read. 5 reruns held. |
| With every disk lost, a void before the confirmation undid a block that its node showed as finalized | 2 of 2 | [Cured](bugs/void-of-a-finalized-consumer.md). 2 reruns held. |
| The new rule of the PROXY protocol refuses keys and admins behind some proxies that worked before | read | It needs a row in the table for upgrades. |

## What held

- **The six cases that first showed the operator's bugs,** once each. That of `certs renew` holds with the folder of the reissue, which the manual now names. On the old folder it is refused, and says so.
- **Four upgrades,** one validator at a time under checks: two from 12f1ce31 with an archive, and two from 62735a4c without. The two that were timed had at most 63 ms with no valid answer.
  Then came 12 replacements, 6 of them by token, 2 removals of voters, 2 skips, a restore and a recovery. The other two checked 18,561 answers and 41 notices, and found no fault.
- **Other damage before a replacement,** in 5 runs: pages that were zeroed or deleted under a running holder, and records alone.
- **Certificates,** on a running validator whose peers restarted: another's pair, a missing file, and a change of authority with no restart. A memory file that cannot be read stops the start, and a damaged `troubles` does not. A voter that was left alone was unready after 1 s.
- **Large batches** of 0.4 to 3 MB on 8 to 300 connections, with a chain's key, another key and none. No connection was reset, and about as many were refused as at 62735a4c.
- **The agent:** 6,000 kept transactions from 3,000 senders, and from 2, all reached blocks. The three cases of stuck messages held, and so did one storm of the agent and one of the clients.
  The TypeScript client had 1,000 checks held while its first validator was paused, or killed. All were answered within half a second of the finality.

## Only read

The peer port's handshakes under a flood, the two ports, lookups by source, the backlog and topics, blocks of over 60 MB between peers, the alerts' rules, and the takeover that a stale machine now owes. Leads:

- Of 200 simulated seeds, 1000000000008 broke the promise of support at 50fa399c: a cross-safe head that was not settled. Records were being held while a derived chain dropped posted blocks, and returned to them. It was not traced. 62735a4c passes that seed, on another schedule.
- All of an HTTP proxy's connections share one account for the kernel's buffers between requests. Slow readers behind a proxy that does not buffer might get another client's large reply reset.
- After a reissue, `certs renew` on its folder passes over a member that `init member` has added since, and the old folder is refused. That was real, and [is cured](bugs/renew-of-a-later-member.md).
- The proof before an eviction takes an open segment's records from memory. That was real, and [is cured](bugs/a-proof-that-left-out-the-records.md).

## Replaced tests

The changed tests of skips, takeovers, certificates, package admit, the PROXY protocol, topics and the sieges were read against their old forms. They are as strict, but for these:

- `TestTheKernelHoldsNoMoreForAConnectionThanIsCounted` was marked, and demanded a bound for a *new* connection. Its successor bounds a client's share, and demands that a new connection is spared. So nothing tests a bound for strangers.
- `TestRestore_AConfirmationListsWhatAFormerVoterHolds` and the stories of `skipSettlementAfterATakeover` now post a takeover, so none has an heir that posts none.
- The test of the manifests no longer passes `GOMAXPROCS` to its pods, and was not listed. Its demands are the same.

The agent's changed tests were only skimmed.
