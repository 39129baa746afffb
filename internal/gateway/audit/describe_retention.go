package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const purged = "purged"

// describeRetention gives a row for each hold that begins or ends, and for each record of a purge.
func describeRetention(op *wire.Op) ([]*picketv1.RecordedChange, error) {
	if doc, ok := bytes.CutPrefix(op.Key, keys.HoldsPrefix); ok {
		var was, is wire.HoldRecords
		err := errors.Join(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value))
		return slices.Concat(holdsOnlyIn(&was, &is, "hold released", doc), holdsOnlyIn(&is, &was, "held", doc)), err
	}
	if doc, ok := bytes.CutPrefix(op.Key, keys.PurgedPrefix); ok {
		through, _ := binary.Uvarint(op.Value)
		return []*picketv1.RecordedChange{{Action: purged, Object: "doc:" + string(doc), Version: through}}, nil
	}
	if doc, ok := bytes.CutPrefix(op.Key, keys.PurgesPrefix); ok { // an earlier release wrote no other
		return []*picketv1.RecordedChange{{Action: purged, Object: "doc:" + string(doc)}}, nil
	}
	return nil, nil
}

func holdsOnlyIn(these, others *wire.HoldRecords, action string, doc []byte) (rows []*picketv1.RecordedChange) {
	for _, hold := range these.Holds {
		if !slices.ContainsFunc(others.Holds, func(other *wire.HoldRecord) bool { return other.Reason == hold.Reason }) {
			rows = append(rows, &picketv1.RecordedChange{Action: action, Object: "doc:" + string(doc), Detail: hold.Reason})
		}
	}
	return rows
}

// joinPurges leaves one row for each document that a write purged, in place of its retraction and its records.
func joinPurges(rows []*picketv1.RecordedChange) []*picketv1.RecordedChange {
	purges := map[string]*picketv1.RecordedChange{}
	for _, row := range rows {
		if row.Action == purged {
			purges[row.Object] = row
		}
	}
	return slices.DeleteFunc(rows, func(row *picketv1.RecordedChange) bool {
		purge := purges[row.Object]
		if purge == nil || purge == row || row.Action != purged && row.Action != "retracted" {
			return false
		}
		purge.Version = max(purge.Version, row.Version)
		return true
	})
}
