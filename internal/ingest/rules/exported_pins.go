package rules

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// An export has each pin whole, in a row that only the store reads. Every step for that slot carries it,
// so that the load's own steps leave no trace in it, wherever the load is cut off.

// An exportedPin has a rule that names its slot.
type exportedPin struct {
	Rule
	encoded []byte
}

const pinSuffix = "_pin"

var pinRelations = map[string]Relation{
	"viewer" + pinSuffix: Viewer, "member" + pinSuffix: Member, "parent" + pinSuffix: Parent, "level" + pinSuffix: Level,
	keys.ViewerUntil + pinSuffix: ViewerEnd, keys.MemberUntil + pinSuffix: MemberEnd,
}

// barePin is that of a revocation which no feed has had a word on. The revocation's row says as much.
var barePin, _ = (&wire.PermissionPin{Closed: true}).MarshalVT()

// sealPin adds a checksum, since a pin that is cut short may still be read, and hold back fewer.
func sealPin(encoded []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(slices.Clip(encoded), crc32.ChecksumIEEE(encoded)))
}

// pinRows has in its last cells the viewer or member and a tilde, if there is one, and then the pin.
func (s *State) pinRows() (rows []ExportedRow) {
	if !s.DatesMissingRows { // the cluster's protocol is too early to load them
		return nil
	}
	for _, pin := range s.pins {
		cell := sealPin(pin.encoded)
		if !pin.Relation.single() {
			cell = pin.Subject + "~" + cell
		}
		if isImplied := bytes.Equal(pin.encoded, barePin) && !pin.Relation.single() && s.isRevoked(pin.Rule); !isImplied && !pin.IsHold() {
			rows = append(rows, ExportedRow{pin.Object, pin.Relation.String() + pinSuffix, cell})
		}
	}
	return rows
}

func (s *Set) addPin(object string, relation Relation, cell string) error {
	tilde := strings.LastIndexByte(cell, '~')
	pin, sealed := &exportedPin{Rule: Rule{Object: object, Relation: relation, Subject: cell[:max(tilde, 0)]}}, cell[tilde+1:]
	decoded, _ := base64.RawURLEncoding.DecodeString(sealed)
	if pin.encoded = decoded[:max(len(decoded)-crc32.Size, 0)]; len(pin.encoded) == 0 || sealPin(pin.encoded) != sealed {
		return errors.New("this pin has been changed or cut short: export it again")
	}
	if relation == Parent {
		pin.Subject = "folder:" + keys.AnyFolder
	}
	change := pin.alone().Change()
	if err := errors.Join(validate.PermissionChange(change), validate.ExportedPin(change)); err != nil {
		return err
	}
	if other := s.pinOf(pin.Rule); other != nil && !bytes.Equal(other.encoded, pin.encoded) {
		return errors.New("an earlier row has another pin for the same rule: load one export at a time")
	}
	s.exported.pins[pin.slot()] = pin
	return nil
}

// alone returns the step that changes nothing but the pin.
func (p *exportedPin) alone() Step { return Step{Rule: p.Rule, Remove: true, Relayed: true, pin: p} }

func (s *Set) pins() map[slot]*exportedPin {
	if s.exported == nil {
		return nil
	}
	return s.exported.pins
}

// AsksNothing reports whether the set has no rule, revocation or pin.
func (s *Set) AsksNothing() bool { return s.Rows()+len(s.pins()) == 0 }

func (s *Set) pinOf(r Rule) *exportedPin { return s.pins()[r.slot()] }

// endsAgreement reports whether a revocation that comes without a pin, and so stands against every feed, finds one here that has agreed.
func (d *Diff) endsAgreement(revocation Rule) bool {
	var pin wire.PermissionPin
	now := d.current.pins[revocation.slot()]
	return now != nil && d.wanted.pinOf(revocation) == nil && pin.UnmarshalVT(now.encoded) == nil && len(pin.Agreed) > 0
}

// wantPins gives the files' pins to the steps, and a step to each other pin that the store lacks.
func (d *Diff) wantPins() {
	left := maps.Clone(d.wanted.pins())
	if len(left) == 0 {
		return
	}
	for _, steps := range [][]Step{d.Steps, d.claims} {
		for i := range steps {
			steps[i].pin = d.wanted.pinOf(steps[i].Rule)
			delete(left, steps[i].slot())
		}
	}
	for _, pin := range slices.SortedFunc(maps.Values(left), func(a, b *exportedPin) int { return CompareRules(a.Rule, b.Rule) }) {
		isElsewhere := pin.Relation == Parent && d.current.parentOf(pin.Object) != d.wanted.parentOf(pin.Object)
		if now := d.current.pins[pin.slot()]; !isElsewhere && (now == nil || !bytes.Equal(now.encoded, pin.encoded)) {
			d.claims = push(d.claims, pin.alone())
		}
	}
}
