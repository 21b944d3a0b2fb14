package diagnosis

import (
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/meridian-network/belay/api"
)

// DiskFilling is the trouble of a disk that is too small for its log index. fullIn is zero if it is full already.
func DiskFilling(neededBytes, roomBytes int64, fullIn time.Duration) api.Trouble {
	when := "is full, so new logs may be only in its memory"
	if fullIn > 0 {
		now := time.Now()
		when = "will fill in about " + strings.TrimSpace(humanize.RelTime(now, now.Add(max(fullIn, time.Second)), "", ""))
	}
	return api.Trouble{
		Kind: api.TroubleDiskFilling, Warning: true,
		Text: sentence("this validator's disk %s. At the chains' present rates its log index needs %s, and has room for %s",
			when, humanize.IBytes(uint64(neededBytes)), humanize.IBytes(uint64(roomBytes))),
		Advice: "Enlarge the disk, or set up or mend the archive. Do not delete the index, as it may have the last copy of a log.",
	}
}

// OutOfRoom is the trouble of a validator whose memory can keep no more of the logs that no disk has taken.
func OutOfRoom() api.Trouble {
	return api.Trouble{
		Kind: api.TroubleDiskFull,
		Text: "No disk has taken the newest logs, and this validator's memory can keep no more of them. " +
			"Checks of logs that are not finalized get retry. Halts and notices go on.",
		Advice: "Make room on any one validator's disk, or mend the archive. Restart no validator until then.",
	}
}
