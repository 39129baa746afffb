// Package memo keeps on disk what has been made of files, so that none is parsed or converted twice.
//
// An entry is found by its file's bytes, and encrypted with a key that comes from them. So it gives its text only to
// somebody who has that very file, or can guess all its bytes. No entry is deleted for its file's sake, and a purge's receipt says so.
// A store is disposable. Whatever goes wrong with it only costs the work again, so it reports no errors.
package memo

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/snappy"
)

// A Key stands for a file's bytes, and for how they are read. It is as secret as the file.
type Key [sha256.Size]byte

// KeyOf returns the key for one way of reading some bytes.
func KeyOf(way string, data []byte) Key {
	hash := sha256.New()
	fmt.Fprintf(hash, "picket memo 1 %q", way)
	hash.Write(data)
	return Key(hash.Sum(nil))
}

// A Store is a folder. The empty one keeps nothing. Several processes may share one.
type Store string

// Only returns the store of some name in a folder, and deletes the other stores there. The folder may be one of the user's.
func Only(folder, name string) Store {
	const prefix = "picket-memo-"
	name = prefix + name
	others, _ := os.ReadDir(folder)
	for _, other := range others {
		if other.Name() != name && strings.HasPrefix(other.Name(), prefix) {
			_ = os.RemoveAll(filepath.Join(folder, other.Name()))
		}
	}
	return Store(filepath.Join(folder, name))
}

func (s Store) entry(key Key) (path string, _ cipher.AEAD) {
	name := sha256.Sum256(key[:])
	block, _ := aes.NewCipher(key[:]) // these two fail only for a key of another size
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	return filepath.Join(string(s), hex.EncodeToString(name[:1]), hex.EncodeToString(name[1:16])), seal
}

// Get returns nil for an entry that is absent or damaged.
func (s Store) Get(key Key) []byte {
	if s == "" {
		return nil
	}
	path, seal := s.entry(key)
	sealed, _ := os.ReadFile(path)
	packed, err := seal.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil
	}
	value, _ := snappy.Decode(nil, packed)
	return value
}

// Put reports whether it has kept the value. An entry that is half written fails its seal.
func (s Store) Put(key Key, value []byte) bool {
	if s == "" {
		return false
	}
	path, seal := s.entry(key)
	return os.MkdirAll(filepath.Dir(path), 0o700) == nil && os.WriteFile(path, seal.Seal(nil, nil, snappy.Encode(nil, value), nil), 0o600) == nil
}
