package rotate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var errOvertaken = errors.New("the admin key in this directory has been replaced from elsewhere: " +
	"copy keys/admin.key from there, or run picket rotate admin-key")

// AdminKey makes a new admin key, and ends all others unless keepOld is set. The key in the directory
// works throughout: the cluster accepts the new one before the file changes, and the old one until after.
func AdminKey(ctx context.Context, s *operator.Session, keepOld bool) error {
	config := s.Cluster.Config()
	unlock, err := config.LockAdminKey(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if keepOld {
		if err := checkMayKeep(ctx, s); err != nil {
			return err
		}
	}
	if err := addAdminKey(ctx, s); err != nil {
		return err
	}
	if err := config.UseNextAdminKey(); err != nil {
		return err
	}
	s.Say("The new admin key is in %s.", cluster.AdminKeyFile(config.Dir))
	if keepOld {
		s.Say("The old one works too, until picket rotate admin-key --end-old.")
		return nil
	}
	return endOthers(ctx, s)
}

// EndOldAdminKeys ends every admin key but the directory's.
func EndOldAdminKeys(ctx context.Context, s *operator.Session) error {
	unlock, err := s.Cluster.Config().LockAdminKey(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err := checkMayKeep(ctx, s); err != nil {
		return err
	}
	return endOthers(ctx, s)
}

// checkMayKeep refuses to keep any present key while both stores have lost writes. The rotation that ended it may be among
// those, and a newer record would override every gateway that knows of that.
func checkMayKeep(ctx context.Context, s *operator.Session) error {
	if bothLost, err := haveBothLost(ctx, s); !bothLost {
		return err
	}
	return errors.New("both stores have lost writes, so the key that this would keep may have been ended: " +
		"run picket rotate admin-key without --keep-old or --end-old")
}

// RepairAdminKeys gives both stores the newest record that they or the gateways have, after either has lost writes. If none
// knows the directory's key, then all have lost the rotation that made it, which is done again.
// If both stores have lost writes, the end of the older keys may be among them, so that is done again too.
func RepairAdminKeys(ctx context.Context, s *operator.Session) error {
	config := s.Cluster.Config()
	unlock, err := config.LockAdminKey(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	bothLost, err := haveBothLost(ctx, s)
	if err != nil {
		return err
	}
	key, unreadable := config.AdminKey()
	own := cluster.HashKey(key)
	return editAdminKeys(ctx, s, func(adminKeys *wire.AdminKeys) error {
		if unreadable == nil && !cluster.HasHash(slices.Concat(adminKeys.Valid, adminKeys.Ended), own) {
			adminKeys.Valid, adminKeys.Ended = [][]byte{own}, append(adminKeys.Ended, adminKeys.Valid...)
		}
		if len(adminKeys.Valid) == 0 {
			return fmt.Errorf("no gateway answers, and this directory has no admin key: %w", unreadable)
		}
		if newest := len(adminKeys.Valid) - 1; bothLost && newest > 0 {
			if !bytes.Equal(adminKeys.Valid[newest], own) {
				return errors.New("several admin keys work, and both stores may have lost the end of one: run picket rotate admin-key first")
			}
			adminKeys.Valid, adminKeys.Ended = [][]byte{own}, append(adminKeys.Ended, adminKeys.Valid[:newest]...)
			s.Say("Only this directory's admin key works now, since both stores may have lost the end of the older ones.")
		}
		return nil
	})
}

// CheckAdminKeyFiles refuses a cluster that has no record of its admin keys, if its hosts' files differ. One of them
// may then have a key that was ended before the cluster lost its disks, and nothing tells which.
func CheckAdminKeyFiles(ctx context.Context, s *operator.Session) error {
	_, recorded, err := readAdminKeys(ctx, s, token.Versions)
	if err != nil || recorded != nil {
		return err
	}
	files, _ := askGateways(ctx, s)
	if key, err := s.Cluster.Config().AdminKey(); err == nil {
		files = append(files, cluster.HashKey(key))
	}
	if len(slices.CompactFunc(files, bytes.Equal)) > 1 {
		return errors.New("the gateways and this directory have different admin keys, so one that was ended may work " +
			"again: run picket rotate admin-key first")
	}
	return nil
}

func addAdminKey(ctx context.Context, s *operator.Session) error {
	return editAdminKeys(ctx, s, func(adminKeys *wire.AdminKeys) error {
		next, err := s.Cluster.Config().NextAdminKey(func(key string) bool {
			return !cluster.HasHash(adminKeys.Ended, cluster.HashKey(key))
		})
		if hash := cluster.HashKey(next); !cluster.HasHash(adminKeys.Valid, hash) {
			adminKeys.Valid = append(adminKeys.Valid, hash)
		}
		return err
	})
}

const mayStillWork = "the old key may still work, so run the command again: %w"

func endOthers(ctx context.Context, s *operator.Session) error {
	key, err := s.Cluster.Config().AdminKey()
	if err != nil {
		return err
	}
	losses, err := readLosses(ctx, s)
	if err != nil {
		return fmt.Errorf(mayStillWork, err)
	}
	own := cluster.HashKey(key)
	err = editAdminKeys(ctx, s, func(adminKeys *wire.AdminKeys) error {
		if !cluster.HasHash(adminKeys.Valid, own) {
			return errOvertaken
		}
		others := slices.DeleteFunc(adminKeys.Valid, func(hash []byte) bool { return bytes.Equal(hash, own) })
		adminKeys.Valid, adminKeys.Ended = [][]byte{own}, append(adminKeys.Ended, others...)
		adminKeys.AfterLosses = losses
		return nil
	})
	if errors.Is(err, errOvertaken) {
		return err
	}
	if err != nil {
		return fmt.Errorf(mayStillWork, err)
	}
	s.Say("No other admin key works now. Named keys that were made with one still do: see picket key list.")
	return nil
}

func haveBothLost(ctx context.Context, s *operator.Session) (bool, error) {
	losses, err := readLosses(ctx, s)
	return err == nil && !slices.ContainsFunc(losses, func(loss []byte) bool { return loss == nil }), err
}

// readLosses returns each store's keys.LossKey.
func readLosses(ctx context.Context, s *operator.Session) (losses [][]byte, _ error) {
	for _, of := range token.Stores {
		found, err := s.Read(ctx, of, &wire.GetRequest{Keys: [][]byte{keys.LossKey}})
		if err != nil {
			return nil, err
		}
		losses = append(losses, found.Values[string(keys.LossKey)])
	}
	return losses, nil
}

// editAdminKeys changes the record in the version store, which orders the changes, and then copies it to the other.
func editAdminKeys(ctx context.Context, s *operator.Session, edit func(*wire.AdminKeys) error) error {
	files, remembered := askGateways(ctx, s)
	for {
		stored, adminKeys, err := readAdminKeys(ctx, s, token.Versions)
		if err != nil {
			return err
		}
		_, copied, err := readAdminKeys(ctx, s, token.Permissions)
		if err != nil {
			return err
		}
		if copied.GetGeneration() > adminKeys.GetGeneration() { // the version store has lost writes
			adminKeys = copied
		}
		if remembered.GetGeneration() > adminKeys.GetGeneration() { // both have
			adminKeys = proto.CloneOf(remembered)
		}
		if adminKeys == nil {
			adminKeys = firstAdminKeys(s.Cluster.Config(), files)
		}
		if err := edit(adminKeys); err != nil {
			return err
		}
		for _, hash := range files { // a gateway goes by the record once that has its file's key
			if !cluster.HasHash(adminKeys.Valid, hash) && !cluster.HasHash(adminKeys.Ended, hash) {
				adminKeys.Ended = append(adminKeys.Ended, hash)
			}
		}
		// The time keeps generations rising even if both stores have lost writes.
		adminKeys.Generation = max(adminKeys.Generation+1, time.Now().UnixMicro())
		value, _ := adminKeys.MarshalVT() // bytes always encode
		_, err = s.Write(ctx, token.Versions, operator.Swap(keys.AdminKeysKey, stored, value))
		if err == nil {
			return copyAdminKeys(ctx, s, adminKeys, value)
		}
		if !operator.Changed(err) {
			return err
		}
	}
}

func copyAdminKeys(ctx context.Context, s *operator.Session, latest *wire.AdminKeys, value []byte) error {
	for {
		stored, adminKeys, err := readAdminKeys(ctx, s, token.Permissions)
		if err != nil || adminKeys.GetGeneration() >= latest.Generation {
			return err
		}
		w := operator.Swap(keys.AdminKeysKey, stored, value)
		for _, hash := range latest.Ended {
			w.Entries = append(w.Entries, &wire.RawWrite_Entry{Key: endedKey(hash), Value: []byte{1}})
		}
		_, err = s.Write(ctx, token.Permissions, w)
		if !operator.Changed(err) {
			return err
		}
	}
}

func readAdminKeys(ctx context.Context, s *operator.Session, of token.Store) ([]byte, *wire.AdminKeys, error) {
	found, err := s.Read(ctx, of, &wire.GetRequest{Keys: [][]byte{keys.AdminKeysKey}})
	if err != nil {
		return nil, nil, err
	}
	stored := found.Values[string(keys.AdminKeysKey)]
	adminKeys, err := credential.ParseAdminKeys(stored)
	return stored, adminKeys, err
}

// firstAdminKeys records the key that is in use before the first rotation: the directory's, unless no gateway has that.
func firstAdminKeys(config *cluster.Config, gateways [][]byte) *wire.AdminKeys {
	adminKeys := &wire.AdminKeys{Format: credential.AdminKeysFormat}
	key, err := config.AdminKey()
	switch own := cluster.HashKey(key); {
	case err == nil && (len(gateways) == 0 || cluster.HasHash(gateways, own)):
		adminKeys.Valid = [][]byte{own}
	case len(gateways) > 0:
		adminKeys.Valid = [][]byte{gateways[0]}
	}
	return adminKeys
}

// askGateways returns the hash of the admin key that each answering gateway's directory names, and the newest record that any has seen.
func askGateways(ctx context.Context, s *operator.Session) (hashes [][]byte, newest *wire.AdminKeys) {
	gateways := s.Cluster.Config().Clone()
	gateways.Nodes = gateways.ByRole(cluster.Gateway)
	checker := status.CheckerOver(gateways, s.Dial)
	defer checker.Close()
	for _, answer := range checker.Ask(ctx) {
		if hash := answer.Status.GetAdminKeyFile(); hash != nil {
			hashes = append(hashes, hash)
		}
		if seen, _ := credential.ParseAdminKeys(answer.Status.GetAdminKeyRecord()); seen.GetGeneration() > newest.GetGeneration() {
			newest = seen
		}
	}
	return hashes, newest
}
