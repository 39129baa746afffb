package scim

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// followUser makes the permissions follow a user's name, and whether they are active.
// The store does to a user's other spellings what the directory does to its name for them.
func (s *step) followUser(r *record, before object) error {
	name := "user:" + r.Attributes.text("userName")
	isNewName := !slices.Equal(r.Names, []string{name})
	if isNewName {
		if err := s.nameUser(r, name); err != nil {
			return err
		}
	}
	switch {
	case r.Attributes["active"] == false:
		return s.suspendUser(r)
	case isNewName || before["active"] == false:
		spellings, err := s.store.Spellings(s.ctx, name, isNewName)
		if err != nil && isNewName {
			return err
		}
		_, err = s.linkSpellings(r, spellings)
		s.resume(name)
		return err
	}
	return nil
}

func (s *step) nameUser(r *record, name string) error {
	wasAnothers, err := s.wasAnothers(r, name)
	if err != nil {
		return err
	}
	s.put(keys.DirectoryHolderKey(name), r.id)
	s.takeName(name, wasAnothers)
	if wasAnothers {
		if err := s.takeLeaversSpellings(r, name); err != nil {
			return err
		}
		s.suspend(name).Source = keys.ByHand // it has the last holder's grants, so a person must let the newcomer in
		if err := s.revokeKeys(r, name); err != nil {
			return err
		}
	}
	for _, old := range r.Names {
		if err := s.suspendUser(r); err != nil {
			return err
		}
		s.vacate(old, name)
		if isSameButForCase(old, name) {
			r.Spelling = old
		}
		groups := slices.Sorted(maps.Values(r.Groups))
		standIns, err := s.standIns(old, groups)
		if err != nil {
			return err
		}
		for _, group := range groups {
			if standIns[group] {
				s.joinForWalls(name, group)
			} else {
				s.join(name, group)
			}
			s.leave(old, group).Missing = true // or it would be forwarded to the new name
		}
	}
	r.Former = slices.DeleteFunc(append(r.Former, r.Names...), func(former string) bool { return former == name })
	r.Names = []string{name}
	return nil
}

// wasAnothers reports whether a name may have another user's grants, in this or another case.
// One that nobody has held may, if it was suspended as a spelling of theirs.
func (s *step) wasAnothers(r *record, name string) (bool, error) {
	if holder, err := s.holder(name); err != nil || holder != "" {
		return holder != r.id || slices.Contains(r.Foreign, name), err
	}
	spellings, err := s.store.Spellings(s.ctx, name, r.Attributes["active"] != false)
	if err != nil && r.Attributes["active"] != false { // a deactivation waits for nothing
		return false, err
	}
	hasLookalike, suspensions := false, [][]byte{keys.FactKey(name, keys.Suspended, "")}
	for _, spelling := range spellings {
		holder, err := s.holder(spelling)
		if err != nil {
			return false, err
		}
		hasLookalike = hasLookalike || holder != "" && holder != r.id
		if isSameButForCase(spelling, name) {
			suspensions = append(suspensions, keys.FactKey(spelling, keys.Suspended, ""))
		}
	}
	if !hasLookalike {
		return false, nil
	}
	found, err := s.store.Read(s.ctx, &wire.GetRequest{Keys: suspensions})
	return slices.ContainsFunc(found, func(op *wire.Op) bool {
		fact, _ := keys.ParseFact(op.Key, op.Value) // the store wrote it
		return slices.Contains(strings.Split(fact.Sources(), ","), Source)
	}), err
}

func isSameButForCase(a, b string) bool {
	return bytes.Equal(keys.DirectoryHolderKey(a), keys.DirectoryHolderKey(b))
}

