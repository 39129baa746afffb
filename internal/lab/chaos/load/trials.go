package load

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// finished has the cases that trials have closed, and the files that they have left held or purged.
// They are tried again after the last fault, and in restored clusters.
type finished struct {
	mu   sync.Mutex
	jobs []revisit
}

// A revisit asks a cluster about something that had its last change at a time.
type revisit struct {
	since history.Time
	// held is set for kept text, which only a backup can bring into another cluster.
	held bool
	ask  func(*Load) error
}

func (f *finished) add(held bool, ask func(*Load) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.jobs = append(f.jobs, revisit{history.Now(), held, ask})
}

// revisit asks at a cluster about all that is wanted.
func (f *finished) revisit(at *Load, wanted func(revisit) bool) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, job := range f.jobs {
		if wanted(job) {
			group.Go(func() error { return job.ask(at) })
		}
	}
	return group.Wait()
}

func (l *Load) newTrial(trial history.Trial) *testCase {
	c := l.newCase(string(trial))
	l.note(history.Planned, history.Outcome{}, history.Case{Name: c.name, Trial: trial})
	return c
}

// admit makes the grants that a case still lacks, and sees that it is open. Otherwise closing it would prove nothing.
func (l *Load) admit(c *testCase, grants ...*picketv1.Relationship) {
	for _, grant := range grants {
		l.must(byHand(add(grant)))
	}
	l.note(history.Opened, history.Outcome{}, history.Case{Name: c.name})
	_ = l.LookAt(Planted{c}) // it fails only if the run has ended
}

// watch looks at a closed case, now and at each revisit.
func (l *Load) watch(c *testCase) {
	look := func(at *Load) error { return at.LookAt(Planted{c}) }
	_ = look(l) // it fails only if the run has ended
	l.finished.add(false, look)
}

// feedsDir is where the files that are loaded lie.
func feedsDir(picket command.Runner) string { return filepath.Join(picket.Dir, "feeds") }

// writeFolder makes a folder hold exactly these files, which are given as paragraphs by their ids.
func writeFolder(picket command.Runner, root string, files map[string][]string) (args []string, _ error) {
	dir := filepath.Join(feedsDir(picket), root)
	errs := []error{os.RemoveAll(dir)}
	for id, paragraphs := range files {
		errs = append(errs, writeFile(filepath.Join(feedsDir(picket), id), strings.Join(paragraphs, "\n\n")+"\n"))
	}
	return []string{"--source", root, "--folders", dir}, errors.Join(errs...)
}

func writeFile(path, text string) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o750), os.WriteFile(path, []byte(text), 0o600))
}

// fetch returns a document's latest version, whoever may see it.
func (l *Load) fetch(id string) *picketv1.StoredDocument {
	fetched, _ := l.must(&picketv1.FetchDocumentsRequest{DocumentIds: []string{id}}).(*picketv1.FetchDocumentsResponse)
	if len(fetched.GetDocuments()) == 0 {
		return nil
	}
	return fetched.GetDocuments()[0]
}

// chunkRetraction retracts the chunk of a version that has the case's text.
func (c *testCase) chunkRetraction(of *picketv1.StoredDocument) *picketv1.RetractDocumentsRequest {
	position := slices.IndexFunc(of.GetContent().GetChunks(), func(chunk *picketv1.Chunk) bool {
		return strings.Contains(chunk.GetText(), c.text())
	})
	request := c.retraction()
	request.Retractions[0].Chunks, request.Retractions[0].ExpectedVersion = []uint32{uint32(position)}, new(of.GetVersion())
	return request
}
