# Joining with a token

**The problem.** Replacing a lost voter of three took four commands, three copies and three edits, on four machines. A missed edit stopped the cluster at its next full restart.
Without `--like`, the new voter got a node's old URL and the first admin secret. Renewing certificates took a copy to each machine.

Now it is `belay members invite` on a voter, and `belay join` on the new machine.

## Where a token is kept

| Option | Outcome |
|---|---|
| In the agreed log, so that any voter can take it | It needs two records, a time that all agree on, and a rule for a restore, which would bring a spent token back. |
| Signed by the authority, and kept nowhere | Nothing would make it work once. |
| **In the memory of the voter that made it** | Chosen. One lock makes it work once, and a restore or an old disk has none. It needs no new format, so it works in the middle of an upgrade. |

The cost is that a token ends when its voter restarts. Making another takes a second.
The record of acts still has each token, and the voter reads that before it lets a machine in. So a later token for a name ends an earlier one on another voter, and a voter that is cut off lets nobody in.

The new machine writes its key before it asks, and the token is bound to the first key that spends it. After a lost reply or a kill, the same folder can ask again, and no other can.
The token pins the authority's key and names the voter. With the authority alone, a stolen reader's certificate could catch it.

The machine calls the peer port, which it must reach anyway. It asks for a special server name, and a connection with no certificate reaches only that one handler.

## Who makes it a voter

The command on the voter could have waited for the machine, but an operator would need two terminals, and a script a background job. `belay join` could have asked, but then it could not leave the start to a service manager.
So the voter does what `belay members replace` would, under the credential that made the token, with every refusal of that command. If it restarts first, the new validator's status gives that command.

## Who signs

| Option | Outcome |
|---|---|
| The authority's key stays with the operator | Each join and renewal needs that machine, which is what was to go. It is still possible: delete the key from the voters. |
| Members sign their own certificates, and the log pins their keys | A validator with an old disk could not know a new voter, and agents have only the authority. |
| Each voter is an intermediate authority | Revoking a voter would end every member that it had let in. |
| **Each voter has the key** | Chosen. |

This costs something. Before, a stolen voter was shut out by revoking its name. Now the thief can sign another, so `belay certs reissue` makes a new authority, and that takes a stop of the whole cluster.
Those files must be copied: any channel between the validators is one that the stolen key can enter. A voter's thief already had the admin and takeover secrets, which must be replaced too.
The agents' `ca.pem` must be copied once in eight years, as it is all that an agent trusts.

A validator asks a voter to renew its certificate, over the connection that the old one opens. It takes only the same key and name, signed by the authority that it has.

## On real processes

Three voters followed the demo's 12 chains, while six clients checked a real and a forged message. Each of 16 rounds killed a voter and replaced it with a token, sometimes at the same address. Then it halted, and killed and started all three, with no file edited.
Half of the rounds came after a chain had been added, a node replaced and the admin secret rotated. Of about 330,000 checks, none got a wrong answer, and no halt was lost. Each full restart took under 2 s.

| Killed in the middle | Rounds | It took |
|---|---|---|
| nothing | 3 | the two commands, and under 4 s |
| the new validator | 4 | `belay join` again, and under 5 s |
| the voter that invited it | 3 | `belay members replace` on another voter |
| all three | 6 | nothing in two rounds. Otherwise `belay members skip`, as the lost voter was still one, and then that command or a new token. |

A validator also joined beside a voter of 12f1ce31. That voter still waited at the next full restart, as its file listed the lost one.

## A stale list

A bootstrap waited for every voter in the file, even one that the disk took for removed. [A restore may have brought that one back](bugs/a8-removed-voters.md), and a disk cannot tell.
The edit of the file was a fact kept outside the disk. The memory files already had such a fact: the latest voters, noted for restores. The bootstrap now reads that note.

- A name in the file is excused if the note, or a later disk of its history, has it as removed. With no note, or one that cannot be written, nobody is excused.
- If the note is later than the disk, its voters are waited for too. Before, only an edit protected a disk from when the cluster was smaller, and nobody edits now.
- A restored cluster starts only once each of its voters has reported, and each then replaces its note. It now skips none. So a voter that may have acknowledged something there has no note that excuses the others.

| Also considered | Why not |
|---|---|
| The validator edits its own file | That fails where the file is read-only, and fights whatever manages it. |
| Wait a few seconds for a removed voter | That was the first bug: a timer made a decision for ever. |
| Wait if something listens at its address | A dead voter that comes back would stop every start. |

**What is given up.** Say that two voters have removed the third, a backup from before that is restored on it, and all are started. The two used to wait, as their files named it.
Now they go on as the cluster that they were, with the latest log. The restored cluster cannot start without them, so nothing that was acknowledged is lost, and the restored voter says whose log to move.
A snapshot of a whole machine takes its note back too, as it did the edited file. If a restore has since brought back voters that the old note has as removed, even a file that is up to date no longer makes it wait.
A testing model showed that one snapshot was then enough for a valid answer after a halt, if that voter had been the only one. So a sole voter excuses nobody, and the wrong answer takes old snapshots of two or more.
That too was [cured later](bugs/snapshots-after-a-restore.md), for files that list the present voters.

**A wrong guess** was that a restored cluster always needs that voter. A restore may leave it out. It then excused every voter of its edited file, and said valid beside a restored cluster that had acknowledged a halt.
So a list that names none of the latest voters is never excused. If it names one, both clusters need that voter's report, and only one gets it.
An invited voter lists itself, as does a founder. Only a promoted reader that has outlived every voter of its file needs an edit, and its status says so beforehand.

The Spin model has one list for each voter, and takes that to name the present voters whenever a disk is old. The note now gives that. The model was not changed, so it does not check the note itself.
