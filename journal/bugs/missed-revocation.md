# A revoked credential worked at a voter that was missed

**Found by** a model that was following the documents.

**How it showed.** A credential was removed at two voters of three. It still halted every chain at the third, and the status said that all was well.

**Cause.** Each voter knew only its own files.

**Cure.** Each voter remembers which credentials it has dropped, and its peers ask it twice a second. One that most voters have dropped is refused by all. Any difference is a warning at every voter.

**Tests.** `TestAccess_ACredentialThatMostVotersHaveDroppedHaltsAtNone`, `TestAccess_AVoterThatWasDownForARevocationLearnsItAndKeepsIt` and `TestAccess_OneVoterCannotRevokeACredentialAtTheOthers`.

**Cost.** One side file, and four small requests a second from each of three voters.

**Weighed and dropped.** To refuse whatever most voters lack needs no memory. But a credential that only one voter lists works in 659892ff, and a new secret would be refused in mid-rotation. To let one voter's removal count would let one unreadable file lock out whoever is on call.

**What a testing model found in the cure.** A voter that had been down took the old secret for half a second after its start, and lifted a halt with it. A change now waits for enough voters' recent word, for a second at most. Changes of members go by another way, which a second testing model found unguarded. A voter that lost its memory brought a credential back, so its peers now remember what it had. They ask at the path that 659892ff serves, as the word of a voter that went back to that release was otherwise kept for ever.

If one of three voters has dropped a credential and another is silent, the third cannot know, and refuses its changes.

**A removal from before the upgrade** gave only the warning, as no voter remembered it. So the rule that was dropped above is now taken: all refuse what most voters lack. A new secret works once most have it.
`TestAccess_ACredentialThatMostVotersNeverListedHaltsAtNone` shows it. The credentials are not in the agreed log, as calls such as `belay members skip` need them with no quorum.
