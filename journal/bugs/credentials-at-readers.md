# A revoked credential worked at a reader, and came back with a new voter

- **Found by:** a model that was testing the operator's tools.
- **How it showed:** After a rotation at every voter, the old secret still took backups at a former voter that ran on as a reader. And `members replace` let in a newcomer whose files had a revoked secret. After two such replacements, that secret lifted a halt.
- **Cause:** Readers heard no revocations, and only credentials that some voter listed were ever revoked. The second came from the cure that carries revocations to a missed voter: a newcomer told the voters what it accepted, which no longer was what its files listed.
- **Fix:** Every validator asks the voters, and holds each of its own credentials against their word. One that no voter lists, and most lack, is revoked. A newcomer tells what its files list.
- **Cost:** A reader's credential of its own no longer works.
- **Tests:** `TestAccess_AReaderRefusesACredentialThatTheVotersHaveDropped`, `TestAccess_AReaderRefusesACredentialThatNoVoterEverHad` and `TestAccess_ANewVoterWhoseFileHasARevokedCredentialIsRefused`. Each failed without the fix.
