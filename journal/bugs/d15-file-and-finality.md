# D15: a file that was never read again, and a contradiction of finality that caused no halt

**A file that named a chain before it was added** was ignored, and its text was marked as done. Now the file is read again whenever the number of chains changes. `TestAnchor_AFileThatNamesAChainBeforeItIsAddedIsReadAgain` shows it.

**Settlement's nodes called a rival of an earlier final block final,** on a branch shorter than what was final. There was no halt, as the gate compares only the block at the finalized height, and such nodes look merely behind.

Now, while too few nodes reach that height, `validator/finality.go` asks each second for the block that `agree` of them call final. It compares that with the finalized block's ancestor, which it finds by hash, and halts after two
contradictions in a row. Going by what each node had shown before was tried, but a restart forgets that.

**Tests.** `TestSettlement_AContradictionOfFinalityOnAShorterBranchHalts`, `TestDiagnosis_AShorterBranchIsToldFromNodesThatAreBehindAfterARestart`.

**Cost.** Two more requests a second to each settlement node, while they are behind. The proof needs the old headers, from the validator's last 1,024 or from any node. Without them the halt still waits for the branch to grow.
