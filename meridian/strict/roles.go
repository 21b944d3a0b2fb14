package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// roles are those of docs/running/admins.md, from the least.
var roles = []api.AdminRole{"read", "halt", "operate", "admin"}

// mayCall has the roles that may call each of some methods.
var mayCall = map[string][]api.AdminRole{
	"admin_keys": roles, "admin_halt": roles[1:], "admin_resume": roles[2:], "admin_setRoute": roles[2:],
	"admin_issueKey": roles[3:], "admin_voidBlock": roles[3:],
}

func credentialOf(role api.AdminRole) string { return "may-" + string(role) }

func (o *operator) secretFile(v int, name string) string {
	return filepath.Join(filepath.Dir(o.file(v)), "admin-"+name+".hex")
}

// shareSecret copies a credential's file from the first voter to the others.
func (o *operator) shareSecret(name string) [32]byte {
	for _, v := range o.seats[1:] {
		must(0, os.WriteFile(o.secretFile(v, name), must(os.ReadFile(o.secretFile(0, name))), 0o600))
	}
	return must(client.ReadSecret(o.secretFile(0, name)))
}

func (o *operator) addCredential(name string, role api.AdminRole) (secret [32]byte) {
	for _, v := range o.seats {
		o.command(ruleSecrets, v, "admins", "add", name, "--role", string(role))
		if v == 0 {
			secret = o.shareSecret(name)
		}
	}
	return secret
}

// callWith makes one admin call at one voter, and does not repeat it.
func (o *operator) callWith(secret [32]byte, v int, into any, method string, params ...any) error {
	a := must(client.NewAdmin([]string{"http://" + o.host(v) + ":9651"}, secret))
	defer a.Close()
	ctx, cancel := context.WithTimeout(context.Background(), sec)
	defer cancel()
	return a.Call(ctx, into, method, params...)
}

// callAsEachRole has every role try every method, from now on. Its halts and levels are on a route that nobody uses.
func (o *operator) callAsEachRole() {
	secrets := map[api.AdminRole][32]byte{}
	for _, role := range roles {
		secrets[role] = o.addCredential(credentialOf(role), role)
	}
	methods, count := slices.Collect(maps.Keys(mayCall)), 0
	var lastHalt hexutil.Uint64
	o.every(150*ms, func() {
		count++
		d := deed{Do: called, Name: fmt.Sprint("call-", count), Validator: rand.N(len(o.seats)), Sent: history.Now()}
		d.Role, d.Method = roles[rand.N(len(roles))], methods[rand.N(len(methods))]
		var into any
		if d.Method == "admin_halt" {
			into = &lastHalt
		} else if d.Method == "admin_voidBlock" && d.Role == api.RoleAdmin {
			return // So any notice of a void is a false one.
		}
		params := o.paramsOf(d, lastHalt)
		if d.Misspelt = len(params) > 0 && slices.Contains(mayCall[d.Method], d.Role) && rand.N(4) == 0; d.Misspelt {
			params[0] = json.RawMessage(`{"chain":"0x388",` + string(must(json.Marshal(params[0]))[1:]))
		}
		err := o.callWith(secrets[d.Role], d.Validator, into, d.Method, params...)
		if refusal, refused := errors.AsType[*api.Error](err); refused {
			d.Code = refusal.Code
		} else if err == nil {
			d.Received = history.Now()
		}
		o.write(d)
	})
	for _, v := range o.seats {
		o.every(sec, func() { o.readActs(secrets[api.RoleRead], v) })
	}
}

func (o *operator) paramsOf(d deed, lastHalt hexutil.Uint64) []any {
	var head api.Block
	o.do(func() { head = o.D.head.parent.Block })
	from, to := o.D.chainID(), o.C.chainID()
	return map[string][]any{
		"admin_halt":      {api.HaltRequest{Reason: d.Name, From: from, To: to}},
		"admin_resume":    {api.ResumeRequest{Reason: d.Name, Halt: lastHalt}},
		"admin_setRoute":  {api.RouteRequest{Reason: d.Name, From: from, To: to, MinLevel: api.Levels[rand.N(4)]}},
		"admin_issueKey":  {api.KeyRequest{Reason: d.Name, Name: d.Name}},
		"admin_voidBlock": {api.VoidRequest{Reason: d.Name, ChainID: from, Hash: head.Hash}},
	}[d.Method]
}

// readActs reads which calls have taken effect, and then the whole record of acts.
func (o *operator) readActs(secret [32]byte, v int) {
	d := deed{Do: sawActs, Validator: v, Sent: history.Now()}
	get := func(into any, method string, params ...any) bool {
		return o.callWith(secret, v, into, method, params...) == nil
	}
	var halts []api.Halt
	var keys []api.Key
	var routes []api.RouteStatus
	if !get(&halts, "belay_halts") || !get(&keys, "admin_keys") || !get(&routes, "belay_routes") {
		return
	}
	for _, h := range halts {
		if d.On = append(d.On, h.Reason); h.Resumed != nil {
			d.On = append(d.On, h.Resumed.Reason)
		}
	}
	for _, key := range keys {
		d.On = append(d.On, key.Issued.Reason)
	}
	for _, route := range routes {
		if route.Setting != nil {
			d.On = append(d.On, route.Setting.Reason)
		}
	}
	for before := []any{}; len(d.Acts) == 0 || d.Acts[len(d.Acts)-1].Number > 1; {
		var page []api.RecordedAct
		if !get(&page, "belay_acts", before...) {
			return
		} else if len(page) == 0 {
			break
		}
		d.Acts, before = append(d.Acts, page...), []any{page[len(page)-1].Number}
	}
	d.Received = history.Now()
	o.write(d)
}

// changeSecrets rotates a secret while a voter is dead, and then revokes it, in the times that docs/running/admins.md gives.
func (o *operator) changeSecrets() {
	const name = "passing"
	expectAccepted := func(what string, secret [32]byte, want bool, voters ...int) {
		for _, v := range voters {
			err := o.callWith(secret, v, nil, "admin_admins")
			asWanted := (want && err == nil) || (!want && errors.Is(err, client.ErrUnauthorized))
			claim := fmt.Sprintf("%s rightly answers the %s secret with %v", o.names[v], what, err)
			o.expect(ruleSecrets, claim, asWanted, true)
		}
	}
	first := o.addCredential(name, api.RoleRead)
	time.Sleep(2 * sec)
	expectAccepted("first", first, true, o.seats...)
	back := o.kill(2)
	o.command(ruleSecrets, 0, "admins", "rotate", name)
	next := o.shareSecret(name)
	time.Sleep(sec + 50*ms)
	expectAccepted("old", first, false, 0, 1)
	expectAccepted("new", next, true, 0, 1)
	back()
	o.awaitReady(ruleAdmin, 2)
	expectAccepted("old", first, false, 2)
	expectAccepted("new", next, true, 2)
	for _, v := range o.seats {
		o.command(ruleSecrets, v, "admins", "remove", name)
	}
	time.Sleep(2*sec + 50*ms)
	expectAccepted("revoked", next, false, o.seats...)
}
