package permissions

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// A journal is a transaction that remembers what a request overwrites of the facts, their pins and the index of exclusions.
type journal struct {
	store.Txn
	earlier map[string]earlierValue
	// onlyPrincipals is for a request that moves nothing.
	onlyPrincipals, isEnded bool
}

type earlierValue struct {
	value   []byte
	existed bool
}

var belowKeys = keys.Derived.Key(belowPrefix)

func (j *journal) remember(key []byte) error {
	bucket := keys.BucketOf(key)
	isRead := bucket.HoldsFacts() || bucket == keys.Pinned || bucket == keys.Provisional || bytes.HasPrefix(key, belowKeys)
	if j.onlyPrincipals {
		isRead = bucket == keys.Principals
	}
	if _, isKnown := j.earlier[string(key)]; isKnown || !isRead || j.isEnded {
		return nil
	}
	if j.earlier == nil {
		j.earlier = map[string]earlierValue{}
	}
	value, existed, err := j.Get(key)
	j.earlier[string(key)] = earlierValue{value, existed}
	return err
}

func (j *journal) Set(key, value []byte) error {
	return errors.Join(j.remember(key), j.Txn.Set(key, value))
}

func (j *journal) Delete(key []byte) error { return errors.Join(j.remember(key), j.Txn.Delete(key)) }

// before ends the journal, and returns the transaction without the changes that were made until now.
func (j *journal) before() store.Txn {
	j.isEnded = true
	return &undone{Txn: j.Txn, earlier: j.earlier}
}

// undone is only for reading.
type undone struct {
	store.Txn
	earlier map[string]earlierValue
	// sorted has the keys of earlier. It is nil until it is needed.
	sorted []string
}

func (u *undone) Get(key []byte) ([]byte, bool, error) {
	if was, isChanged := u.earlier[string(key)]; isChanged {
		return was.value, was.existed, nil
	}
	return u.Txn.Get(key)
}

func (u *undone) changedUnder(prefix []byte) []string {
	if u.sorted == nil {
		u.sorted = slices.Sorted(maps.Keys(u.earlier))
	}
	first, _ := slices.BinarySearch(u.sorted, string(prefix))
	end := first
	for end < len(u.sorted) && strings.HasPrefix(u.sorted[end], string(prefix)) {
		end++
	}
	return u.sorted[first:end]
}

// HasPrefix is also true of a prefix that only the request has used. Its callers only spare themselves reads by it.
func (u *undone) HasPrefix(prefix []byte) (bool, error) {
	if len(u.changedUnder(prefix)) > 0 {
		return true, nil
	}
	return u.Txn.HasPrefix(prefix)
}

func (u *undone) Count(prefix []byte, most int) (n int, err error) {
	err = u.Scan(prefix, func(_, _ []byte) { n++ })
	return min(n, most), err
}

func (u *undone) Scan(prefix []byte, visit func(key, value []byte)) error {
	changed := u.changedUnder(prefix)
	visitFirstChanged := func() {
		if was := u.earlier[changed[0]]; was.existed {
			visit([]byte(changed[0]), was.value)
		}
		changed = changed[1:]
	}
	err := u.Txn.Scan(prefix, func(key, value []byte) {
		for len(changed) > 0 && changed[0] <= string(key) {
			visitFirstChanged()
		}
		if _, isChanged := u.earlier[string(key)]; !isChanged {
			visit(key, value)
		}
	})
	for len(changed) > 0 {
		visitFirstChanged()
	}
	return err
}
