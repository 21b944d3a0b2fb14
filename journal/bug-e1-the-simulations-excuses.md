# E1 and E2: the simulation's judge let pass what the promises do not

**How it showed.** An independent review found some twenty allowances that the promises do not give, most added after a failing seed. And settlement's first node never trailed, so the commonest false notice hardly arose.

**Cure.** Each has a name in `test/simulation/excuses.go`, and `-strict` refuses it. All of settlement's nodes may now trail, and nodes may freeze during a rewind:

    make simulate SEED=0 SEEDS=1000 SIMULATE="-strict all"

Seven are gone for good: `misled`, `lost`, `everabandoned`, `everforced`, `everasked`, `trouble` and `everposted`. Without them, no seed failed of 1,200 at baa0000, 1,200 more in the harder world, and 1,200 after the cure of B6.
Six more went once the gate was cured: `justposted`, `justposted2`, `repost`, `forgetbatch`, `rival` and `slowsettle`. Without those, none failed of 700 seeds in the harder world.
Of 300 with only `off from a chain|forged message$`, one was late, as every validator restarted and waited again for a sign of life. That is C-restart, and the run fails.

Nine excuses are left. A run that needs one still counts as clean, unless `-strict` refuses it.

**Cost.** A seed draws another run than before. With `-harder=false` it draws from the earlier world.
