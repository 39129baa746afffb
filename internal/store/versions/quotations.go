package versions

import (
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A quotation gives a document a few marks of another's retracted text. It makes no link, so nothing else ever follows.
// Its marks are a page of their own, which lasts while the question about the two stands, and the other's retraction does.

func (w *writer) storeQuotations(p *wire.VersionCommand_Put) {
	if w.tx.Protocol() < wire.MendsProtocol {
		return
	}
	for _, q := range p.Quotations {
		w.set(keys.MarksPage(p.Id, q.Marks))
		p.Version.MarkPages++
	}
}

func (r *review) noteQuotations(p *wire.VersionCommand_Put) {
	if r.Protocol() >= wire.MendsProtocol && p.Version != nil && len(p.Quotations) > 0 {
		r.actsOn(p.Id).quotations = p.Quotations
	}
}

// quotedArrivals returns what the quotations of a document's put bring.
func (w *writer) quotedArrivals(r *review, id string) (all []arrival) {
	if r.acts[id] == nil {
		return nil
	}
	for _, q := range r.acts[id].quotations {
		text := w.account(r, q.From).Find(retractedText())
		if text == nil { // it has been released or reinstated since the put was planned
			text = retractedText()
		}
		text = provisional.Passed(text, w.hopOver(link{q.From, id, &wire.MoveRecord{Kind: part}}))
		key, _ := keys.MarksPage(id, q.Marks)
		page := provisional.With(pageOfMarks(key[len(keys.MarksPrefix(id)):]), text.Paths)
		all = append(all, arrival{text, true, true}, arrival{page, true, true})
	}
	return all
}
