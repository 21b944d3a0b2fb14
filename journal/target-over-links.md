# The target over real links

## The questions

On one machine the simulator competes with the validators, and loopback hides the links. [The last runs on separate machines](scale-out.md) collapsed.

1. Now that lateness is not taken for loss, does the target hold with a machine for each validator, and what do its links carry?
2. What breaks next: at 600 and 1,200 chains, and at twice the target on six validators?

The first takes nine machines of 8 cores: three validators, three for the chains and their agents, two for the entry points, and one for settlement and the judge. Twice the target takes sixteen.
