package keys

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"larkmoor.example/picket/internal/schema/wire"
)

// A departure is what a path said when a document or folder left it: see journal/departures.md.
// These kinds of fact came with wire.RulesProtocol.
const (
	// Departure is a restriction of a document or folder. Its target names a Frozen that has a wire.Departure.
	Departure Relation = 'd'
	// Frozen has no target. Its owner is a FrozenName, and its value a wire.Frozen.
	Frozen Relation = 'f'
	// Leaver is a user's or group's. Its target is a group that it has left, or its earlier name.
	// The value has the epoch of that, as an end has its time.
	Leaver Relation = 'x'
)

// DepartureRelation is how the API spells the relation of a departure, and of a line that picket lift lists for some.
const DepartureRelation = "departure"

// Everyone is whom the revoked parent of a folder excludes. No rule can name it.
const Everyone = "user:*"

// LeavingSuffix ends the name of a temporary wall that keeps nobody out. With it, a load of several writes says what it
// is about to move, which takes its departures then.
const LeavingSuffix = "-leaving"

// These begin the owners of facts that are nobody's. Like any that are not of a document or folder, they lie in Principals.
const frozenPrefix, linePrefix = "frozen:", "departed:"

const frozenHashSize = 16

// IsOfDepartures reports whether facts of this kind are part of departures. No listing of permissions has those.
func (r Relation) IsOfDepartures() bool { return r == Departure || r == Frozen || r == Leaver }

// FrozenName returns the name of an encoded wire.Frozen.
func FrozenName(encoded []byte) string {
	sum := sha256.Sum256(encoded)
	return frozenPrefix + hex.EncodeToString(sum[:frozenHashSize])
}

// IsFrozenName reports whether FrozenName could have made a name.
func IsFrozenName(name string) bool {
	return strings.HasPrefix(name, frozenPrefix) && len(name) == len(frozenPrefix)+2*frozenHashSize
}

// FrozenKey holds the wire.Frozen with a name.
func FrozenKey(name string) []byte { return FactKey(name, Frozen, "") }

// AllFrozenPrefix begins every FrozenKey.
var AllFrozenPrefix = func() []byte {
	prefix := FactPrefix(FrozenName(nil))
	return prefix[:len(prefix)-2*frozenHashSize]
}()

// LineKey stands for one revocation or end in all the departures that have it. Only its pin is stored, which lists it.
func LineKey(holder, principal string) []byte {
	return FactKey(linePrefix+holder, Departure, principal)
}

// WholeDeparture returns a departure with its rules, less those that are lifted. get returns the value of a key, or nil.
func WholeDeparture(name string, get func(key []byte) []byte) (*wire.WholeDeparture, error) {
	r := frozenReader{get: get}
	whole := r.whole(r.read(name).GetDeparture())
	return whole, r.err
}

// WaitingPrefix is followed, in the bucket Derived, by the length and name of a withheld document or folder. The value is
// a wire.Leaving with the drafts of the departures that wait for its release. The digit is the format's version.
const WaitingPrefix = "Withheld1/"

// WaitingKeys begins all of those keys.
var WaitingKeys = Derived.Key(WaitingPrefix)

// WaitingKey is that of one document or folder.
func WaitingKey(object string) []byte {
	return append(binary.AppendUvarint(Derived.Key(WaitingPrefix), uint64(len(object))), object...)
}

// WaitingDepartures reads one of those keys, as WholeDeparture does. Another cluster is given them as if they were due.
func WaitingDepartures(op *wire.Op, get func(key []byte) []byte) (object string, all []*wire.WholeDeparture, _ error) {
	rest := bytes.TrimPrefix(op.GetKey(), WaitingKeys)
	_, size := binary.Uvarint(rest)
	var waiting wire.Leaving
	r := frozenReader{get: get, err: waiting.UnmarshalVT(op.GetValue())}
	for _, draft := range waiting.Drafts {
		all = append(all, r.whole(draft.Departure))
	}
	return string(rest[max(size, 0):]), all, r.err
}

type frozenReader struct {
	get func(key []byte) []byte
	err error
}

func (r *frozenReader) read(name string) *wire.Frozen {
	record := &wire.Frozen{}
	if value := r.get(FrozenKey(name)); len(value) == 0 || record.UnmarshalVT(value) != nil {
		r.err = fmt.Errorf("the record %s of a departure is missing or damaged", name)
	}
	return record
}

func (r *frozenReader) whole(departure *wire.Departure) *wire.WholeDeparture {
	whole := &wire.WholeDeparture{}
	for _, name := range departure.GetExclusions() {
		if standing := wire.LayersOf(name, r.read).Flat(); len(standing.Rules) > 0 {
			whole.Exclusions = append(whole.Exclusions, standing)
		}
	}
	for _, name := range departure.GetViewers() {
		whole.Viewers = append(whole.Viewers, wire.LayersOf(name, r.read).Flat())
	}
	return whole
}

// UntracedFolder holds nothing. Its departures are those of all the folders that a thing may have left unrecorded, under release 0.3.0.
const UntracedFolder = "folder:picket-restored"
