# Invalid is for ever

A source rolls back, its consumers fall, and then the same log, or the very same block, comes back. Do the consumers?

## Options

- **Revive them**, as the OP Stack would. A block's standing would be a function of the present branches alone.
  But a notice has gone out, and its chain may already have rewound. One that had and one that had not would both be right,
  and a notice could no longer be obeyed without asking again. The core would also need the messages, to compare them anew.
- **Nothing ever comes back.** A node that restarts without its newest blocks, and then gets them again, would be stranded
  on blocks that have nothing wrong with them.
- **Invalid is for ever; rolled back is not.** Chosen. A notice never needs taking back, and a source can return.

The first two are among the breakages of `make mutants`, as far as they concern a block that returns. They fail 1 and 3 scripts, and
the random histories catch both.

The price is blocks undone that might have stood: the consumers of a log that reappears.

## What follows from it

- **Invalid needs proof.** A refutation names the source block that it compared, and is dropped if that has gone. One that
  blames a lost block is dropped if that has returned.
- **A rolled-back block that returns is digested afresh.** Its sources may have changed while it was away, and only live blocks take
  part in a cascade.
- **A late digest that links to a fallen block fells its own.** Had it come first, the block would have fallen, and the order in
  which validators append should not decide that.
- **Gone blocks are remembered**, until they are 2,048 below the finalized head. So a late consumer is invalid at once, and a chain
  that goes back to an invalid block is told again.
- **A settled head can move down, and then up another way.** A batch counts up to its first invalid block, so when a posted block
  falls, the batches after it are taken again. As nothing stops being invalid, this ends.
- **A reorganization of settlement takes no block off its branch.** The blocks that it unposts stay until their chain's next head says
  otherwise. Dropping them at once would make their consumers invalid for ever, and tell a chain that is merely silent to rewind too far.
- **A reorganization and a conflict in one record give two notices.** A notice has one cause, and one block at fault.
