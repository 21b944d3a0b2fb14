# The TypeScript client lost a code, and left a count as text

**Who found it.** Models that were testing the clients.

**How it showed.** `codeOf` gave nothing for -32602 from `request`. `listUndone` gave `unavailable` as a string.

**The cause.** viem wraps some errors, and the field was missing from the list of quantities.

**The cure.** `codeOf` walks the causes, and the list has the field.

**Tests.** `change.test.ts` and `transactions.test.ts`.

**Cost.** None.
