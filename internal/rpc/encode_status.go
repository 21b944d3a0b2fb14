package rpc

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"slices"
	"strconv"

	jsonv1 "github.com/go-json-experiment/json/v1" // It does as encoding/json does, in half the time.

	"github.com/meridian-network/belay/api"
)

// A status of 120 chains names a thousand blocks, and reflection takes over a millisecond to write it. So a chain that
// has only the usual fields is written here, to the same bytes. All else is the library's. See journal/idle-work.md.

// usualChainBytes is a little more than a chain with three nodes and an agent takes.
const usualChainBytes = 1400

// marshal returns a method's result as JSON.
func marshal(value any) ([]byte, error) {
	if page, ok := value.([]api.Notice); ok && len(page) > 0 && !slices.ContainsFunc(page, hasNoFalls) {
		return marshalNotices(page), nil
	}
	status, ok := value.(api.Status)
	if !ok || len(status.Chains) == 0 {
		return jsonv1.Marshal(value)
	}
	chains := status.Chains
	status.Chains = nil
	rest, err := jsonv1.Marshal(status)
	if err != nil {
		return nil, err
	}
	text := append(make([]byte, 0, len(chains)*usualChainBytes+len(rest)), `{"chains":[`...)
	for i := range chains {
		if text, err = appendChainStatus(text, &chains[i]); err != nil {
			return nil, err
		}
		text = append(text, ',')
	}
	text[len(text)-1] = ']'
	return append(text, bytes.TrimPrefix(rest, []byte(`{"chains":null`))...), nil
}

func appendChainStatus(b []byte, c *api.ChainStatus) ([]byte, error) {
	if !isUsual(c) {
		text, err := jsonv1.Marshal(c)
		return append(b, text...), err
	}
	id, err := c.ChainID.MarshalText()
	b = append(append(append(b, `{"chainID":"`...), id...), '"')
	if c.Name != "" {
		b = append(append(append(b, `,"name":"`...), c.Name...), '"')
	}
	b = appendHeads(append(b, `,"heads":`...), &c.Heads)
	b = appendBlock(append(b, `,"posted":`...), c.Posted)
	b = strconv.AppendBool(append(b, `,"rebuild":null,"silent":`...), c.Silent)
	b = appendQuantity(append(b, `,"agree":`...), uint64(c.Agree))
	if len(c.Nodes) > 0 {
		b = append(b, `,"nodes":[`...)
		for i := range c.Nodes {
			b = append(appendNodeStatus(b, &c.Nodes[i]), ',')
		}
		b[len(b)-1] = ']'
	}
	if agent := c.Agent; agent != nil {
		b = append(append(b, `,"agent":{"name":"`...), agent.Name...)
		b = strconv.AppendBool(append(b, `","reached":`...), agent.Reached)
		b = append(appendQuantity(append(b, `,"heldBlocks":`...), uint64(agent.HeldBlocks)), '}')
	}
	return append(b, '}'), err
}

func appendNodeStatus(b []byte, n *api.NodeStatus) []byte {
	b = append(append(append(b, `{"name":"`...), n.Name...), '"')
	if n.Sequencer {
		b = append(b, `,"sequencer":true`...)
	}
	b = append(append(b, `,"state":"`...), n.State...)
	b = appendBlock(append(b, `","head":`...), n.Head)
	return append(appendQuantity(append(b, `,"lagBlocks":`...), uint64(n.LagBlocks)), '}')
}

func appendBlock(b []byte, block *api.Block) []byte {
	if block == nil {
		return append(b, null...)
	}
	b = appendQuantity(append(b, `{"number":`...), block.Number)
	return append(hex.AppendEncode(append(b, `,"hash":"0x`...), block.Hash[:]), `"}`...)
}

func appendQuantity(b []byte, n uint64) []byte {
	return append(strconv.AppendUint(append(b, `"0x`...), n, 16), '"')
}

// isUsual reports whether a chain has nothing but the fields that appendChainStatus writes, and no text to escape.
func isUsual(c *api.ChainStatus) bool {
	for _, node := range c.Nodes {
		plain := isPlain(node.Name) && isPlain(string(node.State))
		node.Name, node.Sequencer, node.State, node.Head, node.LagBlocks = "", false, "", nil, 0
		if !plain || node != (api.NodeStatus{}) {
			return false
		}
	}
	if c.Agent != nil {
		rest := *c.Agent
		rest.Name, rest.Reached, rest.HeldBlocks = "", false, 0
		if !isPlain(c.Agent.Name) || !isZero(&rest) {
			return false
		}
	}
	rest := *c
	rest.ChainID, rest.Name, rest.Heads, rest.Posted = [32]byte{}, "", api.Heads{}, nil
	rest.Silent, rest.Agree, rest.Nodes, rest.Agent = false, 0, nil, nil
	return isPlain(c.Name) && isZero(&rest)
}

func isZero[T any](value *T) bool { return reflect.ValueOf(value).Elem().IsZero() }

// isPlain reports whether JSON spells a text as it is.
func isPlain(text string) bool {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			return false
		}
	}
	return true
}
