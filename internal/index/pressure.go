package index

import (
	"bytes"
	"maps"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Gateways admit searches by what replies say of the load (fanout/queueing.go).

const (
	// The numbers of wire.ShardSearchResponse.Pressed and WorkedMicros.
	fieldPressed, fieldWorked = 14, 15
	// pressedFor is how long a replica repeats that a credential is pressed.
	pressedFor = 100 * time.Millisecond
)

// saysPressed is wire.ShardSearchRequest.Pressed, as it follows a search's user.
var saysPressed = protowire.AppendVarint(protowire.AppendTag(nil, 95, protowire.VarintType), 1)

// pressures has when each credential was last said to ask a gateway for more than it can answer.
type pressures map[string]time.Time

// note takes what follows a search's user, and reports whether its credential is pressed.
func (p pressures) note(credential, rest []byte, now time.Time) bool {
	last, known := p[string(credential)]
	if !bytes.HasPrefix(rest, saysPressed) {
		return known && now.Sub(last) < pressedFor
	}
	if !known {
		maps.DeleteFunc(p, func(_ string, last time.Time) bool { return now.Sub(last) >= pressedFor })
	}
	p[string(credential)] = now
	return true
}

// replyWithLoad is reply, and adds how much of the call's time was not queueing.
func (c *call) replyWithLoad(resp []byte, err error) {
	if err != nil {
		c.reply(nil, err)
		return
	}
	if c.pressed {
		resp = protowire.AppendVarint(protowire.AppendTag(resp, fieldPressed, protowire.VarintType), 1)
	}
	worked := max(1, (time.Since(c.arrived) - c.queued).Microseconds())
	c.reply(protowire.AppendVarint(protowire.AppendTag(resp, fieldWorked, protowire.VarintType), uint64(worked)), nil)
}
