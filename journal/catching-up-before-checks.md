# Catching up comes before checks that can only wait

## The problem

[A validator that was short of CPU stayed behind](bugs/held-checks-took-the-cpu.md). At three times its capacity, checks took 32% of its time and hashing 14%, and nine checks in ten could only get retry.
The tester blamed the timer that decides held checks again. At cf3234a8 that was 4 to 7%. Most went on reading, deciding and holding *new* checks, in many small steps, none of them over 3%.
So making such a retry cheaper could not do. They had to go unread.

## What was built

**A reserved share** (`internal/rpc/reserve.go`). It binds a key once the validator has said for 2 s that it is short of CPU, and over half of that key's checks get retry, at least at first.
Such keys have an eighth of the cores in equal parts, counted as [their turns' time](floods.md). The rest of their frames and long batches are refused unread, as `overloaded`, so those checks wait at the client.
A part is renewed each 100 ms. So the checks that are taken come together, and share the barrier's rounds and their polls. A sequencer's checks, single calls, gates and notices are never refused.

**An outlook** (`internal/check/topic.go`). A held check whose log has not been found was decided again each 500 ms, up to 50,000 a second. Now only its topic looks, at what could make that log absent:
whether its block has been read or is in doubt, or whether its chain has a new head while the block is yet to come. A backstop remains, of 5,000 checks a second at most for each kind. That replaced a rule about each chain's lag.

| Option | Outcome |
|---|---|
| Bind all keys while most chains have unread blocks | Built first. At 300% it digested 199% of capacity. At 150% it never began, probably as only the heavy chains were unread, and all the others waited for them. |
| Bind them while most chains are below cross-unsafe | Not built. It would also refuse a key whose own chains are answered. |
| **Bind a key by its own results** | Chosen. It needs no rule about chains. |
| Rests between turns, as the public has | Not built. The checks would queue, and still be read and decided. A key's gates would rest with them. |
| A slower barrier while behind | Not built. The barrier was 3%. |
| [Second hashings go one at a time, and ask for no copy](experiments/second-hashings-give-way.patch) | Level after 20 s, with it and without, in one run each. Not kept. |

## Measured

Three validators follow 12 chains, with agents, each under a control group's quota of 0.22 core. At cf3234a8, 0.21 core just carried 16,000 messages and as many checks a second, which is *capacity* here.
The machine was a Xeon with AVX-512, and so busy that the same program's figures varied twofold. No run was judged. *Without* and *with* are 31f7255b, which differ only in whether the share can bind.
They took turns, and both have the outlook and others' savings, so their own capacity is higher.

| | cf3234a8 | Without | With | Aim |
|---|---|---|---|---|
| A 20 s outage at 80%: 36 s later | 58 s behind | 56 and 14 s behind | level after 34 and 26 s | level after 20 s |
| Logs digested at 150%, of capacity | 84% | 133%, 122%, 60% | 95%, 133%, 150% | 90% |
| Checks answered then | 36% | 103%, 86%, 42% | 45%, 101%, 99% | |
| Logs digested at 300% | 52% | 123% | 204% | 90% |
| Checks answered then | 10% | 41% | 49% | |

Over 100% of the checks were answered where some had been held from before the span. At 150% the spread hides any gain.

Other trees that had the share gave these for the outage: level after 20 s, twice; 6 s behind after 30 s, beside 50 s behind without it; and **36 s behind after 44 s**. So that aim is missed.
The outlook's own gain was not timed. It is at most the 4 to 7% above, of which much remains, as checks are still decided again when their blocks come.

**The price.** While a key is bound, its checks of old messages are refused with the rest. A turn's time includes its wait for a core, so a starved validator takes far less than an eighth: in two early runs at 300%, 2 and 9% of the checks were answered.
In the calm it costs two locks for each frame. The target's rollbacks were not run with the share able to bind.

## What stands in the way

- **Second hashings do not give way enough.** Four begin each second however far behind a validator is, and with 12 chains that is all of them. They were about 45% of the logs hashed while catching up.
- **A restart forgets which blocks are corroborated.** In the worst run above, the first 20 s hashed 449,000 logs a second time and 55,000 a first. Most came as JSON, a gigabyte of it, much through peers' copies, which took 35% of the CPU.
  We guess that its nodes' polls were late. The hashers were not busy with that work, so it does not count as a shortage.
- **Fixed costs.** With checks held to their share, hashing still had only 23% of so small a quota. Polls had 11%, Go's scheduler 9%, and the agreed log, status and the planner about 7% each.
