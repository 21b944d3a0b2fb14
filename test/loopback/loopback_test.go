package loopback

import "testing"

func TestASubnetThatIsTakenIsNotGivenAgain(t *testing.T) {
	taken := Subnet(t)
	draws := 0
	got := claim(t, func() string {
		if draws++; draws == 1 {
			return taken
		}
		return draw()
	})
	if got == taken {
		t.Errorf("%s was given twice", taken)
	}
}
