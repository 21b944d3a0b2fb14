# The status never said that the validators were falling behind

**Who found it.** A model that pushed 12f1ce31 past its limits. [An earlier cure](void-advised-when-short.md) had stopped most of the advice to void.

**How it showed.** On narrow links, at cf3234a8, the validators fell a second further behind each second. The status said "The validators are catching up: 22s of blocks remain, with about 11s left", as some chain had just gained a block.
It called chains stalled and unreadable, with one sentence several times over, and could not say whether cores or bandwidth were short. Short of CPU, it said to repair healthy nodes, or abandon their chain.

**The cause.** The diagnosis knew only whether hashing had a backlog. Nothing measured the link. And any one chain's gain counted as catching up.

**The cure.** The digester now knows [what is short](../full-links.md). The trouble `falling-behind` names that, if all of these hold:

- Some chain's unread blocks span 10 s.
- The worst chain has not gained over 2 s in the last 10.
- This validator was short of something for most of that time.

It takes the place of `catching-up`, and is listed before the stalls that it explains. While it lasts, a silent chain gets no advice to abandon it.
Any shortage also withholds a void or a forced abandon for 11 s. A block that keeps a link busy for 2 s is a shortage, so none is voided while it arrives.

**On real processes,** one run each: `cpu-300.yaml` and `link-300.yaml` each gave the trouble within 12 s of the limit, with the right resource, and it ended with the limit. Neither advised a void. `cpu-150.yaml` kept up, and gave none.

**Tests.** `TestValidatorsThatDoNotGainSayWhatIsShort`, `TestFallingBehindComesBeforeItsStallsAndExplainsASilence` and `TestAStallOfSeveralBlocksIsToldOnce`. Only those runs test the wiring to the digester.

**What is left.** Bytes alone cannot tell a narrow link from nodes that are all slow, so the advice names both. A validator that is not reading a block does not know that another is receiving it. It advises a void only "if the other validators say the same".
