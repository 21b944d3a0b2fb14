# Calls that did other than they said

**Problem.** In a review of de916af3, `admin_voidBlock` with `dry_run: true` voided a block, and `admin_halt` with `chain`, or with `from` and `to`, halted every chain.
`belay undone` listed nothing and succeeded, seven seconds after a notice, because anvil and geth drop a block as they rewind.

| Option | Verdict |
|---|---|
| `DisallowUnknownFields` of `encoding/json` | It takes any case and a field given twice, and does not reach into a block, which decodes itself. |
| A strict decoder that each method chooses | The next method would forget it. |
| JSON v2 for every object, but for checks | Chosen. Checks change nothing, and OP Stack clients may send more than Belay needs. |

The same mistake was also in a chain ID of 0, which halted every chain; in a block with no hash; in a field beside `params`; and in the two methods for keys, which share one request.
A `null` still counts as left out, as many libraries write it so.

An answer about transactions now says `incomplete` if a node has dropped an undone block, or Belay has forgotten one. `belay tx` keeps its exit status 4 for that, since scripts wait on it for pending transactions.
Belay still keeps no transactions itself.
