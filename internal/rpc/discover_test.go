package rpc_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// Package validator, which adds methods of its own, tests that the document lists exactly those served.
func TestOpenRPCDescribesEachTranscribedCall(t *testing.T) {
	var discovered struct{ Result map[string]any }
	reply := rpctest.NewServer(new(rpctest.Backend)).Answer(nil, []byte(`{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`))
	must(t, json.Unmarshal(reply, &discovered))
	forbidOtherFields(discovered.Result)
	// One transcript shows that a check may have fields that Belay does not know.
	delete(discovered.Result["components"].(map[string]any)["schemas"].(map[string]any)["Check"].(map[string]any), "additionalProperties")
	compiler := jsonschema.NewCompiler()
	must(t, compiler.AddResource("openrpc", discovered.Result))
	schemaOf := func(descriptor any, path string) *jsonschema.Schema {
		if ref, shared := descriptor.(map[string]any)["$ref"].(string); shared {
			path = ref
		}
		schema, err := compiler.Compile("openrpc" + path + "/schema")
		must(t, err)
		return schema
	}
	// A method's schemas are its result's, and then its parameters'.
	schemas := map[string][]*jsonschema.Schema{}
	for i, entry := range discovered.Result["methods"].([]any) {
		method := entry.(map[string]any)
		name := method["name"].(string)
		schemas[name] = append(schemas[name], schemaOf(method["result"], fmt.Sprintf("#/methods/%d/result", i)))
		for k, param := range method["params"].([]any) {
			schemas[name] = append(schemas[name], schemaOf(param, fmt.Sprintf("#/methods/%d/params/%d", i, k)))
		}
	}

	tried := map[string]bool{}
	for _, name := range []string{"belay", "blocks", "check", "opstack", "rebuild"} {
		lines := strings.Split(transcripts(t)["testdata/"+name+".txt"], "\n")
		for i, line := range lines {
			var call struct {
				Method        string
				Params        []any
				Result, Error any
			}
			answer, answered := strings.CutPrefix(line, "<-- {")
			if !answered || json.Unmarshal([]byte(lines[i-1][len("--> "):]), &call) != nil {
				continue
			}
			if must(t, json.Unmarshal([]byte("{"+answer), &call)); call.Error != nil || strings.Contains(answer, `"malformed"`) {
				continue
			}
			tried[call.Method] = true
			for k, value := range append([]any{call.Result}, call.Params...) {
				if err := schemas[call.Method][k].Validate(value); err != nil {
					t.Errorf("%s.txt:%d: %v", name, i, err)
				}
			}
		}
	}
	if len(tried) < 20 {
		t.Errorf("only these methods were tried: %v", tried)
	}
}

// forbidOtherFields makes a field that the document leaves out an error.
func forbidOtherFields(node any) {
	switch node := node.(type) {
	case []any:
		for _, child := range node {
			forbidOtherFields(child)
		}
	case map[string]any:
		for _, child := range node {
			forbidOtherFields(child)
		}
		if node["properties"] != nil {
			node["additionalProperties"] = false
		}
	}
}
