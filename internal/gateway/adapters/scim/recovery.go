package scim

import (
	"encoding/json"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file has what a catch-up needs to know of the directory's keys, to merge two clusters' without losing a removal.

// A Standing is what a record says of its user's or group's access.
type Standing struct {
	// Name is the one that its memberships are under. It is empty if there is no record.
	Name   string
	Active bool
	// Groups has the first name of each group that it is directly in, by that group's id.
	Groups map[string]string
}

// StandingOf takes the value of a keys.DirectoryRecordKey. A damaged one counts as absent.
func StandingOf(stored []byte) Standing {
	var r record
	if json.Unmarshal(stored, &r) != nil || len(r.Names) == 0 {
		return Standing{}
	}
	return Standing{Name: r.Names[0], Active: r.Attributes["active"] != false, Groups: r.Groups}
}

// ParseRecordKey undoes keys.DirectoryRecordKey.
func ParseRecordKey(key []byte) (id string, ok bool) {
	return strings.CutPrefix(string(key), string(keys.DirectoryRecordKey("")))
}

// ParseMemberKey takes a key by which a group finds one of its members, and returns their ids.
func ParseMemberKey(key []byte) (group, member string, ok bool) {
	rest, ok := strings.CutPrefix(string(key), strings.TrimSuffix(string(memberKey("", "")), "/"))
	group, member, _ = strings.Cut(rest, "/")
	return group, member, ok
}

// DescribedRecord returns the id of the record that a key says something of, which is true only beside that record's
// value: its name, its external id, or its deletion. It returns "" for any other key.
func DescribedRecord(key, value []byte) (id string) {
	switch kind, rest, _ := strings.Cut(string(keys.Name(key)), "/"); kind {
	case "n", "x":
		return string(value)
	case "d":
		return rest
	}
	return ""
}

// standIns returns those of a user's groups in which a catch-up has put her only for their walls. The directory may have
// taken her out before that, when no record here had her. So only its next word on the group grants anything, and no rename.
func (s *step) standIns(user string, groups []string) (map[string]bool, error) {
	req := &wire.GetRequest{}
	for _, group := range groups {
		key := keys.FactKey(user, keys.MemberOf, group)
		req.Keys = append(req.Keys, key, keys.PinKey(key))
	}
	found, err := s.store.Read(s.ctx, req)
	values := map[string][]byte{}
	for _, op := range found {
		values[string(op.Key)] = op.Value
	}
	standIns := map[string]bool{}
	for _, group := range groups {
		key, pin := keys.FactKey(user, keys.MemberOf, group), &wire.PermissionPin{}
		fact, _ := keys.ParseFact(key, values[string(key)])              // the store wrote it
		_ = pin.UnmarshalVT(values[string(keys.PinKey(key))])            // and this
		isHeldBack := pin.Closed && !slices.Contains(pin.Agreed, Source) // which the new name will be too, and listed
		standIns[group] = fact.WallsOnly && !isHeldBack && slices.Contains(strings.Split(fact.Sources(), ","), Source)
	}
	return standIns, err
}
