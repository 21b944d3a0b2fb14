package stories

import (
	"os"
	"testing"
)

func TestTakeover_CopiedMemoryFilesMakeNoOldVoterOfANewMachine(t *testing.T) {
	n, old := alone(t)
	_, backup := old.finalizeAndBackUp()
	old.stop()
	heir := n.elsewhere().clonedFrom(old)
	origin, err := os.ReadFile(old.configPath + ".memory.origin")
	must(t, err)
	must(t, os.WriteFile(heir.configPath+".memory.origin", origin, 0o600))
	heir.takeOver(backup, copyVariable+"=none")
	heir.start().takesNoWordForItsTakeover()
}
