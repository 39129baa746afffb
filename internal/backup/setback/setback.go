// Package setback does what must be done before a store that has gone back serves again.
//
// What a store has lost can't be read, but it has left traces in the rest of the cluster. Each is taken to mean the
// strictest thing that it can, and is listed for the operator:
//
//	trace                                            the lost write               what is done
//	a link between documents in the version store    a copy of restrictions       it is made again (moves.go)
//	an import's record of its copies there           the same                     the same
//	a retraction's trace in the permission store     a purge or a retraction      it is retracted (retractions.go)
//	a served version whose content no node has       a purge or a retraction      it is retracted (erased.go)
//	the same, and the document has later content     a put                        it waits to be put again
//	the same, and a trace has its move               a rename                     it is withdrawn
//	a kept copy whose content no node has            a purge, or a hold's end     it is made again, or listed (copies.go)
//	a kept copy's content that no record names       a legal hold                 it is held (kept.go)
//	a retired shard in the placement                 a move of partitions         the other shards take them
//
// Every step may be interrupted and repeated.
package setback

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larkmoor.example/picket/internal/admin/reshard"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Mend takes each store's keys.LossKey. If neither has one, it finishes what an earlier call had to leave, and
// accounts for any content that the index has lost by itself.
func Mend(ctx context.Context, s *operator.Session, holds [2]string) error {
	if err := reshard.ReassignRetired(ctx, s); err != nil {
		return err
	}
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.UncheckedLossKey}})
	if err != nil {
		return err
	}
	unchecked, _ := binary.Uvarint(found.Values[string(keys.UncheckedLossKey)])
	for _, of := range token.Stores {
		if holds[of] == "" {
			continue
		}
		l, err := readLoss(ctx, s, of, keys.LossRevision([]byte(holds[of])))
		if err != nil {
			return fmt.Errorf("reading what the %s has lost: %w", of, err)
		}
		entries, err := recordGap(ctx, s, of, l.Gap)
		if err != nil {
			return err
		}
		if of == token.Permissions {
			err = repeatMoves(ctx, s, l)
		} else if unchecked == 0 {
			unchecked = l.found
			entries = append(entries, &wire.RawWrite_Entry{Key: keys.UncheckedLossKey, Value: binary.AppendUvarint(nil, unchecked)})
		}
		if err != nil {
			return err
		}
		if _, err := s.Write(ctx, of, operator.Write{Entries: entries}); err != nil {
			return err
		}
		s.Say("The %s has lost the writes made %s. Any %s of that time count only if they are repeated.", of, l.Gap, keys.ToRepeat)
	}
	if unchecked != 0 {
		return checkIndex(ctx, s, unchecked)
	}
	return accountForLostContent(ctx, s)
}

// sayAll leaves out none of the items.
func sayAll(s *operator.Session, heading string, items []string) {
	if len(items) > 0 {
		s.Say("%s:\n  %s", heading, strings.Join(slices.Compact(slices.Sorted(slices.Values(items))), "\n  "))
	}
}

func quoted(ids []string) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.Quote(id)
	}
	return texts
}
