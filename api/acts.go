package api

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// AdminRole says what a credential may do on the admin listener.
type AdminRole string

// The roles. Each may do all that the one before it may.
const (
	// RoleRead changes nothing. It lists keys, credentials and the whole record of acts.
	RoleRead AdminRole = "read"
	// RoleHalt may halt, and cannot resume.
	RoleHalt AdminRole = "halt"
	// RoleOperate may do what can be undone: halt, resume, and set a route's level.
	RoleOperate AdminRole = "operate"
	// RoleAdmin may do everything.
	RoleAdmin AdminRole = "admin"
)

// AdminRoles lists the roles, from the least.
var AdminRoles = []AdminRole{RoleRead, RoleHalt, RoleOperate, RoleAdmin}

// Includes reports whether a role may do all that another may.
func (r AdminRole) Includes(other AdminRole) bool {
	return slices.Contains(AdminRoles[:slices.Index(AdminRoles, r)+1], other)
}

// The names that no configured credential may have.
const (
	// MainAdmin is the name of the admin secret.
	MainAdmin = "admin"
	// Automatic stands for the validators, where they act by themselves.
	Automatic = "belay"
)

// Admin is a credential that a validator accepts. admin_admins lists them.
type Admin struct {
	Name string    `json:"name"`
	Role AdminRole `json:"role"`
	// Fingerprint is the start of the secret's SHA-256. It shows whether a new secret has been taken up.
	Fingerprint string `json:"fingerprint"`
}

// Attribution says who makes a change, and why. It is an optional second parameter of the methods that change
// the members, and of admin_addChain.
type Attribution struct {
	By     string `json:"by,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// RecordedAct is one entry in the record of what operators have done. belay_acts lists them.
// The public listener leaves out the fields from By on.
type RecordedAct struct {
	Number hexutil.Uint64 `json:"number"`
	At     time.Time      `json:"at"`
	// Method is the one that was called, or else "restore" or "recover".
	Method string `json:"method"`
	// Credential is the name that the caller proved. It is empty for a command that ran on a validator's own files.
	Credential string `json:"credential"`
	// Halt and Notice are the numbers of those that the act made, if it made any.
	Halt   hexutil.Uint64 `json:"halt,omitempty"`
	Notice hexutil.Uint64 `json:"notice,omitempty"`
	// Unfinished is set for a change of the members that was begun, and is not known to have been made.
	Unfinished bool `json:"unfinished,omitempty"`

	// By and Reason are the caller's own words.
	By     string `json:"by,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Detail has the call's other parameters, in JSON that may be cut short. Of a URL it keeps only the host.
	Detail string `json:"detail,omitempty"`
	// Validator took the call, from Address.
	Validator string `json:"validator,omitempty"`
	Address   string `json:"address,omitempty"`
}
