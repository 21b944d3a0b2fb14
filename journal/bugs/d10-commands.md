# D10: moved folders, and commands that exited 0 having done nothing

| How it showed | Cure | Test |
|---|---|---|
| With the folders moved, `init member` and `certs renew` found no member, or `renew` did only some. | `init` keeps each member's configuration and certificates in `.members`, with no key and no data. `renew` fails if it lacks a voter. | `TestAMemberCanBeAddedOnceTheFoldersHaveBeenMoved` |
| Each new voter's file listed all the replaced ones, until there were too many. | `init member --like FILE` follows a voter's present file. The command prints the voters that it wrote. | `TestVotersAreReplacedAndRenewedAgainAndAgainWithTheirFoldersMoved` |
| `keys revok NAME` printed the help, and exited 0. | A command that only groups others fails. | `TestAMistypedCommandFails` |
| `chains add` of a chain that was followed, `resume` of a halt that was over, and `nodes add` of the same sequencer exited 0. | They fail. So does `chains add` if it cannot write the file. | `TestAddingAChainThatIsFollowedAlreadyFails`, `TestACommandThatDoesNothingFails` |
| `chains add` left another anchor in a file that named the chain, which then would not start. | It wrote the cluster's, and now refuses. | `TestAChainThatTheFileGivesAnotherAnchorIsNotAdded` |
| `nodes remove` failed on a list with comments, or moved them to other nodes. | Comments went by place, then by node. No command edits the file now. | `TestNodesAreAddedReplacedAndRemoved` |

**Cost.** A cluster's folder has one more folder in it. For one that an earlier version wrote, the commands say which files to copy there.
