package api

import (
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// Trouble is one thing that is wrong, as one validator sees it, in words for an operator.
type Trouble struct {
	Kind TroubleKind `json:"kind"`
	// Warning is set if nothing is held up yet, but the next failure may do harm.
	Warning bool `json:"warning,omitempty"`
	// ChainID is the chain at fault, which may be settlement. It is zero if there is none.
	ChainID message.ChainID `json:"chainID,omitzero"`
	// Chains is set in [Status.Summary], for an entry that stands for the same trouble of several chains.
	Chains []message.ChainID `json:"chainIDs,omitempty"`
	// Name is the node or the validator at fault, if it is one of those.
	Name string `json:"name,omitempty"`
	// Halt is the number of the halt that it is about, if any.
	Halt hexutil.Uint64 `json:"haltNumber,omitzero"`
	// Since is when this validator first saw it, which is never before the validator started.
	Since time.Time `json:"since"`
	Text  string    `json:"text"`
	// HoldsUp lists the other chains whose blocks cannot rise because of it.
	HoldsUp []message.ChainID `json:"holdsUp,omitempty"`
	// Advice says what to do. Commands in it are between backquotes.
	Advice string `json:"advice"`
}

// TroubleKind is a [ProblemKind], a [NodeState] other than healthy, or one of the kinds below.
type TroubleKind string

// The other kinds of trouble.
const (
	TroubleHalted         TroubleKind = "halted"
	TroubleRebuildOwed    TroubleKind = "rebuild-owed"
	TroubleAbandoned      TroubleKind = "abandoned"
	TroubleValidatorDown  TroubleKind = "validator-down"
	TroubleArchiveFailing TroubleKind = "archive-failing"
	// TroubleIgnoresHalt: the chain has consumed messages while a halt forbade it.
	TroubleIgnoresHalt TroubleKind = "ignores-halt"
	// TroubleValidatorSlow: the other validators have done that one's share for over a minute.
	TroubleValidatorSlow TroubleKind = "validator-slow"
	// TroubleSlowCommits: there is a quorum, but records take seconds to be agreed, as on a stalled disk.
	TroubleSlowCommits TroubleKind = "slow-commits"
	// TroubleTransfersBehind: the record of transfers lags, passes over blocks, or cannot be written.
	TroubleTransfersBehind TroubleKind = "transfers-behind"
	// TroubleListedInVain: the validator's configuration lists a voter that is none, and would be waited for.
	TroubleListedInVain TroubleKind = "listed-in-vain"
	// TroubleJoinUnfinished: a validator that this one invited to vote has joined, and is still a reader.
	TroubleJoinUnfinished TroubleKind = "join-unfinished"
	// TroubleRestored: the cluster waits for admin_confirmChains, or for an operator to void one of two posted blocks.
	TroubleRestored TroubleKind = "restored"
	// TroubleAwaitsTakeover: a restored cluster waits for its takeover on settlement, or for word that the old voters have stopped.
	TroubleAwaitsTakeover TroubleKind = "awaits-takeover"
	// TroubleCredential: an admin credential's secret cannot be read, or is another's too.
	TroubleCredential TroubleKind = "bad-credential"
	// TroubleSettingsDiffer: a voter's file has other settings than those that are agreed.
	TroubleSettingsDiffer TroubleKind = "settings-differ"
	// TroubleCredentialsDiffer: one voter lists an admin credential that another lacks.
	TroubleCredentialsDiffer TroubleKind = "credentials-differ"
	// TroubleTakeoverSecret: the voter's takeover secret is not the one that the cluster heeds.
	TroubleTakeoverSecret TroubleKind = "wrong-takeover-secret"
	// TroubleNoMemory: the validator cannot write the files that should outlast its data folder.
	TroubleNoMemory TroubleKind = "no-memory-dir"
	// TroubleConfigIgnored: the validator's configuration has been changed, and does not load.
	TroubleConfigIgnored TroubleKind = "config-ignored"
	// TroubleStalled: the chain has new blocks, but none has become cross-unsafe for a while.
	TroubleStalled TroubleKind = "stalled"
	// TroubleCatchingUp: the validators are working off unread blocks, as after an outage.
	TroubleCatchingUp TroubleKind = "catching-up"
	// TroubleFallingBehind: unread blocks pile up, and this validator is short of CPU or bandwidth.
	TroubleFallingBehind TroubleKind = "falling-behind"
	// TroubleNotPosting: the chain's next batch is overdue, by the pace that it has kept.
	TroubleNotPosting TroubleKind = "not-posting"
	// TroubleNotFinalizing: likewise for settlement's next finalized block.
	TroubleNotFinalizing TroubleKind = "not-finalizing"
	// TroubleUnconfirmed: the validator cannot vouch for a head, and knows no better reason.
	TroubleUnconfirmed TroubleKind = "unconfirmed"
)

// The kinds of trouble that a validator finds with itself. With any of the first five, it is not ready.
const (
	TroubleNoQuorum            TroubleKind = "no-quorum"
	TroubleDiverged            TroubleKind = "diverged"
	TroubleTakenOver           TroubleKind = "taken-over"
	TroubleDiskFull            TroubleKind = "disk-full"
	TroubleStuck               TroubleKind = "stuck"
	TroubleCopying             TroubleKind = "copying"
	TroubleLogCopyFailing      TroubleKind = "log-copy-failing"
	TroubleCertificateExpiring TroubleKind = "certificate-expiring"
	TroubleReadingsDiffer      TroubleKind = "readings-differ"
	TroubleHashedOnce          TroubleKind = "hashed-once"
	TroublePanicked            TroubleKind = "panicked"
	TroubleArchiveDamaged      TroubleKind = "archive-damaged"
	TroubleIndexFailing        TroubleKind = "index-failing"
	TroubleIndexOverBudget     TroubleKind = "index-over-budget"
	TroubleKeysInTheClear      TroubleKind = "keys-in-the-clear"
	TroubleDiskFilling         TroubleKind = "disk-filling"
	TroubleOpenFiles           TroubleKind = "open-files"
)
