package setback

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A copyMender deals with the kept versions whose copies have no content.
type copyMender struct {
	*survey
	index  *fanout.Index
	sealer *content.Sealer
	// before is as in check.
	before map[string]*wire.Version
	// These describe the versions, for the operator.
	partial, awaited, lost []string
}

// mendCopies takes the ids of such copies. It gives one up only if its version can't be had from the document either.
func (v *survey) mendCopies(ctx context.Context, copies []string, before map[string]*wire.Version) error {
	if len(copies) == 0 {
		return nil
	}
	isLost := map[string]bool{}
	for _, id := range copies {
		isLost[id] = true
	}
	listed, err := v.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.AllKeptPrefix}})
	if err != nil {
		return err
	}
	m := &copyMender{survey: v, before: before}
	if m.index, m.sealer, err = v.Index(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { m.index.Run(ctx) })
	defer m.report()
	for key, value := range listed.Values {
		var kept wire.KeptVersion
		if kept.UnmarshalVT(value) != nil || !isLost[kept.Copy] {
			continue
		}
		if err := m.mend(ctx, []byte(key), kept.Copy); err != nil {
			return err
		}
	}
	return nil
}

func (m *copyMender) report() {
	sayAll(m.Session, "These kept versions have lost their retracted chunks, and only an earlier backup may have those", m.partial)
	sayAll(m.Session, "These kept versions come back if the same versions are put again. If later ones are, run picket release again", m.awaited)
	sayAll(m.Session, "These kept versions are lost, and only an earlier backup may have them", m.lost)
}

// mend takes a keys.KeptKey.
func (m *copyMender) mend(ctx context.Context, key []byte, copyID string) error {
	id, number := keys.KeptDocument(key), keys.KeptNumber(key)
	latest, _, err := m.record(ctx, id)
	if err != nil {
		return err
	}
	original, exists := latest, false
	if latest.Number != number {
		original = cmp.Or(m.before[id], latest)
	}
	if original.Number == number {
		req := &wire.HoldsRequest{Slots: slotOf(id, original).wire()}
		askAll(ctx, m.survey, wire.MethodHolds, req, func(_ cluster.Node, resp *wire.HoldsResponse) {
			exists = exists || len(resp.Held) > 0 && resp.Held[0]
		})
	}
	switch {
	case exists:
		return m.copyAgain(ctx, id, original, copyID)
	case len(m.silent) > 0:
		return fmt.Errorf("%s may have %s: run the command again once it answers", strings.Join(cluster.Names(m.silent), ", "), describe(id, number))
	case latest.Number == number && !latest.Retracted:
		m.awaited = append(m.awaited, describe(id, number))
		return nil
	}
	return m.giveUp(ctx, key, copyID)
}

// copyAgain stores a copy's content under the name that its record has.
func (m *copyMender) copyAgain(ctx context.Context, id string, original *wire.Version, copyID string) error {
	return operator.Retry(ctx, func() error {
		placed, err := m.ReadPlacement(ctx)
		if err != nil {
			return err
		}
		layout, err := m.index.Layout(placed.Encoded)
		if err != nil {
			return err
		}
		blob, err := m.index.FetchRemains(ctx, layout, content.Key{Doc: id, ID: original.Content}, int(original.Shard))
		if err != nil {
			return err
		}
		record, stored, err := m.record(ctx, copyID)
		if err != nil || stored == nil { // it has been dropped meanwhile
			return err
		}
		doc := blob.Document()
		doc.Id = copyID
		for _, chunk := range doc.Chunks {
			chunk.Vector = nil
		}
		copied := m.sealer.Encode(record.Content, doc).Blank(record.RetractedChunks).Blank(blob.Blanks())
		if !keys.RetractsAll(record, copied.Blanks()) {
			if err := m.retractCopy(ctx, copyID, copied.Blanks()); err != nil {
				return err
			}
			m.partial = append(m.partial, describe(id, original.Number))
		}
		now, err := m.Fence(ctx, token.Versions)
		if err == nil {
			_, err = m.index.Stage(ctx, layout, now.History, 0, []content.Blob{copied}) // committed content needs no open epoch
		}
		return err
	})
}

// giveUp lists a kept version as lost. Searches and backups then cease to wait for it, and picket status names it for
// as long as it should be kept.
func (m *copyMender) giveUp(ctx context.Context, key []byte, copyID string) error {
	err := m.retractCopy(ctx, copyID, nil, &wire.RawWrite_Entry{Key: keys.Under(keys.LostPrefix, string(key))})
	if err == nil {
		m.lost = append(m.lost, describe(keys.KeptDocument(key), keys.KeptNumber(key)))
	}
	return err
}

// retractCopy records that a copy lacks some chunks, or all if none are given.
func (m *copyMender) retractCopy(ctx context.Context, copyID string, chunks []uint32, also ...*wire.RawWrite_Entry) error {
	_, stored, err := m.record(ctx, copyID)
	if err != nil || stored == nil {
		return err
	}
	entries, err := edit(copyID, stored, func(v *wire.Version) {
		keys.Retract(v, chunks)
		keys.SortRetracted(v)
		v.Marked = keys.RetractedExtent(v)
	})
	if err == nil {
		_, err = m.Write(ctx, token.Versions, operator.Write{Entries: append(entries, also...)})
	}
	return err
}
