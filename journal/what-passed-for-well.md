# A search for three mistakes

Several bugs had one of three shapes, so a model searched the source for more of each. It searched by patterns, and read the code around each match. It did not read every line. [Deleting](who-may-delete.md), and with it the log index, had been gone through before.

## An error that is taken for "none"

The patterns were each read, `Stat` and listing of a file, each result of a call with its error dropped, and each question to a peer.

| Looked at | Found |
|---|---|
| The memory files, and the settings' note | Any error gave an empty note. [Cured](bugs/unreadable-notes.md). |
| The logs that a returning voter sets aside | One failure to list or read put their review off until the next start. Cured there too. |
| A certificate's chain | A failure to verify it meant that nothing ends sooner. [Cured](bugs/certificates-that-peers-refuse.md). |
| `belay init member` | Any error at `takeover.hex` gave a voter without it. Only its absence does now. This has no test, as root can read any folder. |
| A reader's `doctor` | Nodes that it could not decrypt counted as none. [Cured](bugs/manifests-and-a-readers-doctor.md). |
| The log that a rejoining voter replaces | One that cannot be read is not set aside first. **Left,** as a voter with a bad sector must rejoin with no operator. It matters only after a skip on old disks, with the archive behind. |
| The notes of the archive's digests | One that cannot be read is logged and passed over. **Left:** there are two copies, and its logs only get retry. |
| The agreed log's folder, a lone validator's founding, the secrets that it makes, the note of added chains, the takeover that is owed, the drill's note, credentials' files, an agent's plan | Each needs "not there". |
| Questions to peers: hearings before an abandon, chains before a confirmation, finality before a void, shares and holdings, credentials, the archive of a new voter | No answer is a refusal or retry, or means a peer that sends no heartbeats. |
| The agent's calls to its node | An error ends that step, or withholds. |
| The last known state, the nodes' moves, the troubles' note | They only spare a wait, or inform. |

## A setting that voters must share, and only their files have

Each key of the configuration was looked at.

| Keys | Found |
|---|---|
| `archive.url` | Only that there is an archive was agreed. Voters with different buckets miss each other's notes of skips and restores. The status now says so, and a new voter with another is refused. It cannot be agreed, as a voter needs it before it has a log. `TestSettings_VotersWithDifferentArchivesAreATrouble` |
| `tuning.max_block_logs` | [Peers did not go by it](bugs/blocks-too-large-for-peers.md). If voters differ, those with less say `oversize`. |
| Chains, anchors, the inbox, the expiry window, `derived`, `activation` | A start compares them with the agreed log. |
| Nodes, `sequencer`, `agree`, `block_time`, agents, `admins`, `auto_halt`, `abandon_after` | They are [agreed](agreed-settings.md). |
| The takeover secret | Its public half is agreed, and a voter with another has a trouble. |
| `voters` | The known issue `A8-stale-list`. |
| `election_timeout`, budgets, limits, listeners, the archive's endpoint and rates | A difference costs only time. |

## Advice that undoes blocks, and health that hides a stopped log

| Looked at | Found |
|---|---|
| `/readyz`, `belay_ready`, `belay_node` | A full or frozen disk, a stuck replica and a stalled log each end readiness. **A wrong guess:** that voters with no leader stay ready, as they propose nothing after 2 s. A rule for that was written, and taken out: its story passed without it, since a lost leader is replaced before those 2 s begin. Elections that fail for long, beside a barrier that works, were not staged. |
| A restored cluster that awaits its takeover | It is ready, and acknowledges no halt. **Left:** its halts are in force, and it pages. |
| Each rule of `deploy/alerts.yaml` | Six went by validators that were cut off. [Cured](bugs/alerts-and-a-cut-off-voter.md). |
| "All is well" | It needs an empty diagnosis, and the last resort lists any head that is withheld. A restart emptied two troubles. Cured there too. |
| Each mention of a void or an abandon in `diagnosis` | None is named while settlement is unread, or the validators are short. One was [withheld wrongly](bugs/void-advised-when-short.md). |
| A chain that is late in posting, and a doubt of over 10 s | These still name a forced abandon as the last resort, though waiting may help. **Left.** The command lists what it would undo, and asks. |
| Advice to recover, to skip, or to move a log away | Each says what is lost. A skip was advised where it would be refused. [Cured](skips-and-takeovers.md). |

## Not built

- **An agent's time to check a block** is half a block time, in which it sends 4,096 messages a round trip. With 200 ms blocks and a round trip of 20 ms that is 16,000 messages, or 80,000 a second on one chain, by arithmetic. A miss costs a block its messages, and no right answer. Checking as transactions arrive would need the pool, which the agent does not see.
- **A message from another inbox's address** is no message to Belay, as the integration guide says first. A warning would be a feature.
