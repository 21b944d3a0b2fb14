package api

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// VoterRequest is the parameter of admin_addVoter, which makes a voter of a running reader.
type VoterRequest struct {
	Name string `json:"name"`
	// Replaces names a voter to remove first.
	Replaces string `json:"replaces,omitempty"`
	// DiskLost says that the disk of that voter, which has stopped, is gone for good, with any logs that only it had.
	DiskLost bool `json:"diskLost,omitempty"`
}

// InviteRequest is the parameter of admin_invite, which makes a token for a new validator.
type InviteRequest struct {
	// VoterRequest has its name. Replaces and DiskLost are for a voter.
	VoterRequest
	// Host is the address or the name at which the others will reach it.
	Host string `json:"host"`
	// Voter makes it a voter once it runs, as does Replaces.
	Voter bool `json:"voter,omitempty"`
	// Seconds is how long the token lasts. The default is an hour, and the most is a day.
	Seconds hexutil.Uint64 `json:"seconds,omitempty"`
}

// Invitation is the result of admin_invite.
type Invitation struct {
	// Token is for `belay join`. It works once, and only while the voter that made it keeps running.
	Token   string    `json:"token"`
	Expires time.Time `json:"expires"`
}

// ChainRequest is the parameter of admin_addChain. It is safe to repeat.
type ChainRequest struct {
	ChainID message.ChainID `json:"chainID"`
	// Endpoints are the URLs of the chain's nodes. They and the next four fields mean what they
	// do in a validator's configuration, which overrides them all once it names the chain.
	Endpoints   []string       `json:"endpoints"`
	Name        string         `json:"name,omitempty"`
	Sequencer   string         `json:"sequencer,omitempty"`
	Agree       hexutil.Uint64 `json:"agree,omitempty"`
	BlockTimeMS hexutil.Uint64 `json:"blockTimeMS,omitempty"`
	// Derived, RollupNodes and Activation are as in a configuration too. A derived chain needs no SettledBy.
	Derived     bool           `json:"derived,omitempty"`
	RollupNodes []string       `json:"rollupNodes,omitempty"`
	Activation  hexutil.Uint64 `json:"activation,omitempty"`
	// Anchor is a final block, earlier than admin_finalizedTime, or the one in admin_lostChains. All that is above
	// it was posted after settlement block SettledBy, which is final too.
	Anchor          Block          `json:"anchor"`
	AnchorTimestamp hexutil.Uint64 `json:"anchorTimestamp"`
	SettledBy       hexutil.Uint64 `json:"settledBy"`
	// Voided lists blocks that the chain has posted since its anchor, and has left. They are skipped.
	Voided []common.Hash `json:"voided,omitempty"`
}

// AnchoredChain is a chain that a restored cluster lacks, with the anchor that it had. admin_lostChains lists them.
type AnchoredChain struct {
	ChainID         message.ChainID `json:"chainID"`
	Anchor          Block           `json:"anchor"`
	AnchorTimestamp hexutil.Uint64  `json:"anchorTimestamp"`
	Voided          []common.Hash   `json:"voided,omitempty"`
}

// FindAnchored looks for a chain in a list.
func FindAnchored(chains []AnchoredChain, id message.ChainID) (_ AnchoredChain, found bool) {
	for _, chain := range chains {
		if chain.ChainID == id {
			return chain, true
		}
	}
	return AnchoredChain{}, false
}

const (
	// UnknownAnchor is why admin_addChain is refused before a restore's confirmation.
	UnknownAnchor = "the cluster has been restored, and no running validator has a note of the anchor that the chain had. " +
		"From any other, finalized answers could change, so none is taken from a configuration. " +
		"Start the rest, or copy any validator's *.memory.chains file to this one. " +
		"If the cluster never had the chain, add it after the confirmation"
	// StillReading begins the message of the retry that admin_addChain gives while it reads a long history. The same request goes on from there.
	StillReading = "the validator is reading what the chain has consumed"
)

// AbandonRequest is the parameter of admin_abandonChain, which gives the number of the notice.
type AbandonRequest struct {
	ChainID message.ChainID `json:"chainID"`
	Reason  string          `json:"reason"`
	By      string          `json:"by,omitempty"`
	// Retire abandons the chain for good: Belay stops following it, even if it returns.
	Retire bool `json:"retire,omitempty"`
	// Force abandons a chain even though it is heard, until admin_readmitChain.
	//
	// It ends a wait for a chain that answers but cannot be read. It is off by default, as it undoes a live chain's
	// unposted blocks and their consumers. Set it when the diagnosis advises it. See journal/diagnosis.md.
	Force bool `json:"force,omitempty"`
	// DryRun changes nothing. The result is then an [Exposure]: what would be undone.
	DryRun bool `json:"dryRun,omitempty"`
	// After is the latest notice that the caller knew of. The request is refused if the chain has been abandoned since,
	// so a delayed copy does nothing. The clients fill it in.
	After *hexutil.Uint64 `json:"after,omitempty"`
}

// ReadmitRequest is the parameter of admin_readmitChain, which ends a forced abandon.
type ReadmitRequest struct {
	ChainID message.ChainID `json:"chainID"`
	Reason  string          `json:"reason,omitempty"`
	By      string          `json:"by,omitempty"`
	// After is as in an [AbandonRequest].
	After *hexutil.Uint64 `json:"after,omitempty"`
}

// VoidRequest is the parameter of admin_voidBlock, which makes a block that is not
// finalized invalid, posted or not, and gives the number of the notice.
type VoidRequest struct {
	ChainID message.ChainID `json:"chainID"`
	Hash    common.Hash     `json:"hash"`
	Reason  string          `json:"reason"`
	By      string          `json:"by,omitempty"`
	// DryRun is as in an [AbandonRequest].
	DryRun bool `json:"dryRun,omitempty"`
}

// ConfirmRequest is the optional parameter of admin_confirmChains, which ends the wait after a restore.
type ConfirmRequest struct {
	// StillAbandoned must name every chain that the restored cluster holds abandoned, unless it is retired.
	// Its abandon may have ended in the log that was lost, and then it is to be readmitted first.
	StillAbandoned []message.ChainID `json:"stillAbandoned,omitempty"`
	// VotersStopped is the operator's word that every voter which the restore gave up has stopped.
	// Without it, the cluster is confirmed only after its takeover has been posted on settlement.
	VotersStopped bool `json:"votersStopped,omitempty"`
	// GiveUp accepts the loss of acts and notices that another log holds, or of any revocation of the keys in force.
	// A refusal lists those, and gives their codes.
	GiveUp []string `json:"giveUp,omitempty"`

	Reason string `json:"reason,omitempty"`
	By     string `json:"by,omitempty"`
}
