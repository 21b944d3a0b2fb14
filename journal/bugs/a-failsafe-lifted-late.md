# A-failsafe-lifted-late: an earlier call lifted a failsafe that had been set since

**How it showed.** A model that tested the clients and connectors found it, with one slow link. `admin_setFailsafeEnabled(false)` went to a distant voter, and its caller gave up.
`admin_setFailsafeEnabled(true)` was then acknowledged by the leader. 170 ms later the failsafe was off, and checks were valid.

**Cause.** With a failsafe in force, `true` recorded nothing. Its acknowledgement rested on a halt whose resume was on its way.

**Cure.** Each `true` begins a halt of its own. A late resume names only the old one.

**Test.** `TestHalt_AFailsafeThatWasSetAgainIsNotLiftedByAnEarlierCall`. The transcript `opstack.txt` pinned one halt for two calls, and now has two.

**Cost.** Each repeated call adds a halt to the list, and `false` lifts them one by one. After 3,600 such calls a testing model saw gates of 540 KB, and `false` took 7.5 s. So do not call it in a loop.
