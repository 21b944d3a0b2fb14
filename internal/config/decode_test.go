package config

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func TestFilesLoadAsPeopleTypeThem(t *testing.T) {
	t.Setenv("HOME", "/home/ada")
	const typed = "data_dir: ~/belay\nabandon_after: '1.5m' # soon" + shortest + "  expiry_window: 7d\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typed)
	for _, text := range []string{typed, "\uFEFF" + typed, wide} {
		c, err := Parse([]byte(text), "/srv")
		if err != nil {
			t.Fatal(err)
		}
		if c.DataDir != "/home/ada/belay" || c.Network.ExpiryWindow != 168*time.Hour || c.AbandonAfter != 90*time.Second {
			t.Errorf("got %+v", c)
		}
	}
}

func TestAWrongValueIsNamedWithItsKeyAndLine(t *testing.T) {
	for text, want := range map[string]string{
		"      block_time: 2":               "line 12: network.chains[0].block_time: want a time with a unit",
		"abandon_after: 600":                "line 12: abandon_after: want a time with a unit",
		"  expiry_window: a week":           "line 12: network.expiry_window: want a time with a unit",
		"      nodes: http://l3":            "line 12: network.chains[0].nodes: want a list",
		"auto_halt: {rollbacks: 70000}":     "auto_halt.rollbacks: want a whole number from 0 to 65535",
		"data_dir: ~ada/belay":              "write ~/ for your own home",
		"data_dir: $HOME/belay":             "${NAME} for a variable",
		"admins: [{name: a, role: halter}]": "admins[0].role: want one of [read halt operate admin]",
		"admins: [{name: admin}]":           `admins[0].name: "admin" is taken`,
	} {
		if _, err := Parse([]byte(shortest+text), "/srv"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestNoMistakeInAFileShowsAGoType(t *testing.T) {
	const more = "abandon_after: 1m\nlimits: {public_cores: 1.5}\nauto_halt: {rollbacks: 2, within: 1m}\n"
	c, err := Parse([]byte(shortest+voters+tls+more), "/srv")
	if err != nil {
		t.Fatal(err)
	}
	text, _ := c.Marshal()
	goWords := regexp.MustCompile(`unmarshal|Go |int\d|float|config\.|time\.|common\.|message\.|\[\]`)
	lines, refused := strings.Split(string(text), "\n"), 0
	for k, line := range lines {
		key, _, _ := strings.Cut(line, ":")
		for _, value := range []string{"-1", "1.5", "x", "true", "[[1]]", "{a: 1}", "99999999999999999999999", "0x1"} {
			wrong := slices.Concat(lines[:k], []string{key + ": " + value}, lines[k+1:])
			if _, err := Parse([]byte(strings.Join(wrong, "\n")), "/srv"); err != nil {
				if refused++; goWords.MatchString(err.Error()) {
					t.Errorf("%s: %v", wrong[k], err)
				}
			}
		}
	}
	if refused < 100 {
		t.Errorf("only %d files were refused", refused)
	}
}

func TestAValidatorListensAtOneAddressAndAdvertisesAnother(t *testing.T) {
	for text, want := range map[string]string{
		voters + "listen: {peer: '0.0.0.0:7', rpc: ':8'}":                                      "10.0.0.1:1 10.0.0.1:8",
		voters + "listen: {peer: '172.17.0.2:7'}\nadvertise: {peer: '10.0.0.1:1', rpc: 'a:2'}": "10.0.0.1:1 a:2",
		"listen: {peer: '[::]:7'}\nadvertise: {peer: 'reader:7'}":                              "reader:7 127.0.0.1:9650",
	} {
		if c, err := Parse([]byte(shortest+tls+text), "/srv"); err != nil || c.PeerAddress()+" "+c.PublicAddress() != want {
			t.Errorf("%s: got %+v, %v", text, c, err)
		}
	}
	const open = "listen: {peer: '0.0.0.0:7'}\nadvertise: {peer: '127.0.0.1:7'}"
	if _, err := Parse([]byte(shortest+open), "/srv"); err == nil || !strings.Contains(err.Error(), "needs mutual TLS") {
		t.Errorf("a peer port that is open to all, with no TLS, gives %v", err)
	}
}

func TestNamesAndNumbersAreReadAsTheyWereTyped(t *testing.T) {
	for _, name := range []string{"1.10", "007", "010", "0x1F", "1e3"} {
		for _, number := range []string{"0200", "200", "0xc8", "2e2", "2_00", "2__00", "200.0", "'200' # blocks", ">-\n    200"} {
			c, err := Parse([]byte(shortest+"      name: "+name+"\nauto_halt:\n  cascade_blocks: "+number+"\nlimits:\n  public_cores: "+number+"\n"), "/srv")
			if err != nil {
				t.Fatal(name, number, err)
			}
			if got := c.Network.Chains[0].Name; got != name || c.AutoHalt.CascadeBlocks != 200 || c.Limits.PublicCores != 200 {
				t.Errorf("%s and %s became %s, %d and %v", name, number, got, c.AutoHalt.CascadeBlocks, c.Limits.PublicCores)
			}
		}
	}
}

func TestAFractionMayBeLeftEmptyOrBeUnbounded(t *testing.T) {
	for text, want := range map[string]float64{"": 0, "null": 0, ".5": 0.5, "1.250": 1.25, ".inf": math.Inf(1), "Infinity": math.Inf(1), "!!float 2": 2} {
		if c, err := Parse([]byte(shortest+"limits:\n  public_cores: "+text+"\n"), "/srv"); err != nil || c.Limits.PublicCores != want {
			t.Errorf("%q is not read as %v: %v", text, want, err)
		}
	}
}

func TestAFileThatWouldBeMisreadIsRefused(t *testing.T) {
	c, err := Parse([]byte("---"+shortest+"---\n# the end\n"), "/srv")
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]string{
		"---\nauto_halt: {cascade_blocks: 2}":             "line 13: a second document",
		"auto_halt: {cascade_blocks: 1.000}":              "cascade_blocks: want a whole number",
		"auto_halt: {cascade_blocks: 65.5}":               "cascade_blocks: want a whole number",
		"      name: " + c.Network.Settlement.ID.String(): "which is another chain's ID",
	} {
		if _, err := Parse([]byte(shortest+text), "/srv"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
