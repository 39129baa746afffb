package versions

import (
	"encoding/binary"
	"fmt"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A write that changes a record leaves its revision there. One that finds the record as it wants it, a confirmation,
// closes the record's key instead: to rewrite every record would cost an unchanged night as much as a first import.

// guardPut refuses a put whose writer, or whose sender, has not seen the document's
// last put or retraction. Any put could bring back text that either of them closed.
func (w *writer) guardPut(p *wire.VersionCommand_Put, latest *wire.Version) {
	w.guardRoot(p, latest)
	w.guardLacked(p, latest)
	if latest.Number == 0 {
		w.guardFirst(p)
		return
	}
	if w.tx.Revision() == 0 {
		return
	}
	closed := latest.Written
	if keys.Postpones(latest.Expires, p.Version.Expires) {
		closed = max(closed, latest.ExpiryWritten)
	}
	if p.WholeRecord && !p.Patch {
		closed = ButForMoves(latest, closed)
	}
	switch {
	case p.BasedOn != nil:
		w.expectNoneSince(p.Id, p.BasedOn, closed)
		w.guardConfirmedSince(p.Id, p.BasedOn)
	case (retracted(latest) || p.Revives) && p.ExpectedVersion != nil:
		w.conflicts = append(w.conflicts, fmt.Sprintf(
			"%q is retracted, wholly or in part, so a put with expected_version needs based_on: a token no older than the retraction", p.Id))
	default:
		w.tx.OpensAfter(closed, p.Id)
		w.guardConfirmed(p.Id)
	}
}

// guardFirst is for a document's first version. A load of only its expiry may have confirmed that there is none.
func (w *writer) guardFirst(p *wire.VersionCommand_Put) {
	if p.BasedOn != nil {
		w.guardConfirmedSince(p.Id, p.BasedOn)
	} else {
		w.guardConfirmed(p.Id)
	}
}

// guardRoot refuses a file whose sender has not seen the start of the last import of its root, which saves that.
// That import can't confirm the absence of a file by its id, and sends nothing of a file that is unchanged.
func (w *writer) guardRoot(p *wire.VersionCommand_Put, latest *wire.Version) {
	root, _, _ := strings.Cut(p.Id, "/")
	replacesFile := latest.Origin == wire.Version_ORIGIN_FILE && !latest.Retracted && w.tx.Protocol() >= 5
	if p.WholeRecord && p.Version.Origin == wire.Version_ORIGIN_FILE && !w.protocol3 || replacesFile {
		w.tx.Opens(keys.Roots.Key(root), root)
	}
}

// guardMove refuses a new move whose sender has not seen its old id's latest text, which the move would put out of service.
func (w *writer) guardMove(from string, left *wire.Version) {
	if w.tx.Protocol() >= wire.MendsProtocol && left.Number > 0 {
		w.tx.OpensAfter(ButForMoves(left, left.Written), from)
		w.guardConfirmed(from)
	}
}

// latePurgeProtocol is the first in which a purge can be late.
const latePurgeProtocol = 7

// guardPurge refuses a purge whose sender has not seen the version that is served. It may be the copy of one that was
// given up and made again, before a redacted version was put.
func (w *writer) guardPurge(id string) {
	if latest := w.load(id); w.tx.Protocol() >= latePurgeProtocol && latest.Number > 0 && !latest.Retracted {
		w.tx.OpensAfter(latest.Written, id)
	}
}

func (w *writer) expectNoneSince(id string, basedOn *wire.Point, written uint64) {
	if !w.tx.Covers(basedOn, written) {
		w.conflicts = append(w.conflicts, fmt.Sprintf("%q has been written or retracted since the token in based_on: read it again", id))
	}
}

func (w *writer) guardExpiry(id string, latest *wire.Version, expires *int64) {
	if keys.Postpones(latest.Expires, expires) {
		w.tx.OpensAfter(max(latest.Written, latest.ExpiryWritten), id)
		w.guardConfirmed(id)
	}
}

// checkConfirmed checks the conditions of a document that a load makes no version of, as put would, and confirms it.
func (w *writer) checkConfirmed(seen *wire.VersionCommand_Seen) {
	latest := w.load(seen.Id)
	if w.expect(seen.Id, latest, seen.ExpectedVersion) && seen.BasedOn != nil && latest.Number > 0 {
		w.expectNoneSince(seen.Id, seen.BasedOn, ButForMoves(latest, latest.Written))
	}
	w.confirm(seen.Id)
}

func (w *writer) confirm(id string) {
	if !w.protocol3 {
		w.tx.Closes(keys.VersionKey(id))
		w.confirmed = true
		if _, restored := w.get(keys.RestoredKey); restored {
			w.set(keys.Under(keys.ConfirmedHerePrefix, id), nil)
		}
	}
}

// dateConfirmations ends a command.
func (w *writer) dateConfirmations() {
	if w.confirmed {
		w.set(keys.ConfirmedKey, binary.AppendUvarint(nil, w.tx.Revision()))
	}
}

// guardConfirmed refuses a command whose sender has not seen the document's last confirmation.
func (w *writer) guardConfirmed(id string) {
	if w.anyConfirmedSince(w.tx.Basis()) {
		w.tx.Opens(keys.VersionKey(id), id)
	}
}

// guardConfirmedSince does the same for a writer's own token.
func (w *writer) guardConfirmedSince(id string, basedOn *wire.Point) {
	if w.anyConfirmedSince(basedOn) {
		w.tx.OpensSince(basedOn, keys.VersionKey(id), id)
	}
}

// anyConfirmedSince spares an old basis the record of closings, which refuses what it has forgotten.
func (w *writer) anyConfirmedSince(basis *wire.Point) bool {
	if w.protocol3 || basis == nil {
		return false
	}
	value, ok := w.get(keys.ConfirmedKey)
	last, _ := binary.Uvarint(value)
	return ok && !w.tx.Covers(basis, last)
}
