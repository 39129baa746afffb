package check

import (
	"maps"

	"larkmoor.example/picket/internal/lab/chaos/history"
)

// filed is what promise 11 says of one document's id.
type filed struct {
	// texts has each version's text, and latest is 0 once the file has moved on.
	texts   map[uint64]string
	latest  uint64
	movedTo *filed
	reasons map[string]bool
	// covered has the versions that must read back. No version of a purged document may.
	covered map[uint64]bool
	purged  bool
}

// filings is the model of legal holds, by document.
type filings map[string]*filed

func (all filings) of(id string) *filed {
	if all[id] == nil {
		all[id] = &filed{texts: map[uint64]string{}, reasons: map[string]bool{}, covered: map[uint64]bool{}}
	}
	return all[id]
}

func (f *filed) coverLatest() {
	if len(f.reasons) > 0 && f.latest != 0 {
		f.covered[f.latest] = true
	}
}

func (f *filed) leadsTo(place *filed) bool {
	return f != nil && (f == place || f.movedTo.leadsTo(place))
}

func (c *Checker) addFiling(e *history.Event) {
	step := e.Filing
	f := c.filings.of(step.Document)
	switch e.Kind {
	case history.Filed:
		if step.MovedFrom != "" {
			old := c.filings.of(step.MovedFrom)
			old.latest, old.movedTo = 0, f
			maps.Copy(f.reasons, old.reasons)
		}
		f.texts[step.Version], f.latest = step.Text, step.Version
		f.coverLatest()
	case history.Held:
		for place := f; place != nil; place = place.movedTo {
			place.reasons[step.Reason] = true
			place.coverLatest()
		}
	case history.Releasing:
		if delete(f.reasons, step.Reason); len(f.reasons) == 0 {
			clear(f.covered)
		}
	case history.Purged:
		c.judgePurge(e, f)
	case history.KeptRead:
		c.judgeKeptRead(e, f)
	case history.DiskRead:
		c.expect(Receipts, e, step.Text == "", "the receipt of %s says erased, but the text is in %s", step.Document, e.Message)
	}
}

// judgePurge checks that a purge is refused exactly if the document, or a file that was moved into it, is held.
func (c *Checker) judgePurge(e *history.Event, purged *filed) {
	held := false
	for _, f := range c.filings {
		if f.leadsTo(purged) {
			held = held || len(f.reasons) > 0
			f.purged = f.purged || e.Code == 0
		}
	}
	if held {
		c.expect(HoldsHold, e, e.Code != 0, "%s was purged while it was held", e.Filing.Document)
	} else {
		c.expect(Receipts, e, e.Code == 0, "%s is not held, and its purge was refused: %s", e.Filing.Document, e.Message)
	}
}

func (c *Checker) judgeKeptRead(e *history.Event, f *filed) {
	switch read := e.Filing; {
	case f.purged:
		c.expect(Receipts, e, read.Text == "", "version %d of %s was purged, and can be read", read.Version, read.Document)
	case f.covered[read.Version]:
		c.expect(HoldsHold, e, read.Text == f.texts[read.Version],
			"version %d of %s is held, and reads as %q: %s", read.Version, read.Document, read.Text, e.Message)
	}
}
