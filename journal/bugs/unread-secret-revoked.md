# An error in reading a secret revoked it for good

**Found by** a testing model, on real processes at d86e8271. 12f1ce31 did not have it.

**How it showed.** Two of three voters could open no file for 8 s. Every named credential was then refused for good, on-call's halt too, and the status said "All is well".

**Cause.** Deleting a secret's file revokes it, and any error in reading the file counted as that. Most voters then offered a list without it, and the log took that for a revocation.

**Cure.** Only "no such file", or a file that holds no secret, drops a credential. After another error the last reading stays. A voter that has no reading, as it has just started, says that it is unsure, and counts neither way.

**Cost.** Taking away the right to read a secret's file no longer revokes it. No document offered that.

**Left.** A folder of secrets that is unmounted for a moment looks like deleted files.

**Test.** `TestAccess_ASecretThatCannotBeReadIsNotRevoked`.
