package testnet

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"
)

func connect(t *testing.T, from, to *Host) (near, far net.Conn, address string) {
	listener, err := to.Listen("127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	address = listener.Addr().String()
	if near, err = from.Dial(t.Context(), address, 0); err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return near, far, address
}

func TestAConnectionBehavesAsTCPDoes(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		host := NewNetwork().NewHost()
		near, far, _ := connect(t, host, host)
		return near, far, host.Close, nil
	})
}

func TestAWriteTakesTimeToArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := NewNetwork().NewHost()
		defer host.Close()
		near, far, _ := connect(t, host, host)
		began := time.Now()
		near.Write([]byte{1})
		if _, err := far.Read(make([]byte, 1)); err != nil || time.Since(began) != latency {
			t.Errorf("the read ends with %v, after %v", err, time.Since(began))
		}
	})
}

func TestAHostThatClosesHangsUpAndFreesItsAddress(t *testing.T) {
	network := NewNetwork()
	caller, server := network.NewHost(), network.NewHost()
	defer caller.Close()
	near, far, address := connect(t, caller, server)
	if _, err := caller.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second listener gets %v", err)
	}
	far.Write([]byte("last words"))
	server.Close()
	if !near.(*conn).HungUp() {
		t.Error("the other end does not show as closed")
	}
	if text, err := io.ReadAll(near); string(text) != "last words" || err != nil {
		t.Errorf("the other end reads %q, and %v", text, err)
	}
	if _, err := caller.Dial(t.Context(), address, 0); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial gets %v", err)
	}
	if _, err := caller.Listen(address); err != nil {
		t.Error(err)
	}
}
