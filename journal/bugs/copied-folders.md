# Copies of the voters' folders started as if they were the originals

**Who found it.** A model that was reviewing the design.

**How it showed.** Every voter's folder was copied, memory files and all. The originals took a halt. The copies then started without it, and served.

**Cause.** Nothing in a folder said where it had been written.

**Cure.** Two notes each hold the time at which their own file was made, which no copying program can keep. One is in `log`, and one is with the memory files.
A voter is a copy if the first differs, unless its memory files are original and so would show a loss. Such a voter counts as one with no log when a bootstrap asks whether most have theirs.

Inode numbers were not used: ext4 gives a freed one out again, and some file systems change them at each mount. Nor was the time of change, which `chown` moves.

**Tests.** `TestDisk_CopiesOfMostVotersFoldersWaitForARecovery`, `TestDisk_VotersMayBeCopiedToOtherDisksOneAtATime`.

**Cost.** To move most voters by copying their files at once takes `belay recover`. So it does for a sole voter.

## Snapshots (open: cloned-machines)

In one world all voters lose power and start again, and must serve with no operator. In the other they ran on, took a halt, and their file systems were then put back to that moment.
Every byte that they can read is the same, and with no archive no later input differs either. A copy over files that exist, or on a file system with no time of birth, looks the same too.
So does a copy from before the upgrade, which has no such note. A testing model showed the first and the last.
