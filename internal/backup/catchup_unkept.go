package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// What a catch-up can't keep is listed in the version store, so that every later run names it too, whichever disks
// it is given. The lists are no part of a backup.
var (
	unkeptPrefix = keys.Derived.Key("unkept/")
	// unkeptTextPrefix and a document hold the number and the state of a version that is out of service. Its text was
	// acknowledged, and nobody has retracted it.
	unkeptTextPrefix = keys.Under(unkeptPrefix, "text/")
	// unkeptHeldPrefix and a keys.KeptKey say that a hold covers a version of which this cluster has no copy.
	unkeptHeldPrefix = keys.Under(unkeptPrefix, "held/")
)

// unkeptBatch is how many listed items are looked up at once.
const unkeptBatch = 200

func unkeptText(doc string, v *wire.Version) *wire.RawWrite_Entry {
	value, _ := (&wire.Version{Number: v.Number, Withdrawn: v.Withdrawn, RetractedAt: v.RetractedAt}).MarshalVT() // numbers always encode
	return &wire.RawWrite_Entry{Key: keys.Under(unkeptTextPrefix, doc), Value: value}
}

// unkept is what is still lacking.
type unkept struct{ newer, putHere, retracted, held []string }

// readUnkept returns what is still lacking, and takes the rest off the lists.
func (c *catchUp) readUnkept(ctx context.Context) (u unkept, _ error) {
	listed, err := c.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{unkeptHeldPrefix, unkeptTextPrefix}})
	if err != nil {
		return u, err
	}
	out := c.writer(ctx, token.Versions)
	for names := range slices.Chunk(slices.Sorted(maps.Keys(listed.Values)), unkeptBatch) {
		req := &wire.GetRequest{}
		for _, name := range names {
			req.Keys = append(req.Keys, evidenceFor([]byte(name))...)
		}
		now, err := c.Read(ctx, token.Versions, req)
		if err != nil {
			return u, err
		}
		for _, name := range names {
			lacking, err := u.add([]byte(name), listed.Values[name], now.Values, c.origin.VersionsUsed)
			if err == nil && !lacking {
				err = out.add(&wire.RawWrite_Entry{Key: []byte(name), Delete: true})
			}
			if err != nil {
				return u, err
			}
		}
	}
	return u, out.flush()
}

// evidenceFor returns the keys that tell whether a listed item is still lacking.
func evidenceFor(name []byte) [][]byte {
	if kept, ok := bytes.CutPrefix(name, unkeptHeldPrefix); ok {
		return [][]byte{kept, keys.Under(keys.HoldsPrefix, keys.KeptDocument(kept))}
	}
	return [][]byte{keys.VersionKey(string(name[len(unkeptTextPrefix):]))}
}

func (u *unkept) add(name, value []byte, now map[string][]byte, versionsUsed uint64) (lacking bool, _ error) {
	evidence := evidenceFor(name)
	if key := evidence[0]; bytes.HasPrefix(name, unkeptHeldPrefix) {
		if lacking = now[string(key)] == nil && now[string(evidence[1])] != nil; lacking {
			u.held = append(u.held, fmt.Sprintf("version %d of %q", keys.KeptNumber(key), keys.KeptDocument(key)))
		}
		return lacking, nil
	}
	var was, is wire.Version
	err, doc := cmp.Or(was.UnmarshalVT(value), is.UnmarshalVT(now[string(evidence[0])])), strconv.Quote(string(keys.Name(evidence[0])))
	switch {
	case is.Number != was.Number || !is.Retracted || is.Withdrawn != was.Withdrawn || is.MovedTo != "":
		return false, err
	case !is.Withdrawn && is.RetractedAt > was.RetractedAt: // somebody has said that it should stay retracted
		return false, err
	case !is.Withdrawn:
		u.retracted = append(u.retracted, doc)
	case is.Number > versionsUsed:
		u.putHere = append(u.putHere, doc)
	default:
		u.newer = append(u.newer, doc)
	}
	return true, err
}

func (c *catchUp) sayUnkept(u unkept) {
	if !c.allowUnrecovered {
		c.report("these have text that is newer than the backup and can't be recovered, and are not served until they are "+
			"put again: %s; name any old index node's disk that you have left out, or pass --allow-unrecovered to go on without them", u.newer)
	} else if len(u.newer) > 0 {
		c.Say("%d documents have text that is newer than the backup, and are not served until they are put again: %s.",
			len(u.newer), wholeList(u.newer))
	}
	c.report("these were put in this cluster, may have text that the old one retracted, and are not served until they are "+
		"put or imported again: %s", u.putHere)
	c.report("these were retracted in one cluster and put in the other, and are not served until they are put again "+
		"with reinstate: %s; retract any that should stay so", u.retracted)
	c.report("legal holds cover text that is newer than the backup, or was purged here: %s; run this again with the version "+
		"store's and the data directories of the old index nodes too, and don't erase those", u.held)
}

// report makes the catch-up fail if there are any items.
func (c *catchUp) report(format string, items []string) {
	if len(items) > 0 {
		c.problems = append(c.problems, fmt.Errorf(format, wholeList(items)))
	}
}
