# Half-open connections to a node added 5 s to a notice

**Found by** a model that was recording clients' answers.

**How it showed.** A proxy forgot its connections to settlement's node, which was healthy. A low head's notice then took 12.6 s.

**Cause.** A late poll is raced on a new connection, but a read of receipts is not. It waited out an idle connection that had gone silent too.

**Cure.** When a poll's second request is answered first, the node's idle connections for receipts and lookups are closed. To race those reads would have doubled large replies.

**Test.** `TestReceiptsAreNotAskedForOnAConnectionThatWentSilentWithThePolls`.

**Cost.** A lost poll costs the next read of receipts a new connection. A read that begins before a poll has noticed the silence still waits.
