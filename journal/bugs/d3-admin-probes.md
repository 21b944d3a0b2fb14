# D3: the admin listener's probes hung for good

**How it showed.** A few connections each pipelined two probes, and went away. No probe on the admin listener was answered again. And 20 strangers who sent `OPTIONS *` with a long body delayed a halt from their address by 13 s.

**Cause.** Both times a slot was held by something that was not at work. net/http reads in the background while a handler runs, and that read kept its slot until the handler ended, while the handler waited for a slot.
And net/http answers `OPTIONS *` itself, reads the body, and then sleeps for 500 ms.

**Cure.** No read keeps its slot while a probe's handler runs. `OPTIONS *` goes to the guard like any other request. A connection also gives up its slot when net/http half-closes it, which it does before each such sleep.

**Tests.** `TestAProbeThatIsFollowedByMoreBytesDoesNotHangTheAdminListener`, `TestAccess_PipelinedScrapesLeaveTheAdminListenerServing` and `TestStrangersWhoMakeNetHTTPSleepDelayNoHalt`.

**Cost.** None.

## What a separate model's review found

Nothing. It held 60 connections open with each of ten kinds of unfinished, pipelined or malformed request. A probe and a halt each took 10 ms at most.
