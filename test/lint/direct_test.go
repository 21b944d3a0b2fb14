package lint

import (
	"go/ast"
	"go/types"
	"os"
	"regexp"
	"testing"
	"testing/fstest"
)

// indirect matches what obeys HTTP_PROXY, or follows redirects. A name with {} is a literal of that type.
var indirect = regexp.MustCompile(`^(http\.(Client\{\}|Default(Client|Transport)|ProxyFromEnvironment|Get|Head|Post|PostForm)|` +
	`(rpc|ethclient)\.Dial\w*|websocket\.DefaultDialer)$`)

func (packages tree) indirectClients() (found []string) {
	for pkg, files := range packages {
		if !under(pkg, "api", "client", "cmd", "internal") || under(pkg, "api/direct", "internal/rpcdial") {
			continue
		}
		for _, file := range files {
			for node := range ast.Preorder(file) {
				var name string
				switch node := node.(type) {
				case *ast.SelectorExpr:
					name = types.ExprString(node)
				case *ast.CompositeLit:
					name = types.ExprString(node.Type) + "{}"
				}
				if indirect.MatchString(name) {
					found = append(found, pkg+" has "+name)
				}
			}
		}
	}
	return found
}

func TestEveryClientGoesStraightToItsServer(t *testing.T) {
	for _, use := range parse(t, os.DirFS("../..")).indirectClients() {
		t.Errorf("%s; use api/direct or internal/rpcdial", use)
	}
	const planted = `package a; var a, b = &http.Client{}, []int{1}; var c *http.Client; var d, e = rpc.DialContext, [][]int{{1}}`
	root := fstest.MapFS{"internal/a/a.go": {Data: []byte(planted)}}
	if found := parse(t, root).indirectClients(); len(found) != 2 {
		t.Errorf("of two that were planted, found %q", found)
	}
}
