package scim

import (
	"bytes"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/keys"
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
	isTheirs, err := s.claim(keys.DirectoryHolderKey(name), r.id)
	if err != nil {
		return err
	}
	s.takeName(name, !isTheirs)
	if !isTheirs {
		if err := s.takeLeaversSpellings(name); err != nil {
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
		for _, group := range slices.Sorted(maps.Values(r.Groups)) {
			s.join(name, group)
			s.leave(old, group).Missing = true // or it would be forwarded to the new name
		}
	}
	r.Former = slices.DeleteFunc(append(r.Former, r.Names...), func(former string) bool { return former == name })
	r.Names = []string{name}
	return nil
}

// takeLeaversSpellings is for a name whose last holder, if deleted, may have had it in another case.
func (s *step) takeLeaversSpellings(name string) error {
	key := keys.DirectoryHolderKey(name)
	if last, err := s.records(string(s.read[string(key)])); err != nil || len(last) > 0 {
		return err
	}
	spellings, err := s.store.Spellings(s.ctx, name, true)
	for _, spelling := range spellings {
		if bytes.Equal(keys.DirectoryHolderKey(spelling), key) {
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
	for _, name := range append(doubtful, r.Names[0]) {
		s.suspend(name)
	}
	for _, name := range r.Former {
		if holder, err := s.holder(name); err != nil {
			return err
		} else if holder == r.id {
			s.suspend(name)
		}
	}
	return nil
}

// linkSpellings passes over the names that are, or were, somebody else's in the directory. Where there is
// such a lookalike, nobody can tell whose the remaining names are, and it returns them as doubtful.
func (s *step) linkSpellings(r *record, spellings []string) (doubtful []string, _ error) {
	name := r.Names[0]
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
