# One list of troubles

## The problem

What was wrong was worked out in three places. `belay status` had a diagnosis. The alerts had rules of their own, over other metrics. The log had what each part chose to write,
such as `halts have changed in_force=1`, with no number or reason, and mostly no line for a trouble's end. So an alert could fire while the status said "All is well".

The diagnosis also needed a quorum. In a trial as a new user, two voters of three were killed and one was started again. `belay status` gave no advice, `halts`, `notices` and `nodes` refused,
and the console was blank. None of the 24 alerts linked to the runbook.

## The decision

One function makes the list, from any state or from none. The status, `belay_lastKnown`, the metric `belay_trouble` and the log all call it.

- **The last known state is a method of its own.** A flag on `belay_status` was the obvious way, but programs that act on its heads would not know to look for it. For the same reason
  `belay status --json` prints it under other keys, and still exits 4.
- **It is the last confirmed state, and not the last applied.** Otherwise it could show a notice while another validator could still say valid for what that undid.
- **It is saved in `data/last-known`,** every 10 s and when the halts change, so that a validator which starts with no quorum shows it too. Its log does not say what was confirmed.
  The file is not synced, and nothing else reads it.
- **The log compares the list once a second.** A trouble is the same while its kind, chain, name and halt are, so words that count seconds write nothing. A missing quorum is written after 5 s.
  Sooner, each start would write one, and the advice would not yet name the voters.
- **Two alerts catch every kind that has none of its own,** so a new kind cannot go unheard.
- **The older gauges stay,** though no alert uses them now. Without them, the rules that an operator has already loaded would stop firing, with no error.

Three alerts stay outside the list, as they are about rates or single events: slow checks, overload and an invalid block. Two more must see a validator that is down, and one counts healthy nodes.

## A wrong guess

Parts report their own troubles to the list. Asking them before the validator had any agreed state seemed harmless, and the first one that read the chains crashed it. They are asked only once it follows the chains.
