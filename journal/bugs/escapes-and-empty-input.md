# A node's error steered the terminal, and no input was called invalid

**Who found it.** A model that was acting as the operator on call, at 12f1ce31.

**How it showed.** A node's error cleared the screen and wrote "The node was added.", in `init`, `chains add` and `nodes add`. `belay check -` with empty input exited 3.

**The cause.** Only tables and the log escaped text. Empty input was read as an empty list, which a validator calls malformed.

**The cure.** A node's words become one escaped line where they enter, in `ethrpc` and `provision`. The command also escapes whatever error it prints, but for its line breaks and tabs, which Belay's own errors use. A list with no message is a mistake in the command.

**Tests.** `TestANodesErrorCannotSteerTheTerminal`, `TestACheckOfNoMessageIsAMistakeAndNoVerdict`.

**Cost.** None.
