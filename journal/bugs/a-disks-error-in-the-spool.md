# A disk's error under a very large block ended the validator

**Found by** a model that read 12f1ce31. A test showed it, by cutting the file short. It was not shown with a failing disk.

**How it shows.** Receipts that do not fit in memory are decoded in a mapped file. A failed read or write there, as on a full copy-on-write disk, is a SIGBUS.

**Cause.** Go ends the process at a fault, unless the goroutine has asked for a panic.

**Cure.** The spool's one user asks for that, and a fault fails only that reading. Any other panic goes on.

**A failed try.** That alone gave wrong hashes. The panic cut a batch of hashes short, the batch went back to its pool with its inputs, and the next user got their sums. So `Release` now empties a batch.

**Cost.** Three stores for each batch. It was not measured.

**Test.** `TestADisksErrorInASpoolFailsOnlyThatReading`.
