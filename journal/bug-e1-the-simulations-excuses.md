# E1 and E2: the simulation's judge let pass what the promises do not

**How it showed.** An independent review found some twenty allowances that the promises do not give, most added after a failing seed. And settlement's first node never trailed, so the commonest false notice hardly arose.

**Cure.** Each has a name in `test/simulation/excuses.go`, and `-strict` refuses it. `-harder` lets all of settlement's nodes trail, and nodes freeze during a rewind:

    make simulate SEED=0 SEEDS=1000 SIMULATE="-harder -strict all"

Seven are gone for good: `misled`, `lost`, `everabandoned`, `everforced`, `everasked`, `trouble` and `everposted`. Without them, no seed failed of 1,200 at baa0000, 1,200 more in the harder world, and 1,200 after the cure of B6.
With every excuse refused but `justposted` and `justposted2`, none failed of 1,500 in the harder world. The others hide rarer cases than that.

**Cost.** None. The default world draws the same runs from its seeds as before.
