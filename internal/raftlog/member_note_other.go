//go:build !linux

package raftlog

import "github.com/meridian-network/belay/internal/raftlog/protocol"

// memberNote holds nothing here, so a voter that has crashed rejoins.
type memberNote struct{}

func openMemberNote(Config) (*memberNote, error) { return new(memberNote), nil }

func (*memberNote) read() protocol.MemberNote { return protocol.MemberNote{} }

func (*memberNote) write(protocol.MemberNote) {}

func (*memberNote) remove() {}
