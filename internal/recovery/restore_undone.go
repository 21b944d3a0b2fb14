package recovery

import (
	"bufio"
	"errors"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/transfers"
)

// withUndone also restores the undone blocks that follow the log in a backup, once nothing else can refuse the restore.
func (r Restoration) withUndone(rest *bufio.Reader, amend raftlog.Amend) raftlog.Amend {
	return func(saved raftlog.Contents) (raftlog.Contents, error) {
		amended, err := amend(saved)
		if err == nil {
			err = transfers.Restore(r.Config.TransfersDir(), r.Config.Tuning.TransfersBudgetMB<<20, rest)
		}
		if errors.Is(err, transfers.ErrBackupDamaged) || errors.Is(err, transfers.ErrStandingLeftOut) {
			// The log is whole, and no verdict rests on the rest.
			r.Logger.Warn("some transactions are not restored", "error", err)
			return amended, nil
		}
		return amended, err
	}
}
