# A revoked credential worked at a reader, and came back with a new voter

- **Found by:** a model that was testing the operator's tools.
- **How it showed:** After a rotation at every voter, the old secret still took backups at a former voter that ran on as a reader. And `members replace` let in a newcomer whose files had a revoked secret. After two such replacements, that secret lifted a halt.
- **Cause:** Readers heard no revocations, and only credentials that some voter listed were ever revoked. The second came from the cure that carries revocations to a missed voter: a newcomer told the voters what it accepted, which no longer was what its files listed.
- **Fix:** Every validator asks the voters, and holds each of its own credentials against their word. One that a voter has dropped, and none lists, is revoked. A newcomer tells what its files list.
- **Failed try:** Revoking whatever no voter lists also ended a reader's credential of its own, which an existing test uses.
- **Tests:** `TestAccess_AReaderRefusesACredentialThatTheVotersHaveDropped` and `TestAccess_ANewVoterWhoseFileHasARevokedCredentialRefusesIt`. Each failed without the fix, which [agreed settings](../agreed-settings.md) have since replaced.

## Two more, from a model that was testing this fix

- A validator that had just come back gave a backup, or listed the keys, before it had heard of a revocation. Both now wait for the voters' word, as changes do. `TestAccess_ARevokedCredentialTakesNoBackupAtAVoterThatHasJustWoken` failed without that. Other reads, such as the acts in full, still end only within the second that rereading takes.
- `members add` made a voter of a reader with no admin secret, which then could not restart. It now refuses. `TestAReaderWithNoAdminSecretIsNotMadeAVoter` failed without that.
