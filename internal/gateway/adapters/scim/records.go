// Package scim lets a directory, such as Entra or Okta, keep Picket's users and groups current (RFC 7644).
//
// It is one source of permissions, and so owns only what it wrote. Each resource has a record in the permission
// store, which changes in the same step as the memberships and suspensions that follow from it.
package scim

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	scimerrors "github.com/elimity-com/scim/errors"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Source is what the directory's permissions are recorded as coming from.
const Source = keys.DirectorySource

const recordFormat = 1

// A Store is the permission store, for the caller of a request.
type Store interface {
	// Read covers every write that was acknowledged before the call.
	Read(ctx context.Context, req *wire.GetRequest) ([]*wire.Op, error)
	// Write applies both lists as one step.
	Write(ctx context.Context, changes []*picketv1.PermissionChange, records []*wire.RawWrite_Entry) error
	// Spellings returns the known names that differ from one only in case, Unicode form or spaces.
	// Unless it may wait, it can lack those of the latest writes.
	Spellings(ctx context.Context, name string, mayWait bool) ([]string, error)
	// BeginListing returns once the request may read every user or group.
	BeginListing(ctx context.Context) error
}

// A record is a user or a group.
type record struct {
	Format     int       `json:"format"`
	Kind       string    `json:"kind"`
	Attributes object    `json:"attributes"`
	Created    time.Time `json:"created"`
	Modified   time.Time `json:"modified"`
	// Names are Picket's, as "type:id". A user has one. A group's members are kept under its first,
	// and that group is a member of each name that it has had since, so rules on any of them hold.
	Names []string `json:"names"`
	// Former are a user's earlier names. A person may have resumed one.
	Former []string `json:"former,omitempty"`
	// Foreign are other users' earlier names that differ from one of this user's only in case.
	Foreign []string `json:"foreign,omitempty"`
	// Spelling is another spelling of a user's that is still linked as an old name is. Release 0.1.2 stored one.
	Spelling string `json:"spelling,omitempty"`
	// Groups has the first name of each group that it is directly in, by that group's id.
	Groups map[string]string `json:"groups"`

	id string
}

// These make the keys of keys.Directory that only this package reads. Each holds an id.
func memberKey(group, id string) []byte { return keys.Directory.Key("m/" + group + "/" + id) }
func nameKey(k kind, name string) []byte {
	return keys.Directory.Key("n/" + k.name + "/" + strings.ToLower(name))
}

// listKey holds nothing. It stands for all who aren't in a group: a whole list closes it, and an addition opens it.
func listKey(group string) []byte { return keys.Directory.Key("l/" + group) }

// deletedKey says that a name's last group was deleted.
func deletedKey(name string) []byte { return keys.Directory.Key("t/" + strings.ToLower(name)) }

func externalKey(k kind, external, id string) []byte {
	return keys.Directory.Key(fmt.Sprintf("x/%s/%q/%s", k.name, external, id))
}

// A step reads some keys, and then writes them if none has changed.
//
// It is late if something that it would open has been closed since its request arrived.
// So a request writes whatever it says is closed, even if that was closed already.
type step struct {
	ctx     context.Context
	store   Store
	read    map[string][]byte
	written map[string][]byte // nil deletes
	changes []*picketv1.PermissionChange
	// guarded, unless it is nil, has the only keys whose change by a later request makes the step late.
	// The store guards each membership and suspension as well, whoever changes it.
	guarded map[string]bool
	// closesNothing says that the keys that it writes make no other request late.
	closesNothing bool
}

// guardOnly is for a step that gives no access through the other keys that it writes.
func (s *step) guardOnly(guarded ...[]byte) {
	s.guarded = map[string]bool{}
	for _, key := range guarded {
		s.guard(key)
	}
}

// guard adds to the keys of guardOnly.
func (s *step) guard(key []byte) { s.guarded[string(key)] = true }

// inOneStep runs work again for as long as other requests get in first.
func inOneStep(ctx context.Context, store Store, work func(*step) error) error {
	for {
		s := &step{ctx: ctx, store: store, read: map[string][]byte{}, written: map[string][]byte{}}
		if err := work(s); err != nil || len(s.written) == 0 {
			return err
		}
		var entries []*wire.RawWrite_Entry
		for _, key := range slices.Sorted(maps.Keys(s.written)) {
			value := s.written[key]
			entries = append(entries, &wire.RawWrite_Entry{
				Key: []byte(key), Value: value, Delete: value == nil, Expected: s.read[key],
				OpensNothing: s.guarded != nil && !s.guarded[key], ClosesNothing: s.closesNothing,
			})
		}
		if err := store.Write(ctx, s.changes, entries); refusal.ReasonOf(err) != refusal.Conflict {
			return err
		}
	}
}

// fetch reads the keys that have not been read yet. An absent one is then empty.
func (s *step) fetch(wanted ...[]byte) error {
	wanted = slices.DeleteFunc(wanted, func(key []byte) bool { return s.read[string(key)] != nil })
	if len(wanted) == 0 {
		return nil
	}
	found, err := s.store.Read(s.ctx, &wire.GetRequest{Keys: wanted})
	for _, key := range wanted {
		s.read[string(key)] = []byte{}
	}
	for _, op := range found {
		s.read[string(op.Key)] = op.Value
	}
	return err
}

// idsUnder returns the values of the keys with a prefix, in the keys' order.
func (s *step) idsUnder(prefix []byte) (ids []string, _ error) {
	found, err := s.store.Read(s.ctx, &wire.GetRequest{Prefixes: [][]byte{prefix}})
	for _, op := range found {
		ids = append(ids, string(op.Value))
	}
	return ids, err
}

// records leaves out the ids that have none.
func (s *step) records(ids ...string) (found []*record, _ error) {
	wanted := make([][]byte, len(ids))
	for i, id := range ids {
		wanted[i] = keys.DirectoryRecordKey(id)
	}
	if err := s.fetch(wanted...); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if stored := s.read[string(keys.DirectoryRecordKey(id))]; len(stored) > 0 {
			r := &record{id: id}
			if err := json.Unmarshal(stored, r); err != nil || r.Format != recordFormat {
				return nil, fmt.Errorf("the record of %s is damaged, or of a newer release", id)
			}
			found = append(found, r)
		}
	}
	return found, nil
}

func (s *step) record(k kind, id string) (*record, error) {
	found, err := s.records(id)
	if err != nil || len(found) == 0 || found[0].Kind != k.name {
		return nil, cmp.Or(err, error(scimerrors.ScimErrorResourceNotFound(id)))
	}
	return found[0], nil
}

func (s *step) put(key []byte, id string) { s.written[string(key)] = []byte(id) }
func (s *step) delete(key []byte)         { s.written[string(key)] = nil }

func (s *step) save(r *record) error {
	r.Format, r.Modified = recordFormat, time.Now().UTC()
	encoded, err := json.Marshal(r)
	s.written[string(keys.DirectoryRecordKey(r.id))] = encoded
	return err
}

// claim reports whether a key was free, or already the id's.
func (s *step) claim(key []byte, id string) (bool, error) {
	err := s.fetch(key)
	s.put(key, id)
	holder := string(s.read[string(key)])
	return holder == "" || holder == id, err
}
