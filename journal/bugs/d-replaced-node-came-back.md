# D-replaced-node: a validator went back to a node that had been replaced

**How it showed.** A model that tested the operator's tools found it. An operator replaced a node, which then served a made-up branch. A reader that had been paused had to start afresh.
It asked the old node for a second, and said valid for a made-up log.

**Cause.** It started afresh from the configuration that its process had begun with. A voter that waited for a quorum likewise began with the nodes of its start, whatever the file said by then.

**Cure.** A validator starts afresh with the nodes and voters that it last applied, and reads the file once more before it asks any node.

**Tests.** `TestNode_AValidatorThatStartsAfreshAsksNoNodeThatWasReplaced` and `TestNodeThatIsReplacedWhileAVoterWaitsForAQuorumIsNotAsked`.

**Cost.** None.
