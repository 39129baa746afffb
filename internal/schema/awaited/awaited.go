// Package awaited has the restrictions that wait for their documents, while a cluster is on hold.
//
// A recovered cluster lacks what was loaded in its gap. An operator who repeats that time's restrictions will thus name
// documents that only a later load brings. Each such restriction is noted in the version store, and is repeated by the put
// that brings its document, or else by picket release.
// Nothing is served meanwhile, so the order of an operator's steps doesn't matter.
package awaited

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Noted is the reason of a refusal whose restrictions picket release will repeat.
const Noted refusal.Reason = "NOTED"

// Promise tells an operator what becomes of a restriction that has been noted.
const Promise = "The cluster is on hold, so this is noted: run your loads, and picket release repeats it."

// TooLate says why a restriction couldn't be noted.
const TooLate = "nothing is noted, since picket release is running, or was interrupted: run this again once that has ended"

// Unfinalized says why nothing is noted while the last release's command, which knows no notes, can still lift the hold.
const Unfinalized = "the cluster is on hold, and notes nothing until picket upgrade finalize: run your loads, and then this again"

// A Kind is the command that made a restriction.
type Kind string

// The kinds are stored.
const (
	Hold       Kind = "hold"
	Expiry     Kind = "expire"
	Retraction Kind = "retract"
	Selection  Kind = "retract-selection"
	Purge      Kind = "purge"
)

// order has holds first, so that nothing erases what one of them is to keep.
var order = []Kind{Hold, Expiry, Retraction, Selection, Purge}

// A Restriction is of one document, or of those in one folder, or of those that meet some conditions. This is a stored format.
type Restriction struct {
	Kind     Kind   `json:"kind"`
	Document string `json:"document,omitempty"`
	// Version is a retraction's expected_version.
	Version *uint64   `json:"version,omitempty"`
	Chunks  []uint32  `json:"chunks,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	Reason  string    `json:"reason,omitempty"`
	// The next three are the flags of picket retract.
	Folders []string `json:"folders,omitempty"`
	Filters []string `json:"filters,omitempty"`
	Where   []string `json:"where,omitempty"`
	Also    []string `json:"also,omitempty"`
	Spare   []string `json:"spare,omitempty"`
	// Matched is a document that a selection has retracted already, if there is one.
	Matched string `json:"matched,omitempty"`
	// Left has the files that had left a selection's folder before it was noted.
	Left []string `json:"left,omitempty"`
}

// Entry notes the restriction. The same one always has the same key.
func (r Restriction) Entry() *wire.RawWrite_Entry {
	value, _ := json.Marshal(r) // strings, numbers and the API's times always encode
	r.Matched, r.Left = "", nil
	name, _ := json.Marshal(r)
	sum := sha256.Sum256(name)
	key := fmt.Appendf(nil, "%s%x", r.Prefix(), sum[:16])
	return &wire.RawWrite_Entry{Key: key, Value: value, OpensNothing: true, ClosesNothing: true}
}

// PrefixOf begins the keys of one document's notes.
func PrefixOf(document string) []byte { return keys.Under(keys.AwaitedPrefix, document+"\x00") }

// Prefix begins the keys of the notes that the restriction settles once it is applied: those of its document and kind,
// and for a hold its reason.
func (r Restriction) Prefix() []byte {
	return fmt.Appendf(PrefixOf(r.Document), "%s/%x/", r.Kind, sha256.Sum256([]byte(r.Reason)))
}

// Entries notes some restrictions, in a write that fails if a release has begun, which would miss them.
func Entries(restrictions ...Restriction) []*wire.RawWrite_Entry {
	entries := []*wire.RawWrite_Entry{{Key: keys.ReleasingKey, Expected: []byte{}, Delete: true}}
	for _, r := range restrictions {
		entries = append(entries, r.Entry())
	}
	return entries
}

// Parse reads the values of some entries, and returns their restrictions in the order in which they are to be repeated.
func Parse(values ...[]byte) ([]Restriction, error) {
	all := make([]Restriction, len(values))
	for i, value := range values {
		if err := json.Unmarshal(value, &all[i]); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b Restriction) int {
		return cmp.Or(slices.Index(order, a.Kind)-slices.Index(order, b.Kind), strings.Compare(a.Document, b.Document))
	})
	return all, nil
}

// String names the restriction as its command does.
func (r Restriction) String() string {
	words := []string{strings.TrimSuffix(string(r.Kind), "-selection")}
	add := func(flag string, values ...string) {
		for _, value := range values {
			words = append(words, fmt.Sprintf("%s%q", flag, value))
		}
	}
	if r.Kind != Selection {
		add("", r.Document)
	}
	add("--folder ", r.Folders...)
	add("--filter ", r.Filters...)
	add("--where ", r.Where...)
	if r.Version != nil {
		words = append(words, fmt.Sprint("--version ", *r.Version))
	}
	if len(r.Chunks) > 0 {
		words = append(words, fmt.Sprint("--chunks ", r.Chunks))
	}
	return strings.Join(words, " ")
}
