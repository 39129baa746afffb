package load

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// policiesInFile is enough for every shard to have some.
const policiesInFile = 8

// policy is a case whose text is a clause that is retracted. In half of them that clause is also the title.
type policy struct {
	*testCase
	title, rest string
}

func (p *policy) document(title string, clauses ...string) *picketv1.Document {
	d := &picketv1.Document{Id: p.name, Title: title}
	for _, clause := range append(clauses, p.rest) {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: clause})
	}
	return d
}

// Correct imports some policies, and calls during with a function that retracts a clause of each and corrects most.
// Afterwards it imports the old wording again.
func (l *Load) Correct(r *rand.Rand, picket command.Runner, during func(correct func())) error {
	var policies []*policy
	for n := range policiesInFile {
		p := &policy{testCase: l.newTrial([]history.Trial{history.Correction, history.Title}[n%2]), rest: paragraph(r)}
		p.title = []string{"Policy", p.text()}[n%2]
		policies = append(policies, p)
	}
	source := policies[0].name
	path := filepath.Join(feedsDir(picket), source+".jsonl")
	if err := writePolicies(path, policies); err != nil {
		return err
	}
	if err := picket.Insist(l.ctx, r, nil, "import", "--source", source, path); err != nil {
		return err
	}
	var corrections []func()
	for _, p := range policies {
		l.admit(p.testCase, p.grant())
		corrections = append(corrections, l.planCorrection(r, p))
	}
	during(func() {
		var group sync.WaitGroup
		for _, correct := range corrections {
			group.Go(correct)
		}
		group.Wait()
	})

	// The old wording comes back in the same file, by another feed, or in a file that is new in other respects.
	switch r.IntN(3) {
	case 0:
		source += ".other"
	case 1:
		for _, p := range policies {
			p.rest = paragraph(r)
		}
		if err := writePolicies(path, policies); err != nil {
			return err
		}
	}
	_ = picket.Fumble(l.ctx, r, "import", "--source", source, path) // it may be refused
	for _, p := range policies {
		l.watch(p.testCase)
	}
	return nil
}

// planCorrection reads all that a correction needs, since the shard may be paused when it is made.
func (l *Load) planCorrection(r *rand.Rand, p *policy) func() {
	retraction, title := p.retraction(), "Corrected"
	if r.IntN(3) > 0 {
		retraction, title = p.chunkRetraction(l.fetch(p.name)), p.title
	}
	put, corrects := p.put(), r.IntN(4) > 0
	put.Documents[0] = p.document(title, paragraph(r))
	put.Documents[0].Reinstate = true
	return func() {
		l.restrict(p.testCase, retraction, true)
		var looking sync.WaitGroup
		looking.Go(func() { l.look(p.testCase) })
		if corrects {
			l.must(put)
			l.look(p.testCase)
		}
		looking.Wait()
	}
}

func writePolicies(path string, policies []*policy) error {
	var lines strings.Builder
	for _, p := range policies {
		line, err := protojson.Marshal(p.document(p.title, p.text()))
		if err != nil {
			return err
		}
		lines.Write(append(line, '\n'))
	}
	return writeFile(path, lines.String())
}
