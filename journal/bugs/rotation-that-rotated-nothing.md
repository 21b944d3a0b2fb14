# A rotation said that the old secret was refused, and changed nothing

**Found by** a testing model, on real processes at d86e8271.

**How it showed.** One `belay admins rotate admin` took effect, and was interrupted before its reply. A later one, after a leak, exited 0, and the leaked secret still worked.

**Cause.** The command takes up the `.new` file of an unfinished rotation. The voter had itself put that secret into `jwt.hex`, so the later rotation set the secret that was in force.

**Cure.** A `.new` file that has the present file's secret is deleted first.

**Cost.** Running the command again after such an interruption rotates once more.

**Test.** `TestARotationAfterAnInterruptedOneMakesANewSecret`.
