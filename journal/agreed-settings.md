# Agreed settings

## The problem

Nodes, credentials and limits were in each validator's file. A trial of three voters counted the chores: replacing a node's URL took 3 commands on 3 machines, and failed on two of them for a chain that had been added later.
Adding a credential took 3 commands and 2 copies. A new voter got a URL that had been replaced everywhere. The status said that all was well while the voters differed in nodes, `auto_halt` or `abandon_after`.
With 120 chains the file had 870 lines, and with 12 validators each changed URL was 12 logins.

Now each of those is one command at any voter. On three real validators with 12 chains and 200 checks a second, on a busy machine, `config apply`, `nodes remove` and `nodes add` took 0.13, 0.16 and 0.19 s (one run each).

## What does a file still decide?

| Option | Why not |
|---|---|
| Nothing, once the cluster has taken it | Whoever follows the last release's manual, edits every file and restarts, would be ignored. Most stories give each validator nodes of its own, as some operators do. |
| Whatever differs from what the cluster first took | A file with a removed node and another `block_time` counts as edited, and brings the node back. |
| Whatever was edited since the last change, by a local note | The answer then depends on a file that may be lost. It is used only to warn. |
| **Each setting, until an operator sets it** | Chosen. Old habits work until the first new command, and after it no stale file counts. `override` is the one exception, and is explicit. |

While a setting follows the files, it keeps the rule that it had: most voters for a credential, the strictest for `auto_halt`, and each voter's own for nodes and `abandon_after`. So the upgrade guesses nothing.
`abandon_after` is not taken into the log until it is set. If it were, turning it off in every file but a dead voter's would leave it on.

The plan was to delete all rereading of files. One loop of the three stays. Without it an override would need a restart, deleting a secret's file would silently stop revoking it, and nothing could be changed during a rolling upgrade. The editing of files and the ledger of revocations are gone.

## Where do secrets go?

The admin listener takes HS256 tokens, so a voter needs each secret itself, and no hash will do.

| Option | Why not |
|---|---|
| Only hashes in the log, and the secrets passed between peers | A second store that must be durable before the record is. A restore on new machines has no nodes. |
| References in the log, expanded by each validator | Each new key is a login at each machine again, and an admin could send any file of a validator's to a host of its own. |
| A key under each member's certificate | Certificates are optional, and are renewed. |
| **Keys from the takeover secret** | Chosen. Every voter has it, it is kept with backups, and it is never rotated. The cost: replacing it loses the chosen nodes. |

There are two keys, so that a reader can have the nodes and not the credentials. The nonce is a keyed hash of the text, so a repeated apply makes the same record, and is no news.

The version in a file is a hash of what was shown. A counter repeats after a restore, and rises when the files are adopted, which changes nothing that the operator saw.

## Going back in time

Once nobody edits the files, they are the oldest thing that a cluster has. A restore that fell back on them would bring back the first admin secret.

- A revoked secret's hash is kept, and the lists are joined wherever two states meet. The newest 1,024 are kept.
- Each validator notes the settings twice, outside its log. A voter proposes them again if their time is later than the log's. That one rule covers a restore, old disks, and a restore at a voter that forgot.
- If nobody remembers, nobody can know. Dropping every named credential at a restore would be sound, but costs each holder a new secret. So they are suspended, and the confirmation lists them, as it does keys.
- The admin secret is the restoring voter's. Always making a new one would be sounder, and would break every script that restores. One that is known to be revoked is refused.

## Between a start and catching up

No node is asked until the log is confirmed. A credential is checked against a state confirmed since its call arrived, for reads too. With no quorum the voters that answer decide.

That left a hole, which a story found. A skip waits for the surviving voters, so a stale voter that was alone took it from a revoked credential, and obeyed it once the others came. A skip now waits for most voters before it looks at the credential.
What remains: a voter that missed a revocation and reaches no peer lets that credential list the credentials' fingerprints, take a profile, and send checks that get retry. [It could do more](bugs/skip-by-a-revoked-credential.md#a-name-given-twice-and-a-founding).

An upgrade had another. 12f1ce31 refused a dropped credential at a missed validator by its ledger, and the log never had that removal. The ledger's note is still read.

## Wrong guesses

- A voter first accepted every agreed credential while those still followed the files. Five stories showed that dropping one from a voter's file must stop it there at once.
- `chains add` was to print no entry for the file. But an override needs the anchor, and nothing else shows it.
- A story of faults in the middle of an apply tried every 7 ms, and took 106 s. Nothing changes outside 60 to 80 ms, so it now tries four moments.

## Trials on real processes

Three validators of 12f1ce31 ran the demo's load, with a credential removed at two of them. They were killed and upgraded one at a time. The removed credential halted nothing at any stage, and the status named the file that still had it.

Then 12 pairs of applies went to two voters at once, and a voter was killed within 40 ms of every other pair. One of each pair was made, and its command alone exited 0. All three voters printed the same settings each time.

Of 31 variants of an applied file, 15 gave the same result, and 16 were refused. None was misread.

A judged run had 120 chains, three voters and a reader, 1,000 messages and checks a second, three rollbacks, a killed leader and a lost disk, on a machine that was far too busy for its speed to count.
Meanwhile 98 commands for settings went to voters at random. There was no violation. 92 succeeded, in 50 ms to 1.9 s, and the other six met a dead voter, or followed from one that had.

The scene `restore-added-chain` then failed. A restore now adds a chain that its voter remembers, so the `chains add` that the last release's manual gives next was refused. Until the confirmation it now succeeds, and says why it did nothing.
