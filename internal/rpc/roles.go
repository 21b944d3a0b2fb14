package rpc

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// leastRoles has the admin methods that need less than [api.RoleAdmin].
var leastRoles = map[string]api.AdminRole{
	"admin_admins":        api.RoleRead,
	"admin_settings":      api.RoleRead,
	"admin_keys":          api.RoleRead,
	"admin_finalizedTime": api.RoleRead,
	"admin_lostChains":    api.RoleRead,

	"admin_halt":               api.RoleHalt,
	"admin_haltRoute":          api.RoleHalt,
	"admin_setFailsafeEnabled": api.RoleHalt, // To turn it off is to resume, and that is checked too.

	"admin_resume":   api.RoleOperate,
	"admin_setRoute": api.RoleOperate,

	"admin_setRebuildRecord": api.RoleOperate,
}

// maxOwnHalts bounds the halts in force of a credential that cannot resume. Every halt is kept, and every gate
// lists those in force, so without a bound it could swamp the cluster.
const maxOwnHalts = 128

func unauthorized(format string, args ...any) *api.Error {
	return &api.Error{Code: api.CodeUnauthorized, Message: fmt.Sprintf(format, args...)}
}

// authorize fails unless a caller may use an admin method or page. A request may have outlasted its credential.
func (s *Server) authorize(from *proof, what string) *api.Error {
	switch least := cmp.Or(leastRoles[what], api.RoleAdmin); {
	case !slices.Contains(s.credentials.Load(), from.Credential):
		return unauthorized("the credential %s has been changed or removed since this connection was opened", from.Name)
	case !from.Role.Includes(least):
		return unauthorized("%.64s needs the role %s, and the credential %s has the role %s",
			what, least, from.Name, from.Role)
	}
	return nil
}
