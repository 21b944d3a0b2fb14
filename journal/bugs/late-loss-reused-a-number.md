# Voters that had learned of a loss used a notice's number again

**Who found it.** A model that was testing the agent and the clients.

**How it showed.** Every machine went back while the store was silent. The store then showed the loss, and the cluster halted. The next notice still took a lost one's number, and followers missed it with no error.

**Cause.** The numbers leapt only at a start. A halt stops no notice.

**Cure.** The voter that finds a loss first proposes the record of a start, which makes them leap. It does so for [a displaced log](rejoin-erases.md) too.

**Test.** `TestDisk_NoticesLeapOnceTheStoreShowsALoss`.

**Cost.** They leap even if only acts were lost, and perhaps once for each voter. Clients then get -32010, as after the recovery that the halt asks for.