// takeLeaversSpellings is for a name that its last holder may have had in another case.
// Unless they have been deleted, that one goes on leading to them.
func (s *step) takeLeaversSpellings(r *record, name string) error {
	r.Foreign = slices.DeleteFunc(r.Foreign, func(foreign string) bool { return foreign == name })
	last, err := s.records(string(s.read[string(keys.DirectoryHolderKey(name))]))
	if err != nil || len(last) > 0 && last[0].id == r.id {
		return err
	}
	if len(last) > 0 {
		for _, former := range slices.Concat(last[0].Former, last[0].Foreign) {
			if former != name && isSameButForCase(former, name) && !slices.Contains(r.Former, former) {
				r.Foreign = append(r.Foreign, former)
			}
		}
		return nil
	}
	spellings, err := s.store.Spellings(s.ctx, name, true)
	for _, spelling := range spellings {
		if isSameButForCase(spelling, name) {
			s.takeName(spelling, true)
		}
	}
	return err
}

// suspendUser waits for nothing. If the gateway can't list names just now, it goes by the spellings that the store has linked.
func (s *step) suspendUser(r *record) error {
	spellings, _ := s.store.Spellings(s.ctx, r.Names[0], false)
	doubtful, err := s.linkSpellings(r, spellings)
	if err != nil {
		return err
	}
	names, err := s.namesHeldBy(r)
	for _, name := range append(doubtful, names...) {
		s.suspend(name)
	}
	return err
}

// namesHeldBy returns a record's first name, and the former ones that nobody else has taken.
func (s *step) namesHeldBy(r *record) ([]string, error) {
	names := []string{r.Names[0]}
	for _, name := range r.Former {
		if holder, err := s.holder(name); err != nil {
			return nil, err
		} else if holder == r.id {
			names = append(names, name)
		}
	}
	return names, nil
}

// linkSpellings passes over the names that are, or were, somebody else's in the directory. Where there is
// such a lookalike, nobody can tell whose the remaining names are, and it returns them as doubtful.
func (s *step) linkSpellings(r *record, spellings []string) (doubtful []string, _ error) {
	name := r.Names[0]
	if !isSameButForCase(name, keys.PlainForm(name)) {
		s.put(keys.DirectoryFormKey(name), name)
	}
	if r.Spelling != "" {
		s.takeName(r.Spelling, false) // it was linked as an old name is
		spellings, r.Spelling = append(spellings, r.Spelling), ""
	}
	hasLookalike := false
	for _, spelling := range spellings {
		switch holder, err := s.holder(spelling); {
		case err != nil:
			return nil, err
		case holder == r.id:
			s.equate(spelling, name)
		case holder == "":
			doubtful = append(doubtful, spelling)
		default:
			hasLookalike = true
		}
	}
	if hasLookalike {
		return doubtful, nil
	}
	for _, spelling := range doubtful {
		s.equate(spelling, name)
	}
	return nil, nil
}

// holder returns the id of whoever has, or last had, a name, or "".
func (s *step) holder(name string) (string, error) {
	key := keys.DirectoryHolderKey(name)
	if id, ok := s.written[string(key)]; ok {
		return string(id), nil
	}
	err := s.fetch(key)
	return string(s.read[string(key)]), err
}

// forgetUser keeps a deleted user's name, so that a spelling of it that turns up later is suspended too.
func (s *step) forgetUser(r *record) error {
	s.put(keys.DirectoryLeaverKey(r.id), r.Names[0])
	if err := s.revokeKeys(r, r.Names[0]); err != nil {
		return err
	}
	return s.suspendUser(r)
}

// revokeKeys ends the keys that search as a user, since they would search as whoever has the name next.
func (s *step) revokeKeys(r *record, name string) error {
	writes, err := credential.RevocationsOf(s.ctx, s.store.Read, func(user string) bool {
		if keys.Folded("user:"+user) != keys.Folded(name) {
			return false
		}
		holder, _ := s.holder("user:" + user) // if it is unknown, the key goes
		return holder == "" || holder == r.id
	})
	for _, write := range writes {
		s.read[string(write.Key)], s.written[string(write.Key)] = write.Expected, write.Value
	}
	return err
}
