package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// unsettledBytes is about the most that keys.UnsettledKey holds, since every node has it in memory.
const unsettledBytes = 256 << 10

func hasCheck(list []restriction) bool {
	return slices.ContainsFunc(list, func(r restriction) bool { return r.Kind == kindCheck })
}

// noteUnsettled keeps the words of a list in the permission store, for as long as it has a line that only a person can settle.
func noteUnsettled(ctx context.Context, s *operator.Session, list []restriction) error {
	var lines []string
	for size := 0; len(lines) < len(list) && size < unsettledBytes; size += len(lines[len(lines)-1]) {
		lines = append(lines, list[len(lines)].Says)
	}
	if more := len(list) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("%d more lines are only in the file %s of the cluster that listed them", more, listFile))
	}
	entry := jsonEntry(keys.UnsettledKey, lines)
	if !hasCheck(list) {
		entry = &wire.RawWrite_Entry{Key: keys.UnsettledKey, Delete: true}
	}
	_, err := write(ctx, s, token.Permissions, operator.Write{Entries: []*wire.RawWrite_Entry{entry}})
	return err
}

// listUnsettled takes another cluster's keys.UnsettledKey, which may be empty.
func (l *lister) listUnsettled(record []byte) error {
	if len(record) == 0 {
		return nil
	}
	var lines []string
	err := json.Unmarshal(record, &lines)
	for _, line := range lines {
		l.add(restriction{Kind: kindCheck}, "the old cluster had yet to settle this: %s", line)
	}
	return err
}

// requireSettled returns an error while a list waits for the operator. One that came with the data becomes this cluster's own.
func (o *origin) requireSettled(ctx context.Context, s *operator.Session) error {
	switch {
	case o == nil:
		return nil
	case o.CatchingUp:
		return errors.New(catchingUp + ": run it again first")
	case o.Unapplied != "":
		return errUnapplied(o.Unapplied, nil)
	}
	l := &lister{stores: sessionStores{s}, origin: o}
	record, err := readRecord(ctx, s, token.Permissions, keys.UnsettledKey)
	if err = cmp.Or(err, l.listUnsettled([]byte(record))); err != nil {
		return err
	}
	return l.settle(ctx, s, false)
}
