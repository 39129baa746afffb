package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// directory brings in SCIM's users and groups, which grant nothing by themselves. A directory that is told that
// an id is unknown takes its user for gone, so it could never suspend one that was provisioned after the backup.
func (c *catchUp) directory(ctx context.Context, old *survivor, edited *edits) error {
	out, deletedHere := c.writer(ctx, token.Permissions), map[string]bool{}
	var renamed []string
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Directory), func(p pair) error {
		if id, ok := bytes.CutPrefix(p.key, keys.DirectoryLeaverKey("")); ok && p.ours != nil { // these come before the records
			deletedHere[string(keys.DirectoryRecordKey(string(id)))] = true
		}
		_, isEdited := edited.before[string(p.key)]
		ours, theirs := parseResource(p.key, p.ours), parseResource(p.key, p.theirs)
		switch {
		case !p.differs() || edited.areOursAlone(p) || deletedHere[string(p.key)] && p.ours == nil:
		case c.followsOurs(old) && !edited.mayHaveChanged(p.key), p.ours == nil && !isEdited,
			ours != nil && theirs != nil && ours.Modified.Before(theirs.Modified):
			entry := p.set(p.theirs.GetValue())
			entry.Delete = p.theirs == nil
			return out.add(entry)
		case ours != nil && theirs != nil && theirs.Modified.After(c.origin.Backup.Taken) && len(except(theirs.Names, ours.Names)) > 0:
			renamed = append(renamed, strconv.Quote(theirs.Names[len(theirs.Names)-1]))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(renamed) > 0 {
		c.problems = append(c.problems, fmt.Errorf("SCIM has changed these in both clusters, and this one doesn't know them by "+
			"these names: %s; have the directory provision them again", wholeList(renamed)))
	}
	return out.flush()
}

// A resource is part of SCIM's record of a user or group.
type resource struct {
	Names    []string  `json:"names"`
	Modified time.Time `json:"modified"`
}

// parseResource returns nil for any other record.
func parseResource(key []byte, op *wire.Op) *resource {
	r := &resource{}
	if !bytes.HasPrefix(key, keys.DirectoryRecordKey("")) || json.Unmarshal(op.GetValue(), r) != nil {
		return nil
	}
	return r
}
