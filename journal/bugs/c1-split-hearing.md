# C1: with only a partition, a notice never came

**How it showed.** One voter heard the chain, and the others heard settlement. A late consumer, a forgery and a chain off its posted block got no notice.

**Cause.** One validator had to hear both.

**Cure.** Rule 2 of [the gate's rules](../read-or-unreached.md): a peer asks the nodes for it.

**Tests.** The four tests named `TestAttackLateSplitHearing…`, and the scenes `split-…`.

**Cost.** While a validator does not hear a source that it needs, it asks its peers about 20 times a second.
