package api

import "github.com/meridian-network/belay/message"

// Settings is the result of admin_settings.
type Settings struct {
	// YAML has the agreed settings, with a tag in place of each secret.
	YAML string `json:"yaml"`
	// Differences says where the voters' files differ, in settings that no operator has set. YAML then has this validator's.
	Differences []string `json:"differences,omitempty"`
}

// SettingsChange is the parameter of admin_applySettings.
type SettingsChange struct {
	// YAML is that of [Settings], edited. Its version must still be the cluster's.
	YAML string `json:"yaml"`
	// DryRun makes every test, and no change.
	DryRun bool `json:"dryRun,omitempty"`
	// OnlyChanges lets each setting that is not edited go on following the voters' files, if it does.
	OnlyChanges bool `json:"onlyChanges,omitempty"`
	Attribution
}

// SettingsOutcome is the result of admin_applySettings.
type SettingsOutcome struct {
	// Changes describes each difference. It is empty if the settings were already as wanted.
	Changes  []string `json:"changes"`
	Warnings []string `json:"warnings,omitempty"`
}

// SettingsOutdated begins the refusal of settings that were got before a later change.
const SettingsOutdated = "the settings have changed since these were got"

// Override lists the chains that a validator reads through nodes of its own.
type Override struct {
	// Validator is empty for the chains whose nodes are not agreed, as the voters' files differ. Each then has its own.
	Validator string            `json:"validator,omitempty"`
	ChainIDs  []message.ChainID `json:"chainIDs"`
}
