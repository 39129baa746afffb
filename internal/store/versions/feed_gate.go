package versions

import (
	"bytes"

	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Package feedgate has the rules that every change by a feed passes. This file applies them to a command.

// beginFeed records a full export's date, and turns the rows that pass the gate into withdrawals and retractions.
func (w *writer) beginFeed(cmd *wire.VersionCommand) {
	if cmd.Feed == nil || w.tx.Protocol() < wire.MendsProtocol {
		return
	}
	key := keys.Under(keys.ExportedAtPrefix, cmd.Feed.Source)
	stored, _ := w.get(key)
	w.gate = &feedgate.Gate{FeedLoad: cmd.Feed, ExportedAt: keys.ParseExportedAt(stored)}
	if at := w.gate.ExportedAtAfter(); at > w.gate.ExportedAt {
		w.set(key, keys.ExportedAtValue(at))
	}
	if cmd.Feed.ExportAt != 0 && len(cmd.Puts) == 0 { // it confirms at once that every id which it lacks has no text
		w.tx.Closes(key)
		w.confirmed = true
	}
	for _, row := range cmd.Rows {
		switch outcome := w.gate.Judge(w.load(row.Id), row); {
		case outcome == feedgate.Outdated:
		case row.Kind == wire.FeedRow_KIND_DELETED:
			w.ensureRecord(row.Id)
			cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{Id: row.Id})
		default:
			due := w.dropRow(row, outcome)
			if cmd.Withdrawals = append(cmd.Withdrawals, due...); len(due) == 0 && outcome != feedgate.Anothers {
				w.confirm(row.Id)
			}
		}
	}
}

// dropRow records that a source has no text for an id. It returns the withdrawal, if one is due.
func (w *writer) dropRow(row *wire.FeedRow, outcome feedgate.Outcome) []*wire.VersionCommand_Withdraw {
	v := w.load(row.Id)
	if v.Origin == wire.Version_ORIGIN_FILE {
		return nil
	}
	if v.Number == 0 {
		if row.Kind == wire.FeedRow_KIND_EMPTIED && row.SourceVersion == nil && w.gate.ExportAt != 0 {
			return nil // the export's date says as much
		}
		w.ensureRecord(row.Id)
		v = w.load(row.Id)
	}
	if words := w.gate.WordsAfterRow(v, row, outcome); words != nil {
		v.Feeds = words
		w.save(row.Id, v)
	}
	// The same line may return, but none from before one that has taken its text out.
	file := &wire.VersionCommand_Withdraw{Id: row.Id, Number: v.Number, MayReturn: true}
	if row.GetSourceVersion() > v.GetSourceVersion() {
		file.SourceVersion = new(row.GetSourceVersion() - 1)
	}
	raisesFloor := file.SourceVersion != nil && (v.SourceVersion == nil || *file.SourceVersion > *v.SourceVersion)
	// A retracted document is withdrawn too, since it may be retracted only until a question is answered.
	if outcome == feedgate.Settled || outcome == feedgate.Anothers || v.Withdrawn && !raisesFloor {
		return nil
	}
	return []*wire.VersionCommand_Withdraw{file}
}

// guardLacked refuses a put that would serve an id which some source lacks, if its sender has not seen that source's last export.
func (w *writer) guardLacked(p *wire.VersionCommand_Put, latest *wire.Version) {
	if w.tx.Protocol() < wire.MendsProtocol || latest.Number > 0 && !latest.Withdrawn || !w.anyConfirmedSince(w.tx.Basis()) {
		return
	}
	for _, word := range latest.Feeds {
		if feedgate.HasNoText(word) {
			w.tx.Opens(keys.Under(keys.ExportedAtPrefix, word.Source), p.Id)
		}
	}
	if w.gate != nil && w.gate.Undated && w.gate.Source != keys.DefaultSource { // the gate itself judges a dated line
		w.tx.Opens(keys.Under(keys.ExportedAtPrefix, w.gate.Source), p.Id)
	}
}

// hasNoDocument reports whether a put's conditions are those of a first version. A feed's word makes no document.
func (w *writer) hasNoDocument(latest *wire.Version) bool {
	return w.tx.Protocol() >= wire.MendsProtocol && feedgate.HasOnlyWords(latest)
}

// isLate reports whether the source has said otherwise since a put was planned.
func (w *writer) isLate(p *wire.VersionCommand_Put, latest *wire.Version) bool {
	return !w.gate.Admits(latest, p.Version)
}

// wordsAfter returns the words for a put's version. A write that is no feed's leaves the document its sources'.
func (w *writer) wordsAfter(p *wire.VersionCommand_Put, latest *wire.Version) []*wire.FeedWord {
	if p.Patch {
		return latest.Feeds
	}
	return w.gate.WordsAfterPut(latest, !latest.Withdrawn && bytes.Equal(latest.Digest, p.Version.Digest))
}

// keepLateExpiry is for a line that is too late to make an id's first version. Had it come in time, later lines that name no
// expiry would have kept its date.
func (w *writer) keepLateExpiry(p *wire.VersionCommand_Put, latest *wire.Version) {
	if latest.Number > 0 || p.NamedExpiry == nil || w.gate.Order(nil, nil) == feedgate.Latest {
		return
	}
	w.ensureRecord(p.Id)
	v := w.load(p.Id)
	v.Feeds = w.gate.WordsOfUnheard()
	w.joinExpiry(v, &wire.Version{Expires: p.NamedExpiry, ExpirySource: p.NamedBy})
	w.save(p.Id, v)
}

// noteRepeatedLine is for a put without a version.
func (w *writer) noteRepeatedLine(p *wire.VersionCommand_Put, latest *wire.Version) {
	if w.gate == nil || !p.RepeatsLine || latest.Number == 0 {
		return
	}
	if words := w.gate.WordsAfterRepeat(latest); words != nil {
		latest.Feeds = words
		w.save(p.Id, latest)
	}
}
