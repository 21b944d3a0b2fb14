package api

// Error is a JSON-RPC error.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// Error implements error.
func (e *Error) Error() string { return e.Message }

// Definite reports whether the code is one with which a validator turns a request down for good, having changed nothing.
// Any other, such as a gateway's, says nothing of what a validator would answer.
func (e *Error) Definite() bool {
	switch e.Code {
	case CodeNotJSON, CodeBadRequest, CodeNoSuchMethod, CodeMalformed, CodeInvalid, CodeUnknownChain, CodeHalted,
		CodeCursorTooOld, CodeRefused, CodeUnauthorized:
		return true
	}
	return false
}

// Error codes. The six-digit ones are the OP Stack's.
const (
	CodeNotJSON      = -32700
	CodeBadRequest   = -32600
	CodeNoSuchMethod = -32601
	CodeInternal     = -32603
	CodeMalformed    = -32602
	CodeInvalid      = -320600
	CodeUnknownChain = -320501
	CodeHalted       = -320602
	// CodeRetry: the validator cannot vouch for an answer now. Ask again, or ask another.
	CodeRetry = -321401
	// CodeCursorTooOld: the notices after the cursor are no longer all kept, or a cursor of blocks cannot be placed.
	CodeCursorTooOld = -32010
	// CodeRefused: the request is well formed, but makes no sense in the present state.
	CodeRefused = -32011
	// CodeUnauthorized: the method needs a key, or an admin role, that the caller lacks.
	CodeUnauthorized = -32012
)
