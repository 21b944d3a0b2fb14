# A file of TypeScript tests failed though each of its tests had passed

**Found by** a model that was repeating the client's tests under load.

**How it showed.** `check.test.js` failed once as a whole. Its message was not kept, and 117 more runs of that file under load passed.

**The likely cause.** The scripted validator read a request's body with nothing to catch an error. If a test ended between a hedge's headers and its body, the rejection was unhandled. A request that was cut there on purpose failed its file in just that way.

**Cure.** The scripted validator drops such a request, and that case now passes. No assertion has changed.
