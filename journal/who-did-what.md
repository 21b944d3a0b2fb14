# Credentials, the record of acts, and deployment

A trial of de916af3 as a new user found that `belay halt --by the-cfo` was recorded as the-cfo, that one secret could do everything, and that it could not be replaced without a restart.
Issuing a key logged nothing. An imitation of a pod failed four ways: a first start spoiled an empty folder for `found`, a read-only configuration silently lost the memory files, `0.0.0.0` was refused, and `${KEY}` was sent as written.

None of this is on a check's path, so the options were weighed by argument, and none was timed.

## Where credentials live

| Option | For | Against |
|---|---|---|
| In the agreed log, as public keys | One command covers every voter. | A restore brings back a revoked credential. Revoking needs a quorum. Clients of the Engine API's kind sign only with a shared secret, and that cannot be in a log which every reader has. |
| **In each validator's configuration** | It works with no quorum, and with every existing client. A restore changes nothing. | A revocation must reach each voter. |

So `belay admins` shows fingerprints, to compare voters by, and an edit that does not load is a trouble: otherwise a typo would leave a revoked credential in force unseen.

Two holes in the lesser roles had to be closed. `admin_setFailsafeEnabled(false)` resumes, so that one method needs two roles. And every halt is kept, and listed by every gate, so the role that cannot resume may have only 128 in force.

## How an act is recorded

| Option | Why not |
|---|---|
| A file on each validator | It is lost with the disk, and no one file is whole. |
| A second record, after the change | A crash between the two leaves a void that nobody made. |
| A second record, before it | A halt would wait for two rounds. |
| A field in each kind of record | Each new method could forget it. |
| **A tail on the record that makes the change** | Chosen. The front door describes the call, so a new method needs no code. |

Changes of the members are Raft's own entries, and have no tail. They get a record before and one after, as nobody is in a hurry there.

## Rotation and takeovers

The takeover key followed from the admin secret, and a cluster heeded every key that it had known, up to 64. With rotation made easy, that is wrong three ways:

- Each secret that was ever handed to a person could stop the cluster for good.
- The 65th rotation would drop a key that an old backup still offers a takeover for.
- A cluster restored from a backup before a rotation never has the later key. A restore from a later backup would then wait out a takeover which that cluster ignores. This was a known issue.

The first idea was to offer each new key as it appeared, and raise the bound. It cures only the second. So a cluster now heeds one key for life, from a secret of its own, and a restore with any other secret offers no takeover.
Every backup then has the same key as every heir (`TestNoRestoreOffersATakeoverThatTheHeirOfAnOlderBackupIgnores`). Two lists of keys became one field.
The price is that an operator who loses that secret must stop the old voters by other means. So a folder from de916af3 copies its admin secret before any rotation, and a voter with the wrong one says so.

[What is left](what-no-system-can-do.md#old-voters-that-no-takeover-reaches) needs a second key to enter: by `--forget-old-secrets`, or by a restore from a backup of de916af3, which has none.

## Founding

A mark in the configuration, like etcd's `initial-cluster-state: new`, or an init container that runs `found`, would found again whenever the volumes were emptied. So founding stays a command.

`found` on a stopped voter can go only by that voter's files, so it accepts one that has lost both volumes. That loses nothing which a surviving disk holds.
A new history needs a report from every voter, each a founder with no log, and a skipped voter counts as no founder. If any voter has a log, the cluster goes on from it
(`TestFoundersBeginNoSecondClusterWhileOneVoterHasALog`). Only volumes that are all unmounted, with `found` run for every voter, begin a second cluster.
A pod cannot be stopped for it, so the command asks the running voter, which also sees the others' reports, and refuses if any remembers a cluster.

## References in a configuration

Replacing `${NAME}` in the file's text before parsing is simplest. But `nodes add` would then write secrets back, and `belay halt` would fail in a shell that lacks a provider's key.
So texts are expanded after parsing, each remembers how it was written, and commands that only call a validator expand only what they need.
