package raftlog

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/config/provision"
	"github.com/meridian-network/belay/message"
)

func TestMutualTLSOnEveryPort(t *testing.T) {
	files := filepath.Join(t.TempDir(), "cluster")
	members := []provision.Member{{Name: "any", Host: testHost, Voter: true}}
	chain := func(id uint64) config.Chain {
		return config.Chain{ID: message.ChainIDFromUint64(id), RPC: "http://unused", Anchor: config.Anchor{Hash: common.Hash{1}, Timestamp: 1}}
	}
	network := config.Network{Settlement: config.Settlement{Chain: chain(1), Inbox: common.Address{1}}, Chains: []config.Chain{chain(2)}}
	must(t, provision.Cluster(files, "test", network, members, func(*config.Config) error { return nil }))
	file := func(name string) string { return filepath.Join(files, "any", name) }
	nodes := newCluster(t, 3)
	nodes = append(nodes, newReader(t, "r", nodes))
	for _, n := range nodes {
		n.cfg.TLS = &config.TLS{CAFile: file("ca.pem"), CertFile: file("cert.pem"), KeyFile: file("key.pem")}
	}
	start(nodes...)
	nodes[3].append("a")
	wantRecords("a", nodes...)

	for _, address := range []string{nodes[0].seat.Raft, nodes[0].seat.Etcd} {
		stranger := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}}
		conn, err := stranger.DialContext(deadline(t), "tcp", address)
		if err == nil {
			_, err = io.ReadAll(conn)
			_ = conn.Close()
		}
		wantError(t, err, "certificate required")
	}
}

func TestResetBreaksOnlyThatMembersConnections(t *testing.T) {
	port, err := listenRaft(freeAddress(t))
	must(t, err)
	port.serve(http.NotFoundHandler(), nil)
	defer port.stop()
	get := func(conn net.Conn, member string) error {
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: h\r\nX-Server-From: "+member+"\r\n\r\n")
		_, err := conn.Read(make([]byte, 4096))
		return err
	}
	conns := map[string]net.Conn{}
	for _, member := range []string{"a", "b"} {
		conns[member], err = net.Dial("tcp", port.Addr().String())
		must(t, err)
		defer conns[member].Close()
		must(t, get(conns[member], member))
	}
	port.reset(0xa)
	_, err = conns["a"].Read(make([]byte, 1))
	wantError(t, err, "reset")
	must(t, get(conns["b"], "b"))
}
