# The agent had an invalid block posted, or started what it had not stopped

**Who found it.** A model that was testing the agent. Another, reading the code, saw four more forms.

**How it showed.** The agent started the sequencer and the batcher on the invalid block: when Belay was unheard during a second rebuild, when the node restarted lower, and after five minutes. A restarted agent withheld nothing. A lost call made it start an operator's stopped batcher. It started a sequencer beside resumed conductors, kept them paused for ever beside one that came back stopped, and let one dead conductor stop a rebuild.

**The cause.** `finish` ran whenever no order was found, and the order was saved only as the head moved. "Not on the block" stood for "has left it", and one timer served every phase.

**The cure.** The order is saved before anything stops. `mayRelease` demands proof: another block at that height, or a block that is posted, irreplaceable or live again. A stop is the agent's own only if the batcher confirmed it. Time only hands a repaired chain back. The first version waited for ever beside a node that had crashed lower, even after the lost blocks were voided, as another model showed. A deeper order now takes the saved one's place. To learn first whether the batcher runs was weighed: the only call that shows it, `admin_flushBatcher`, would post the block.

**Tests.** Those of `internal/agent/obey/release_test.go`.

**Cost.** A chain stands until its fault is mended, or `obey.dry_run` is set. A crash or a lost reply at the first `admin_stopBatcher` leaves the batcher to an operator. An election during a rebuild still leaves nobody sequencing: the new leader's agent cannot tell that from an operator's stop.
