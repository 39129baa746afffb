package versions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Retracted text is in one of three states, and the store carries each from a version to the next, whatever a put says.
//
//	state      stored as                            ends
//	a debt     Version.marked, then Version.debts   with a note that brings its marks, or says that it is gone
//	marked     pages under keys.MarksPrefix         with a put that reinstates that very text
//	forgotten  Version.forgotten                    with a load that says reinstate_unknown

// passOn gives a document's marks and expiry to a place that its file has moved to, or was split or
// merged into. If that is stored already, its file may be unchanged, and then no load would name the old id.
// The next load applies the marks.
func (w *writer) passOn(fromID, id string) {
	from, v := w.load(fromID), w.load(id)
	switch {
	case v.Number == 0:
	case !w.protocol2:
		w.joinExpiry(v, from)
		if w.inherit(id, v, fromID); keys.HasRetractions(from) {
			v.Written = w.tx.Revision() // a put that was planned without these is planned again
		}
		w.save(id, v)
	case !v.Retracted:
		w.shorten(v, from)
		w.passMarksInRecord(from, v)
		w.save(id, v)
	}
}

// joinExpiry gives a record the earlier of two expiries. If two sources have set them, neither may postpone the result.
func (w *writer) joinExpiry(v, from *wire.Version) {
	shared := !w.protocol3 && v.Expires != nil && from.Expires != nil && v.ExpirySource != from.ExpirySource
	if w.shorten(v, from); shared {
		v.ExpirySource, v.ExpiryWritten = "", w.tx.Revision()
	}
}

// passMarksInRecord is for the entries that the last release left in the log.
func (w *writer) passMarksInRecord(from, v *wire.Version) {
	v.Overflowed = v.Overflowed || from.Overflowed
	if marks := fingerprint.Union(v.Marks, from.Marks); len(marks) > len(v.Marks) {
		v.Marks, v.RetractedAt, v.Written = marks, max(v.RetractedAt, from.RetractedAt), w.tx.Revision()
	}
}

// inherit gives a record the marks and debts of a stored document.
func (w *writer) inherit(id string, v *wire.Version, fromID string) {
	if r, isWatched := w.tx.(*review); isWatched {
		r.inherited[idPair{fromID, id}] = true
	}
	from := w.load(fromID)
	if keys.Inherit(id, v, fromID, from); from.MarkPages > 0 && fromID != id {
		for _, page := range w.pages(fromID) {
			w.set(keys.MarksPage(id, page))
		}
	}
}

// hasReinstatedDebt reports whether a record's text was reinstated while it shared another document's debt, and neither has had
// a retraction since. The marks that pay the debt then don't count against that text.
func (w *writer) hasReinstatedDebt(v *wire.Version, fromID string) bool {
	shares := slices.ContainsFunc(v.Debts, func(debt *wire.Debt) bool { return debt.Id == fromID })
	return w.tx.Protocol() >= wire.RulesProtocol && v.LiftPending && shares &&
		w.load(fromID).RetractedAt <= v.RetractedAt && v.RetractedAt < v.Written
}

// debts counts those that a put's version would take over.
func (w *writer) debts(p *wire.VersionCommand_Put, latest *wire.Version) uint32 {
	n := keys.Debts(latest)
	if !w.protocol3 {
		for _, from := range p.Inherits {
			n += keys.Debts(w.load(from))
		}
	}
	return n
}

// carryOver gives a put's version the past of its document, and of those that its text comes from.
func (w *writer) carryOver(p *wire.VersionCommand_Put, latest *wire.Version) {
	next := p.Version
	retracted, doubted := next.RetractedTitles, next.DoubtedTitles // the gateway has worked these out, and may have lifted one
	w.inherit(p.Id, next, p.Id)
	for _, from := range p.Inherits {
		w.inherit(p.Id, next, from)
	}
	w.storeQuotations(p)
	next.RetractedTitles, next.DoubtedTitles, next.Transfers = retracted, doubted, latest.Transfers
	if !w.protocol3 {
		w.succeed(p, latest)
	}
	if p.LiftsForgotten {
		next.Forgotten = false
	}
	if len(p.Lifted) > 0 {
		w.lift(p.Id, next, p.Lifted)
	}
}

// lift deletes some of a document's marks.
func (w *writer) lift(id string, v *wire.Version, lifted fingerprint.Marks) {
	v.Marks, v.MarkPages = fingerprint.Marks(v.Marks).Without(lifted), 0
	for _, page := range w.pages(id) {
		rest := page.Without(lifted)
		if len(rest) < len(page) {
			key, _ := keys.MarksPage(id, page)
			w.delete(key)
		}
		if len(rest) > 0 {
			w.set(keys.MarksPage(id, rest)) // which records nothing if it is the same
			v.MarkPages++
		}
	}
}

func (w *writer) pages(id string) (pages []fingerprint.Marks) {
	for _, op := range w.scan(keys.MarksPrefix(id)) {
		_, page, err := keys.ParseMarksPage(op.Key, op.Value)
		if pages = append(pages, page); err != nil {
			w.err = err
		}
	}
	return pages
}

// storeMarksApart makes a page of the marks in a record: those that a command
// has added, and those that the last release kept there.
func (w *writer) storeMarksApart(id string, v *wire.Version) {
	if len(v.Marks) > 0 {
		key, value := keys.MarksPage(id, v.Marks)
		w.set(key, value)
		if r, isWatched := w.tx.(*review); isWatched {
			r.ownPages[string(key)] = true
		}
		v.Marks, v.MarkPages = nil, v.MarkPages+1
	}
}

// payDebts ends those of a record's debts that a note has the marks for.
func payDebts(v *wire.Version, n *wire.VersionCommand_Note) {
	if n.Learned.GetNumber() != v.Number { // a put has come between, and may have reinstated some of the text
		return
	}
	before := len(v.Debts)
	v.Debts = slices.DeleteFunc(v.Debts, func(d *wire.Debt) bool {
		return d.Id == n.Id && d.Version.Number == n.Number && d.Version.Content == n.Learned.GetContent() &&
			keys.RetractedExtent(d.Version) <= n.Learned.GetMarked()
	})
	if len(v.Debts) < before {
		v.Marks, v.Forgotten = fingerprint.Union(v.Marks, n.Learned.Marks), v.Forgotten || n.Learned.Forgotten
		v.RetractedTitles = fingerprint.Union(v.RetractedTitles, n.Learned.RetractedTitles)
	}
}
