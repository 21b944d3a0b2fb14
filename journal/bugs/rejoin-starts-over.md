# A rejoin over a thin link began again and again

**Who found it.** Three models that tested 12f1ce31 on narrowed links.

**How it showed.** A follower with a log of 6 MB restarted, on links of 4 Mbit/s. After 60 s it had received 49 MB, had begun again four times, and was not back. The other two voters were 30 s behind. With a small log it was back in 1.3 s.
At cf3234a8 a crash alone no longer shows it, as the voter runs its member again. A reboot does.

**Cause.** A member that heard no leader for 700 ms was thrown away with all that it had fetched. So was one that saw an election of 50 ms, as its old roster showed no quorum.
Its download ran on beside the next one's, and the leader's stream still carried the entries that were queued for it. A download that was silent for 1.5 s began again from its first byte.

**Cure.** [Rules 4, 6 and 8](../full-links.md#the-rules). No disk is trusted: what is kept came from running members of the same generation, and is only in memory.

**It then ended, but took 17 to 28 s,** where the promise is 15. The download had one connection's share, beside scores that carried orders for second hashings, even to the voter that was rejoining.
Now a validator whose entries or checkpoint have waited 200 ms says so in its heartbeat, and all put off those orders and their copies of transfers, for at most 30 s in a minute.
In one run each, a log of 3.2 MB took 26.3 s at 62735a4c, and one of 4.7 MB takes 11.5 s, of which its bytes need 9.4. The voter received 6.3 MB, and not 22.

**Tests.** `internal/raftlog/protocol/fetch_test.go`, `TestADownloadGoesOnFromWhatHasCome`, `TestWorkThatCanWaitLeavesTheLinksToALogThatIsPressed` and `TestPeersAreNotAskedForAStandingBlockWhileTheLogNeedsTheLinks`.
