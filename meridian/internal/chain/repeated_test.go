package chain

import (
	"reflect"
	"testing"
)

func TestARepeatedRequestIsReadAsTheParserWouldReadIt(t *testing.T) {
	var last lastRequest
	for _, text := range []string{
		`7`,
		`{"id":7,"method":"a","params":["latest"]}`,
		`{"id":80,"method":"a","params":["latest"]}`,
		`{"id":081,"method":"a","params":["latest"]}`,
		`{"id":82,"method":"a","params":["latest"]}`,
		`{"id":83,"id":84,"method":"a","params":["latest"]}`,
		`{"params":[1],"id":1,"method":"b"}`,
		`{"params":[2],"id":1,"method":"b"}`,
	} {
		got, err := last.parse([]byte(text))
		want, wantErr := parseRequest([]byte(text))
		if !reflect.DeepEqual(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%s gives %s, %v", text, got, err)
		}
	}
}
