# Out of open files, a validator blamed its disk, or ended

**Who found it.** A model that ran 48 chains of three nodes with a hard limit of 1,024, and one that was reading the code.

**How it showed.** The validators wanted 1,291 files. They advised replacing the disk and giving the admin credential a new secret, and said that the configuration no longer loaded. By reading, a voter that could not open a file for its log would end.

**The cause.** Idle connections to nodes and peers were kept whatever the limit. Each part took the error for a fault of the file that it wanted.

**The cure.**
- Idle connections to nodes take at most a quarter of the limit, and those to each peer a thirty-second.
- One trouble, `open-files`, names the limit and the need. It is listed while the limit is too low, and for 11 minutes after the validator found that it could not open 16 more. For that time it takes the place of `index-failing`.
- A configuration or a secret that could not be opened for this reason is read again, and nothing is said of it.
- A voter treats it as it does a full disk, and goes on once it can.

The same case now keeps every promise, with at most 683 files. That is one run. With only the trouble and the advice mended, it did no work at all.

**Tests.** `TestIdleConnectionsTakeAtMostAQuarterOfTheOpenFiles`, `TestAValidatorThatRunsOutOfOpenFilesNamesItsLimitAndBlamesNothingElse`, `TestRunningOutOfOpenFilesEndsNoVoterAndLosesNothing` and `TestTooFewOpenFilesAreOneTroubleThatNamesTheLimit`.

**The need** in the manual is from counting a validator's descriptors. With 120 idle chains of three nodes and agents, it had 5.3 for each node, 5 more for each chain, and 540 for clients. With 300 chains of one node it had 5.4 and 3.8, and 1,400 for clients.

**Not chosen.** To refuse to start: a cluster that runs today must still open.

**What is left.** A real fault of the index's disk is not listed in those 11 minutes. A voter's peers still say that its disk is full or failing.
