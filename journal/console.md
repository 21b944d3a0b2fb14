# The console and the report

**Problem.** An operator must see, in the middle of a cascade, what fell, why, and who has yet to rebuild: at 120 chains,
and without relying on colour.

- **A level is a height.** Blocks climb: an outline, then a low, a middle and a full bar; a fallen block is a cross. The
  page turns grey while its validator is cut off, and a screenshot of that state is still readable, which is the test of not relying on colour.
- **Lanes elide.** With 15 minutes to finality a chain has 450 open blocks, so each level's run is cut to a fair share of the lane, with a count.
  Above 24 chains the lanes thin and stand side by side. 120 fit a 1500×940 window; a browser test holds that.
- **One line for each family.** When all consume from all, a rollback has 119 children. The chains that one chain pulled
  down share a box and one arrow. The first try gave each hop an equal width: the page was 1,911 pixels tall at 120 chains, and
  a three-hop cascade of 12 ran off its side. Widths now follow the number of chains in a hop (1,448 pixels).
- **It polls the public methods** twice a second, rather than subscribing. Levels need polling anyway, a reply is the proof that the validator can still
  vouch, and the page has one path to its state instead of two. A cascade shows up to half a second late, which no person minds.
- **No framework and no build step.** A few small modules and a strict content security policy; text enters only as text nodes.

Later, a new user found that at 120 chains a cascade began below the fold, that its lines merged, and that the page overprinted on a phone.

- **Above 16 chains, and on a phone, a hop is a row and there are no lines.** Each family is a box that names its source. A real cascade
  over 120 chains, three hops deep, is then about 400 pixels tall. It goes above the lanes for two minutes, or while a rebuild is owed. After that it
  turns grey and goes below them, because an old cascade in red was once taken for the present incident.
- **The validator keeps the timeline,** as 360 points read from its own metrics. The page could have kept it, but people open a console after an incident has begun.
  It shows one validator's checks, its p99 is the top of a histogram's bucket, and it marks only the last 64 notices.

`report.html` draws each chain's blocks *above its finalized head*, as stacked bands, rather than four rising heads, which
cannot be told apart in a lane 14 pixels high. It is SVG written by Go, with no script, so it can be attached to a ticket and tested as text.
