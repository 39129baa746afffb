package load

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	// stepsInMatter is how many edits, moves and holds a file has before it is retracted.
	stepsInMatter = 6
	// erasingTime is how long a purge's receipt is asked for again.
	erasingTime = 40 * time.Second
)

// A matter is a file that is edited, moved and held.
type matter struct {
	*testCase
	paragraphs []string
	// versions lists those that loads have saved, under each of the file's ids.
	versions []history.Filing
}

func (m *matter) place() string { return m.documents[len(m.documents)-1] }

// move puts the file into a new folder.
func (m *matter) move() {
	m.documents = append(m.documents, fmt.Sprintf("%[1]s/%[2]d/%[1]s.md", m.name, len(m.documents)))
}

// A DiskSearch returns the file of a node that has a text, or "".
type DiskSearch func(node, text string) (file string)

// Litigate takes a file through edits, moves and holds for several reasons, and retracts it. It then leaves the file
// held, or releases and purges it. It stops waiting for the nodes to erase when ctx ends.
func (l *Load) Litigate(ctx context.Context, r *rand.Rand, picket command.Runner, purges bool, search DiskSearch) error {
	m := &matter{testCase: l.newCase("matter"), paragraphs: paragraphs(r, 6)}
	m.documents, m.secret = nil, crand.Text() // a purge leaves the ids, so the secret is in none
	m.paragraphs[1] = m.text() + " " + m.paragraphs[1]
	m.move()
	err := l.file(r, picket, m, "")
	for step := 0; step < stepsInMatter && err == nil && ctx.Err() == nil; step++ {
		switch from := m.place(); r.IntN(3) {
		case 0:
			l.hold(oneOf(r, m.documents), fmt.Sprint("matter ", step))
		case 1:
			m.move()
			err = l.file(r, picket, m, from)
		default:
			m.paragraphs[5] = paragraph(r)
			err = l.file(r, picket, m, "")
		}
	}
	if err != nil {
		return err
	}

	// One hold is enough to keep everything, whichever others are released.
	l.hold(m.documents[0], "appeal")
	l.release(m, func(reason string) bool { return reason != "appeal" })
	l.must(m.retraction())
	l.purge(m)
	if err := l.readKept(m); err != nil {
		return err
	}
	if purges {
		l.release(m, func(string) bool { return true })
		l.purge(m)
		l.persist(&picketv1.HoldRequest{DocumentId: m.place(), Reason: "too late", RequestId: crand.Text()})
	}
	l.finished.add(!purges, func(at *Load) error { return at.readKept(m) })
	if !purges {
		return nil
	}
	l.checkReceipt(ctx, m, search)
	return l.readKept(m)
}

func (l *Load) noteFiling(kind history.Kind, outcome history.Outcome, filing history.Filing) {
	now := history.Now()
	if l.ctx.Err() == nil { // otherwise the call may have had no answer
		l.recorder.Add(&history.Event{Kind: kind, Start: now, End: now, Outcome: outcome, Filing: &filing})
	}
}

// file imports a matter's file, and records the version that it has become.
func (l *Load) file(r *rand.Rand, picket command.Runner, m *matter, movedFrom string) error {
	if err := l.importFolder(r, picket, m.name, map[string][]string{m.place(): m.paragraphs}); err != nil {
		return err
	}
	saved := history.Filing{Document: m.place(), Version: l.fetch(m.place()).GetVersion()}
	m.versions = append(m.versions, saved)
	saved.Text, saved.MovedFrom = strings.Join(m.paragraphs, "\n"), movedFrom
	l.noteFiling(history.Filed, history.Outcome{}, saved)
	return nil
}

func (l *Load) hold(id, reason string) {
	l.must(&picketv1.HoldRequest{DocumentId: id, Reason: reason, RequestId: crand.Text()})
	l.noteFiling(history.Held, history.Outcome{}, history.Filing{Document: id, Reason: reason})
}

// release ends the chosen holds under each of a file's ids.
func (l *Load) release(m *matter, chosen func(reason string) bool) {
	for _, id := range m.documents {
		listed, _ := l.must(&picketv1.ListKeptRequest{DocumentId: id}).(*picketv1.ListKeptResponse)
		for _, hold := range listed.GetHolds() {
			if chosen(hold.GetReason()) {
				l.noteFiling(history.Releasing, history.Outcome{}, history.Filing{Document: id, Reason: hold.GetReason()})
				l.must(&picketv1.ReleaseHoldRequest{DocumentId: id, Reason: hold.GetReason(), RequestId: crand.Text()})
			}
		}
	}
}

func (l *Load) purge(m *matter) {
	_, outcome, _ := l.persist(&picketv1.PurgeRequest{DocumentId: m.place(), RequestId: crand.Text()})
	l.noteFiling(history.Purged, outcome, history.Filing{Document: m.place()})
}

// readKept asks for each version that the file has had.
func (l *Load) readKept(m *matter) error {
	for _, read := range m.versions {
		response, outcome, _ := l.persist(&picketv1.ReadKeptRequest{DocumentId: read.Document, Version: read.Version})
		kept, _ := response.(*picketv1.ReadKeptResponse)
		var texts []string
		for _, chunk := range kept.GetDocument().GetChunks() {
			texts = append(texts, chunk.GetText())
		}
		read.Text = strings.Join(texts, "\n")
		l.noteFiling(history.KeptRead, outcome, read)
	}
	return context.Cause(l.ctx)
}

// checkReceipt searches the disk of each node, once a receipt names it as erased.
func (l *Load) checkReceipt(ctx context.Context, m *matter, search DiskSearch) {
	ctx, cancel := context.WithTimeout(ctx, erasingTime)
	defer cancel()
	ask := func() *picketv1.PurgeReceipt {
		response, _, _ := l.persist(&picketv1.PurgeRequest{DocumentId: m.place(), ReceiptOnly: true})
		receipt, _ := response.(*picketv1.PurgeReceipt)
		return receipt
	}
	searched := map[string]bool{}
	for {
		receipt := ask()
		for _, node := range receipt.GetErased() {
			if searched[node] {
				continue
			}
			read, file := history.Filing{Document: m.place()}, search(node, m.secret)
			// A fault may have put an older disk back since the receipt.
			if file != "" && slices.Contains(ask().GetErased(), node) && search(node, m.secret) != "" {
				read.Text = m.secret
			}
			searched[node] = true
			l.noteFiling(history.DiskRead, history.Outcome{Message: file}, read)
		}
		if len(receipt.GetErasing()) == 0 || !clock.Sleep(ctx, time.Second) {
			return
		}
	}
}
