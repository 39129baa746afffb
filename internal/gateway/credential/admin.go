package credential

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// AdminKeysFormat is the format of the wire.AdminKeys that this release reads and writes.
const AdminKeysFormat = 1

// ParseAdminKeys reads the record under keys.AdminKeysKey. It returns nil if there is none.
func ParseAdminKeys(value []byte) (*wire.AdminKeys, error) {
	if len(value) == 0 {
		return nil, nil
	}
	adminKeys := &wire.AdminKeys{}
	if err := adminKeys.UnmarshalVT(value); err != nil || adminKeys.Format != AdminKeysFormat {
		return nil, fmt.Errorf("the record %s is damaged, or a later release's (format %d)",
			keys.Name(keys.AdminKeysKey), adminKeys.Format)
	}
	return adminKeys, nil
}

// adminKeys is what a gateway knows of the admin key. Until the first rotation, that is the key in
// its own file. From then on it is a record that both stores have, so that either can confirm it.
type adminKeys struct {
	// file is cluster.Config.AdminKeyHash, as it was when the gateway started.
	file []byte
	// path is that of AdminKeysFile, or empty.
	path string

	mu       sync.RWMutex
	encoded  []byte
	recorded *wire.AdminKeys
	unsaved  bool
}

// learn keeps a copy of the record, unless it has seen a newer one.
func (a *adminKeys) learn(value []byte) error {
	a.mu.RLock()
	known := !a.unsaved && (len(value) == 0 || bytes.Equal(value, a.encoded))
	a.mu.RUnlock()
	if known {
		return nil
	}
	adminKeys, err := ParseAdminKeys(value)
	a.mu.Lock()
	defer a.mu.Unlock()
	if adminKeys.GetGeneration() > a.recorded.GetGeneration() {
		a.encoded, a.recorded = value, adminKeys
		a.save()
	} else if a.unsaved {
		a.save()
	}
	return err
}

// judge says whether a key works or has been replaced. Comparing hashes needs no constant time.
func (a *adminKeys) judge(hash []byte) (valid, ended bool) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.recorded == nil {
		return bytes.Equal(hash, a.file), false
	}
	return cluster.HasHash(a.recorded.Valid, hash), cluster.HasHash(a.recorded.Ended, hash)
}

// checkFile refuses every admin key if the file was replaced by hand, which may have been meant to end the old key.
func (a *adminKeys) checkFile() error {
	if valid, ended := a.judge(a.file); valid || ended {
		return nil
	}
	return refusal.Unavailable(refusal.WrongSecret, "the admin key that this gateway's bundle names has never been the "+
		"cluster's, so it accepts none: give it a new bundle and restart it, or run picket rotate admin-key")
}

func errAdminKeyReplaced() error { return errInvalid("this admin key has been replaced") }

// openAdmin looks at fresh records before it refuses what may be a new key.
func (d *Authenticator) openAdmin(ctx context.Context, secret string, hash []byte) (*Caller, error) {
	valid, ended := d.admin.judge(hash)
	if !valid && !ended && strings.HasPrefix(secret, cluster.AdminKeyPrefix) {
		if err := d.refreshAdmin(ctx); err != nil {
			return nil, err
		}
		valid, ended = d.admin.judge(hash)
	}
	switch {
	case valid:
		return &Caller{Name: Admin, Scopes: []string{Admin}, hash: hash}, nil
	case ended:
		return nil, errAdminKeyReplaced()
	default:
		return nil, errInvalid("unknown key")
	}
}

func (d *Authenticator) refreshAdmin(ctx context.Context) error {
	copies, err := d.records.FreshAdminKeys(ctx)
	for _, value := range copies {
		err = cmp.Or(err, d.admin.learn(value))
	}
	return err
}

// learnRecentAdminKeys reads both copies, since either store may have lost writes.
func (d *Authenticator) learnRecentAdminKeys() error {
	copies := d.records.RecentAdminKeys()
	return cmp.Or(d.admin.learn(copies[0]), d.admin.learn(copies[1]))
}

func (d *Authenticator) confirmAdmin(c *Caller) error {
	if err := d.learnRecentAdminKeys(); err != nil {
		return err
	}
	if valid, _ := d.admin.judge(c.hash); !valid {
		return errAdminKeyReplaced()
	}
	return d.admin.checkFile()
}

// ReportAdminKeys says in a gateway's status which admin keys it accepts, and returns why it accepts none.
func (d *Authenticator) ReportAdminKeys(status *wire.NodeStatus) error {
	d.admin.mu.RLock()
	status.AdminKeyFile, status.AdminKeyRecord = d.admin.file, d.admin.encoded
	d.admin.mu.RUnlock()
	if err := d.learnRecentAdminKeys(); err != nil {
		return err
	}
	if err := d.admin.checkFile(); err != nil {
		return err
	}
	d.admin.mu.RLock()
	defer d.admin.mu.RUnlock()
	if status.AdminKeys = slices.Clone(d.admin.recorded.GetValid()); d.admin.recorded == nil {
		status.AdminKeys = [][]byte{d.admin.file}
	}
	return nil
}
