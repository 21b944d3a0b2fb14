package stories

import (
	"cmp"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/losses"
	"github.com/meridian-network/belay/test/s3test"
)

// refusesToServe waits until a validator gives some words as its problem. It must not become ready meanwhile.
func (v *node) refusesToServe(words string) (problem string) {
	v.t.Helper()
	waitFor(v.t, v.config.Name+" to say: "+words, func() bool {
		about, _ := v.client.Node(v.t.Context())
		if problem = about.Problem; about.Ready {
			v.t.Fatalf("%s serves, and was to say: %s", v.config.Name, words)
		}
		return strings.Contains(problem, words)
	})
	return problem
}

const asksForRecovery = "run `belay recover` there"

// tryRecover runs `belay recover` for a stopped voter, and returns what that said.
func (v *node) tryRecover(copyName string) (string, error) {
	v.writeConfig()
	recovery := exec.Command(cmp.Or(os.Getenv("BELAY_BIN"), os.Args[0]),
		"recover", "--config", v.configPath, "--confirm", v.config.Cluster, "--copy", copyName)
	recovery.Env = []string{recoverVariable + "=" + v.configPath, copyVariable + "=" + copyName}
	said, err := outputOf(recovery)
	return string(said), err
}

func (v *node) mustRecover(copyName string) {
	v.t.Helper()
	if said, err := v.tryRecover(copyName); err != nil {
		v.t.Fatalf("%v: %s", err, said)
	}
}

// recoverAsAsked starts voters that know of a loss, demands that each waits, and then does as they say.
func recoverAsAsked(voters ...*node) {
	v := voters[0]
	v.t.Helper()
	launchAll(voters...)
	for _, v := range voters {
		v.refusesToServe(asksForRecovery)
	}
	killAll(voters...)
	v.mustRecover("")
	start(voters...)
	v.confirm()
	for _, halt := range v.status().Halts {
		if strings.HasPrefix(halt.Key, "restored-") {
			v.resume(api.ResumeRequest{Halt: halt.Number})
		}
	}
}

func launchAll(nodes ...*node) {
	for _, v := range nodes {
		v.launch()
	}
}

func (v *node) moveLogAway() { must(v.t, os.RemoveAll(v.config.LogDir())) }

// copyWithMore returns the name of the archive's copy for which a command has refused.
func (v *node) copyWithMore(said string, err error) string {
	v.t.Helper()
	name := regexp.MustCompile(`copy (\w+) holds what .* lacks: halt `).FindStringSubmatch(said)
	if err == nil || name == nil {
		v.t.Fatalf("no copy with the halt is named: the command ends with %v, having said: %s", err, said)
	}
	return name[1]
}

// behindGateway has some validators reach a store through a gateway, which may answer a request itself.
func behindGateway(store *s3test.Server, nodes []*node, answers func(http.ResponseWriter, *http.Request) bool) {
	archive := gatewayTo(nodes[0].t, store, answers)
	for _, v := range nodes {
		v.config.Archive = archive
	}
}

func slowDown(w http.ResponseWriter) (answered bool) {
	http.Error(w, "<Error><Code>SlowDown</Code><Message>try again</Message></Error>", http.StatusServiceUnavailable)
	return true
}

// startGivingUpLaterLogs starts a restored cluster, and moves away each log that a voter says holds more.
func startGivingUpLaterLogs(voters ...*node) {
	launchAll(voters...)
	var holders []string
	waitFor(voters[0].t, "a voter to name the logs that hold more", func() bool {
		for _, v := range voters {
			about, _ := v.client.Node(v.t.Context())
			holders = append(holders, losses.Holders(about.Problem)...)
		}
		return len(holders) > 0
	})
	killAll(voters...)
	for _, v := range voters {
		if slices.Contains(holders, v.config.Name) {
			v.moveLogAway()
		}
	}
	start(voters...)
}

// hideItsReturn has a folder that was copied and put back look as it would in a snapshot of the whole machine.
func (v *node) hideItsReturn() {
	must(v.t, os.RemoveAll(v.configPath+".memory.acts"))
	notes.Place{Log: v.config.LogDir()}.LogOrigin().Remove()
}
