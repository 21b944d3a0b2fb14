package message_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/message"
)

type vector struct {
	message.Message
	Topics     []common.Hash
	Data       hexutil.Bytes
	LogHash    common.Hash
	AccessList []common.Hash
}

func vectors(t testing.TB) []vector {
	t.Helper()
	data, err := os.ReadFile("testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var file struct {
		ExecutingMessageTopic common.Hash
		Messages              []vector
	}
	if err := json.Unmarshal(data, &file); err != nil || len(file.Messages) == 0 {
		t.Fatal("no vectors: ", err)
	}
	if message.ExecutingTopic != file.ExecutingMessageTopic {
		t.Fatalf("topic is %v, want %v", message.ExecutingTopic, file.ExecutingMessageTopic)
	}
	return file.Messages
}

func TestVectors(t *testing.T) {
	for i, v := range vectors(t) {
		if got := message.PayloadHash(v.Topics, v.Data); got != v.PayloadHash {
			t.Errorf("%d: payload hash %v", i, got)
		}
		if got := message.LogHash(v.Identifier.Origin, v.PayloadHash); got != v.LogHash {
			t.Errorf("%d: log hash %v", i, got)
		}
		if got := message.AccessList(v.Claim()); !slices.Equal(got, v.AccessList) {
			t.Errorf("%d: access list %v", i, got)
		}
		if got, err := message.ParseAccessList(v.AccessList); err != nil || !slices.Equal(got, []message.Claim{v.Claim()}) {
			t.Errorf("%d: claims %v, %v", i, got, err)
		}
		topics, data := v.Event()
		if got, ok, err := message.ParseEvent(message.Inbox, topics, data); got != v.Message || !ok || err != nil {
			t.Errorf("%d: event %v, %v, %v", i, got, ok, err)
		}
		var back message.Message
		text, _ := json.Marshal(v.Message)
		if err := json.Unmarshal(text, &back); err != nil || back != v.Message {
			t.Errorf("%d: %s came back as %v, %v", i, text, back, err)
		}
	}
}

func TestPayloadHashAtEveryLength(t *testing.T) {
	topic := common.Hash{1, 2, 3}
	var data []byte
	for n := range 1200 {
		if message.PayloadHash([]common.Hash{topic}, data) != crypto.Keccak256Hash(topic[:], data) {
			t.Fatalf("wrong hash with %d bytes of data", n)
		}
		data = append(data, byte(n*7+1))
	}
}

func TestMalformedAccessLists(t *testing.T) {
	lookup, extension, checksum := common.Hash{1}, common.Hash{2}, common.Hash{3}
	for name, entries := range map[string][]common.Hash{
		"no checksum":             {lookup},
		"none after an extension": {lookup, extension},
		"no lookup":               {checksum},
		"two lookups":             {lookup, lookup, checksum},
		"two extensions":          {lookup, extension, extension, checksum},
		"reserved lookup byte":    {{1, 0, 0, 1}, checksum},
		"reserved extension byte": {lookup, {2, 7: 1}, checksum},
		"trailing entry":          {lookup, checksum, {4}},
	} {
		if claims, err := message.ParseAccessList(entries); !errors.Is(err, message.ErrMalformed) || len(claims) > 0 {
			t.Errorf("%s: got %v, %v", name, claims, err)
		}
	}
}

func TestOrdinaryAndMalformedEvents(t *testing.T) {
	topics, data := vectors(t)[1].Event()
	for name, log := range map[string]struct {
		address common.Address
		topics  []common.Hash
		data    []byte
		want    error
	}{
		"another contract": {common.Address{1}, topics, data, nil},
		"another event":    {message.Inbox, topics[1:], data, nil},
		"no topics":        {message.Inbox, nil, data, nil},
		"no payload hash":  {message.Inbox, topics[:1], data, message.ErrMalformed},
		"short data":       {message.Inbox, topics, data[1:], message.ErrMalformed},
	} {
		if _, ok, err := message.ParseEvent(log.address, log.topics, log.data); ok || !errors.Is(err, log.want) {
			t.Errorf("%s: got %v, %v", name, ok, err)
		}
	}
	for _, justAbove := range []int{11, 55, 91, 119} {
		overflowing := bytes.Clone(data)
		overflowing[justAbove] = 1
		if _, _, err := message.ParseEvent(message.Inbox, topics, overflowing); !errors.Is(err, message.ErrMalformed) {
			t.Errorf("byte %d set: got %v", justAbove, err)
		}
	}
}

func TestCheckTime(t *testing.T) {
	for _, c := range []struct {
		source, executing, timeout uint64
		want                       error
	}{
		{10, 10, 0, nil},
		{10, 9, 5, message.ErrBeforeSource},
		{10, 110, 0, nil},
		{10, 111, 0, message.ErrExpired},
		{10, 100, 10, nil},
		{10, 100, 11, message.ErrExpired},
		{10, 20, math.MaxUint64, message.ErrExpired},
		{math.MaxUint64, math.MaxUint64, 100, nil},
	} {
		if got := message.CheckTime(c.source, c.executing, c.timeout, 100); !errors.Is(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func FuzzParseAccessList(f *testing.F) {
	for _, v := range vectors(f) {
		var seed []byte
		for _, entry := range v.AccessList {
			seed = append(seed, entry[:]...)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var entries []common.Hash
		for chunk := range slices.Chunk(data, common.HashLength) {
			entries = append(entries, common.BytesToHash(chunk))
		}
		claims, err := message.ParseAccessList(entries)
		if err != nil && !errors.Is(err, message.ErrMalformed) {
			t.Fatalf("untyped error: %v", err)
		}
		if again, err := message.ParseAccessList(message.AccessList(claims...)); err != nil || !slices.Equal(again, claims) {
			t.Fatalf("%v came back as %v, %v", claims, again, err)
		}
	})
}

func FuzzParseEvent(f *testing.F) {
	for _, v := range vectors(f) {
		_, data := v.Event()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, ok, err := message.ParseEvent(message.Inbox, []common.Hash{message.ExecutingTopic, {1}}, data)
		if ok == errors.Is(err, message.ErrMalformed) {
			t.Fatalf("got %v, %v", ok, err)
		}
		if _, again := m.Event(); ok && !bytes.Equal(again, data) {
			t.Fatalf("%x came back as %x", data, again)
		}
	})
}

func FuzzIdentifierJSON(f *testing.F) {
	seed, _ := json.Marshal(vectors(f)[2].Identifier)
	f.Add(seed)
	f.Add([]byte(`{"chainID":"901"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var id, again message.Identifier
		if err := id.UnmarshalJSON(data); err != nil && !errors.Is(err, message.ErrMalformed) {
			t.Fatalf("untyped error: %v", err)
		}
		text, _ := json.Marshal(id)
		if err := json.Unmarshal(text, &again); err != nil || again != id {
			t.Fatalf("%s came back as %v, %v", text, again, err)
		}
	})
}

// BenchmarkLogHash hashes a typical log: 3 topics and 160 bytes.
func BenchmarkLogHash(b *testing.B) {
	topics, data := make([]common.Hash, 3), make([]byte, 160)
	b.ReportAllocs()
	for b.Loop() {
		message.LogHash(message.Inbox, message.PayloadHash(topics, data))
	}
}

func BenchmarkChecksum(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		message.Position{}.Checksum(common.Hash{})
	}
}
