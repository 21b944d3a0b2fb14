package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

func TestAValidatorWithNoRoutesIsNotHaltedAltogetherForOne(t *testing.T) {
	older := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method == "admin_halt" { // It ignores the fields that it does not know.
			return "0x1", nil
		}
		return nil, optest.ErrNoMethod
	})
	admin, err := client.NewAdmin([]string{older.URL}, [32]byte{1})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	number, err := admin.Halt(t.Context(), api.HaltRequest{From: message.ChainIDFromUint64(901)})
	if !strings.Contains(fmt.Sprint(err), "too old") {
		t.Errorf("got halt %d, and %v", number, err)
	}
}
