package diagnosis

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
)

const (
	// certificateWarning is how long before its expiry a certificate is a trouble.
	certificateWarning = 30 * 24 * time.Hour
	// slowTooLong is how long a validator may stay slow. One lost race makes it so, for about 10 s.
	slowTooLong = time.Minute
)

var unreadyAdvice = map[api.TroubleKind]string{
	api.TroubleNoQuorum: "if that lasts, start every voter that is down, and see that the voters reach each other. " +
		"Only if most are lost for good, run `belay recover`",
	api.TroubleDiverged: "take `belay backup` from another validator, keep both logs, and report it. " +
		"Then restart this one",
	api.TroubleDiskFull: "free some space. It goes on by itself",
	api.TroubleStuck:    "if that lasts, end it with SIGQUIT, which logs what it was doing, and start it again",
	api.TroubleCopying:  "wait, and empty no other validator's disk meanwhile",
}

// Unready is the trouble of a validator that is not ready. The problem's first sentence says why, and
// any others what to do.
func Unready(kind api.TroubleKind, problem string) api.Trouble {
	why, advice, _ := strings.Cut(problem, ". ")
	state := "is not ready"
	if kind == api.TroubleNoQuorum {
		state = "has no quorum"
	}
	return api.Trouble{
		Kind: kind, Warning: kind == api.TroubleCopying,
		Text:   sentence("this validator %s: %s", state, why),
		Advice: sentence("%s", cmp.Or(advice, unreadyAdvice[kind], "see its log")),
	}
}

// FailingDisk is the trouble of another voter, which says that it cannot write the agreed log.
func FailingDisk(name string) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleDiskFull, Name: name,
		Text:   sentence("voter %s has a full or frozen disk, so it counts toward no quorum", name),
		Advice: "Free space there, or mend that disk. Stop no other voter meanwhile.",
	}
}

// Certificate lists the trouble with a certificate that expires soon. The expiry is zero without TLS.
func Certificate(now, expiry time.Time) []api.Trouble {
	if expiry.IsZero() || expiry.Sub(now) > certificateWarning {
		return nil
	}
	return []api.Trouble{{
		Kind: api.TroubleCertificateExpiring, Warning: true,
		Text: sentence("this validator's certificate, or its authority's, is good only until %s",
			expiry.UTC().Format(time.RFC3339)),
		Advice: "Run `belay certs renew`. No restart is needed.",
	}}
}

// BadCertificate is the trouble with files that peers would refuse.
func BadCertificate(problem error) api.Trouble {
	return api.Trouble{
		Kind: api.TroubleConfigIgnored, Warning: true, Name: "tls", Text: sentence("%v", problem),
		Advice: "Put good files in their place before any restart. `belay doctor` tests them.",
	}
}

// PublicCertificate lists the trouble with that of listen.tls. Public authorities issue some that last only days, so it
// is a trouble only in the last sixth of its life.
func PublicCertificate(now, began, expiry time.Time) []api.Trouble {
	if expiry.Sub(now) > min(certificateWarning, expiry.Sub(began)/6) {
		return nil
	}
	return []api.Trouble{{
		Kind: api.TroubleCertificateExpiring, Warning: true, Name: "listen.tls",
		Text:   sentence("the certificate of listen.tls is good only until %s", expiry.UTC().Format(time.RFC3339)),
		Advice: "Replace its files. No restart is needed.",
	}}
}

// LogCopyFailing is the trouble of a voter that cannot write to the archive's store.
var LogCopyFailing = api.Trouble{
	Kind: api.TroubleLogCopyFailing, Warning: true,
	Text: "This voter cannot copy the agreed log to the archive. " +
		"If none can, a restore would lose what is agreed meanwhile.",
	Advice: "`belay doctor` tests the store.",
}

// noteSlow notes since when each member has been slow, and which have been for too long.
func (h *Timeline) noteSlow(now time.Time, before *Timeline) {
	h.slowSince = map[string]time.Time{}
	for _, member := range h.self.Members {
		if !member.Slow {
			continue
		}
		since := cmp.Or(before.slowSince[member.Name], now)
		h.slowSince[member.Name] = since
		if now.Sub(since) > slowTooLong {
			h.reported = append(slices.Clip(h.reported), api.Trouble{
				Kind: api.TroubleValidatorSlow, Warning: true, Name: member.Name, Since: since,
				Text:   sentence("the validator %s is slow, and the others are doing its share", member.Name),
				Advice: "Look at its processor, and at its link to the chains' nodes.",
			})
		}
	}
}
