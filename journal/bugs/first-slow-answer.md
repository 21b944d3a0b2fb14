# A client gave retry, though a slower validator was about to answer

**Who found it.** A model that was testing the clients. It was the rest of [an earlier bug](clients-stayed-with-the-unsure.md).

**How it showed.** One validator had lost its nodes, and was unsure at once. Of 20 cross-safe checks, one got retry, though another validator said valid just afterwards.

**The cause.** A validator got twice as long as it had lately needed. Beyond that, the clients could not tell slow from paused.

**The cure.** Before they give up on a read, or on a check with no wait, both clients send each such validator `belay_node`. They wait for as long as it answers something every 100 ms. One that has answered nothing since is not waited for again. A check with a wait is asked again anyway, so it goes on at once.

**Tests.** `TestTheFirstSlowAnswerIsWaitedFor` and `check.test.ts`.

**Cost.** Such a retry comes up to 100 ms later, once, when a validator is paused. Beside one that is slow to be unsure, the first comes as late as that one's reply, as later ones already did. In Go, checks with a wait that left in the same batch wait too. A validator that is over 100 ms away still counts as paused.
