package main

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/verdict"
)

const noTakeover = `The voters that were given up may still be running, and no takeover can stop them: this voter's
takeover secret is not theirs, or the saved log does not show which they heed.
Make sure that they have stopped, and then give --voters-stopped to "belay chains confirm".`

const postTakeover = `The voters that were given up may still be running. To stop them, post this takeover on settlement,
from any account. It is a transaction with no recipient, and this data:

  cast send --rpc-url SETTLEMENT_URL --account NAME --create %v

The cluster can be confirmed, and acknowledges halts, once that block is final and has stood for %v.
If you know that those voters have stopped, give --voters-stopped to "belay chains confirm", which skips that wait.
They could start again, so it still asks for the takeover, unless this machine was one of them, and cannot have missed a change.`

// takeover says how to stop the voters that a restore or a recovery has given up.
func (o *output) takeover(r recovery.Restoration, code hexutil.Bytes) {
	if code == nil {
		o.line("\n%s", noTakeover)
		return
	}
	o.line("\n"+postTakeover, code, verdict.TakeoverWait(r.Config.Network.Settlement.BlockTime))
	if r.Drill {
		o.line("This is a drill, so its takeover stops no cluster.")
	} else {
		o.line("Whoever has this data can STOP THE OLD CLUSTER FOR GOOD. For a rehearsal, give --drill.")
	}
}
