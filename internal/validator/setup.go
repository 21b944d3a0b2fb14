package validator

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
)

// reportSetup adds the troubles of a validator that runs, but is not set up as it should be.
func (v *Validator) reportSetup() {
	forgetful := notes.Of(v.config).CheckMemory()
	v.reportTroubles(v.takeover.SecretTroubles)
	v.reportTroubles(func() (troubles []api.Trouble) {
		if forgetful != nil {
			troubles = append(troubles, api.Trouble{
				Kind: api.TroubleNoMemory, Warning: true, Name: v.config.Name,
				Text:   fmt.Sprintf("If every voter went back to an old disk, a notice's number could be used again: %v.", forgetful),
				Advice: "Set memory_dir to a folder that outlasts the data folder, and restart the validator.",
			})
		}
		if v.fileIgnored.Load() {
			troubles = append(troubles, api.Trouble{
				Kind: api.TroubleConfigIgnored, Warning: true, Name: v.config.Name,
				Text: "The configuration has been changed, and no longer loads. " +
					"Its earlier credentials and nodes stay in force, and a restart would fail.",
				Advice: "Run `belay doctor` as the validator's user, and mend what it names.",
			})
		} else if v.networkIgnored.Load() {
			troubles = append(troubles, api.Trouble{
				Kind: api.TroubleConfigIgnored, Warning: true, Name: v.config.Name,
				Text: "The configuration has been changed, and no longer describes the cluster's network. " +
					"Its earlier nodes stay in force, and a restart would fail.",
				Advice: `Undo the change that the validator's log names, after "the changed configuration is ignored".`,
			})
		}
		return troubles
	})
}

// chainNames serves belay_chains. It needs no quorum.
func (v *Validator) chainNames() []api.ChainName { return v.settings.Now().Network.Names() }
