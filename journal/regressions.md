# The chaos seeds that once failed, before and after `early-freeze`

`make regressions` has 116 seeds, and nine more that may lack a leader. It needs about 2.5 hours of a core, and that was not to be had. So the 116 were shuffled, and played by `meridian chaos` for as long as there was time, two to four at once on three or four cores. Builds and simulations shared those cores.

| | Seeds | Passed | `early-freeze` | Starved |
|---|---|---|---|---|
| Before, at 62735a4c | the first 24 | 19 | 4 | 1 |
| With [its cure](bugs/early-freeze.md) | the same 24 | 23 | 0 | 1 |
| With it, and later with other work merged | 27 more | 24 | 0 | 3 |

No run had a wrong answer or a false notice. The other 65 seeds, and the nine, were not played.

| Seeds | What broke | Cause |
|---|---|---|
| 460113, 460237, 460250, 81100024 | 4 to 10 retries beside a spare node, within 0.3 s of a head's becoming 8 s old | `early-freeze`. Cured. |
| 81100024, before | A forgery's notice took 12.3 s too. | Not traced again. It was put down to `C-slow-settlement` [before](last-checks.md). It passed afterwards, and no cure was for that. |
| 81100008, both times | Invalid: 98.2% and 93.7% of the messages were offered in time. No violation. | The simulator's own checks were 90 and 140 ms late at the p99. It has not been played on idle cores. |
| 100004, 460047, 460227 | Notices took up to 31 s, with retries, and once a slow recovery. | The simulator's own checks were 250 to 880 ms late, beside a build and three simulations. The same programs passed all three when the cores were a fifth idle, and it was under 20 ms late. Why starvation costs that much was not traced. |

The rate of `early-freeze` was lower than [at the last count](last-checks.md), 14 of 30. A seed fails only if some check falls in that gap.

## Simulated seeds beside them

About 1,500 new seeds ran, across the gate's changes of that time. None gave a wrong answer. One was late with no listed cause, which showed [a refutation that waited twice](bugs/refutation-waited-twice.md).
The last 660 ran with that cured, and with the first repair of the rule for ties: 240 with words, 190 with derived chains, and 230 with tangles. None failed, and ten met listed issues.

The simulation did not find the two wrong answers of the first rule for ties. Its tangles give the posted block no other reason to be invalid, and name no real log of the other branch.
