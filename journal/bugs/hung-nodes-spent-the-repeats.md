# Nodes that hung spent the repeated polls of all others

**Who found it.** A model that [tested 62735a4c](../testing-62735a4c.md#leads), by reading. It was never shown on real processes.

**The cause.** A late poll is sent again from [one budget](late-polls-open-connections.md), of 10 a second. A node that hangs spends one every 2 s, so twenty keep it empty. A healthy node whose connection was lost in silence could then go unheard for up to 7 s, and not 200 ms.

**The cure.** The polls of a node that has been silent for over 2 s have a second budget.

**Cost.** Up to 20 connections a second are opened in vain, and not 10.

**What is left.** When over 64 nodes begin to hang at once, they empty the first budget, which stays so for up to 7 s.

**Test.** `TestANodeThatStaysSilentSpendsNoOtherNodesRepeats`.
