# The `halt` role turned `auto_halt` off

**Found by** a model that was testing large and bad input.

**How it showed.** A halt of an idle route, with the key `auto-halt-notice-1`, kept the automatic halt from beginning.

**Cause.** Belay knows its own halts by their keys, and a caller could give any key.

**Cure.** A key in the shape of one of those is refused. An automatic halt also names how many halts came before its notice, so an old halt with its key does not stand for it.

**Tests.** `TestHalt_NoCallersKeyTurnsTheAutomaticHaltOff`.
