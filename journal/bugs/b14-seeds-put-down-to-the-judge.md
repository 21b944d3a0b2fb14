# B14: who is wrong in each seed that was not explained

Each was run again at baa0000, or where that says so at 4fa8931, and traced with prints in the judge. A seed replays only with the validator that it first ran with.

| Seed | Wrong | Shown by | The judge |
|---|---|---|---|
| Chaos 460239 | The judge | Block 161 consumed two logs of chain 1 five seconds before they were rolled back, so it rightly fell. Its chain was readmitted while no voter heard it, and the judge still took it for abandoned. | Mended. The recorded run now has no violation. |
| 880009826 | The judge | The only voter was cut off from the chain, and heard settlement again at 32.983. It abandoned the chain at 32.988. The judge looks every 0.1 s, and had last looked at 32.9. | Mended: it also looks at the notice. The seed passes. |
| 4790268 | The judge | A posted block waited for its own chain, which was abandoned. The notice called it invalid, and the judge read that as rolled back. | Mended: it now demands that such a block is unsound. The seed passes. |
| 4792664 | The judge | No abandon was proposed. A chain went back to invalid blocks and was told their cause again, which the judge took for a new abandon. | Mended. The seed passes. |
| 4730559 | The judge | The voter that could reach the chain was rejoining, and had asked no node yet. The seed passes if such a voter counts as deaf. | Not changed, as that voter would then count as a witness too. |
| 4882758, at 4fa8931 | The judge | A frozen node thawed 19 ms before every validator was cut off from it. No validator got a reply in that time, but the judge began the silence again. | Not changed. |
| 4510823, 4543208 | The judge | The clock was rightly stopped while the source was off its settled branch, and had not run for 10 s. The source then posted another rival, and the judge counted all the earlier time by that new settled head. | Not changed. |
| 4710551 | The judge | Two batches were misplaced. Belay read and skipped the first, and no node had the second's block, so no clock ran. The judge takes all misplaced batches at their word or none, so it missed that. | Not changed. |
| 4551430 | The judge | It was traced before: the same all or none, for doubtful blocks. | Not changed. |
| Chaos 460148 | The judge | [A later entry](b14-chaos-460148.md) has the run. | Mended. |

## Tests that were replaced

The four changes above each let pass something that the judge had refused. Meridian's has a pair of histories, "a readmitted chain is told of what fell meanwhile", whose good half failed before and whose bad half still does.
The simulation's three have only their seeds.
