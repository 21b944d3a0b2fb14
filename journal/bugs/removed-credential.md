# A removed credential went on working

**Found by** two models, which were testing as a user and with bad input.

**How it showed.** Its open WebSocket still sent checks, with no limit on memory. A comment in the file made `admins remove` fail. A file that could not be read, or that named another network, was ignored while all was said to be well. Edits at the same time undid each other.

**Cause.** Only admin methods looked at the credential again. Only the comments of nodes moved with their items. Rereading dropped two of its errors. An edit took no lock.

**Cure.** A session ends with its credential. Comments move with credentials, voters and nodes alike. Both errors give `config-ignored`. An edit locks the folder. A new secret gets the owner of the configuration (`TestASecretThatRootAddsBelongsToTheValidatorsUser`, which needs root).

No command edits a file since [agreed settings](../agreed-settings.md).

**Tests.** `TestAccess_ARemovedCredentialsSocketGetsNoChecks`, `TestAccess_AConfigurationThatIsNotAppliedShowsInTheStatus`, `TestSettings_OfTwoAppliesAtOnceOneIsMadeAndTheOtherIsNotCalledDone`. `TestAccess_ACredentialThatIsRemovedLosesItsOpenWebSocketToo` now takes a closed socket for a refusal.
