# Folders from before the first start founded a second cluster

**Who found it.** A model that was testing the operator's tools.

**How it showed.** Every data folder went back to an image from before the first start. The voters served with no halts, though their memory files were intact.

**Cause.** The review of a start passed any log that had no network.

**Cure.** A voter's note of its last act shows that the cluster has run. The voters then wait for a restore.
The counts of notices were tried as a sign too, but they outlast a deliberate new founding.

**Tests.** `TestDisk_VotersThatRememberAClusterFoundNoSecondOne`.

**Cost.** None.
