package permissions

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// IsAboutNames reports whether a key is a link, a spelling or an index of those. No fact implies these, so a catch-up
// copies them. It leaves out whose parent a new id has taken: that parent stays a person's, which lets in no feed.
func IsAboutNames(key []byte) bool {
	return slices.ContainsFunc([]string{forwardPrefix, oldUserPrefix, oldGroupPrefix, spellingPrefix}, func(prefix string) bool {
		return bytes.HasPrefix(key, keys.Derived.Key(prefix))
	})
}

// OldNameKey returns the key that must exist while a user or group has a link, or nil for any other id.
func (f Forward) OldNameKey() []byte {
	if !isPrincipal(f.From) {
		return nil
	}
	return oldNameKey(f.From)
}

// WithoutGrants returns the value of a Forward that closes as much as one with the given value, and carries no parent.
func (f Forward) WithoutGrants(value []byte) []byte {
	if isPrincipal(f.From) {
		return value
	}
	kind := max(parseLinkKind(value), guessedLink)
	if len(value) > 1 { // its questions follow
		return append([]byte{byte(kind)}, value[1:]...)
	}
	return linkValue(kind)
}

// A Spelling says that a user whom the directory knows by Name has Other too.
type Spelling struct{ Name, Other string }

// Key is that of the link from the directory's name.
func (s Spelling) Key() []byte { return indexKey(spellingPrefix, s.Name, s.Other) }

// ParseSpelling reports false unless the record is such a link.
func ParseSpelling(key, value []byte) (Spelling, bool) {
	name, other, ok := parseIndexKey(spellingPrefix, key)
	return Spelling{Name: name, Other: other}, ok && len(value) > 0
}
