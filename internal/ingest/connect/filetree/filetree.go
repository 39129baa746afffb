// Package filetree connects any server of files that have rules of their own.
//
// A pass has these steps. Until the last, gates only go up, so a kill at any point leaves nothing too open.
//
//  1. Walk the server.
//  2. Bring a local copy up to date (copy.go, fetch.go).
//  3. Wait until the directories have been read anew, and walk again. Shut each file that isn't in both walks as it is in the copy.
//  4. Import the others, with the server's identities (survey.go). That carries people's restrictions to wherever a file or its text has moved.
//  5. Take down the gates that neither walk calls for.
//
// So text is served only under rules that were read after it, and under those that held between two sights of its stamp.
// If nothing has changed, a pass is step 1 alone.
//
// One loop makes those walks, and further ones beside every step (walk.go). It puts up the gates that the rules call for (gates.go),
// and shuts what is gone or outdated. So no closing waits for a large file, a directory, a converter or the index.
package filetree

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	rpc "connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/validate"
)

// A Source implements connect.Source.
type Source struct {
	connect.Config
	server  Server
	options importer.Options
	kinds   *source.Reader
	copy    *localCopy
	// turn is that of the pass under way.
	turn *connect.Turn
	// mu guards the next five. Whoever writes gates holds it from reading them until the write has ended.
	mu sync.Mutex
	// latest is the last walk, and view the last sight of the cluster. Until a pass has its own, they are the pass before's.
	latest listing
	view   *view
	// passedOver counts, by their endings, the files that the latest walk has not wanted.
	passedOver map[string]int
	// written counts a pass's changes of rules, and token covers those that open.
	written int
	token   string

	// reclaimAt is when an import next looks for walls to reclaim, even if nothing has moved.
	reclaimAt time.Time
	overlap   overlap
	// hasRefilled is set by refill.
	hasRefilled bool
}

var errPartial = errors.New("the share was not read whole, and closes after --max-lag unless it is")

// New takes the options by which files are read.
func New(config connect.Config, server Server, options importer.Options) (*Source, error) {
	c, err := openCopy(config.StateDir)
	kinds := &source.Reader{ReaderOptions: source.ReaderOptions{Converters: options.Converters}}
	return &Source{Config: config, server: server, options: options, kinds: kinds, copy: c}, err
}

// Leased implements connect.Source.
func (s *Source) Leased() []connect.Membership {
	return []connect.Membership{{Group: connect.Lease(s.Name), Member: connect.Everyone}}
}

// wants takes style sheets too, since they may hide some of a page's text.
func (s *Source) wants(name string) bool {
	return s.isDocument(name) || strings.EqualFold(path.Ext(name), ".css")
}

func (s *Source) isDocument(name string) bool {
	return s.kinds.Reads(name) && !strings.HasPrefix(path.Base(name), "~$") // Office's mark on a file that is open
}

type pass struct {
	*Source
	report connect.Report
	// walks is those of steps 1 and 3.
	walks []listing
	// asked is where the loop hears that one of those is wanted.
	asked chan chan<- sight
	// leavers has the files that were served before an import, whose gates may be spare. mu guards it.
	leavers map[string]bool
	// unread says why some files could not be fetched.
	unread                  map[string]Unreadable
	fetched, moved, removed int
	// problem is that of the last survey.
	problem string
	// isPartial says that some of the server seems to be missing, or that a folder's listing broke off.
	isPartial bool
}

// Pass implements connect.Source.
func (s *Source) Pass(ctx context.Context, turn *connect.Turn) (*connect.Report, error) {
	s.turn, s.written, s.token = turn, 0, ""
	p := &pass{Source: s, unread: map[string]Unreadable{}, asked: make(chan chan<- sight)}
	running, stop := context.WithCancel(ctx)
	watched := make(chan error)
	go func() {
		err := p.watch(ctx, running)
		stop()
		watched <- err
	}()
	err := p.run(running)
	hasRun := err == nil
	if hasRun {
		err = p.describe(running)
	}
	isRefused := running.Err() != nil && ctx.Err() == nil
	stop()
	if last := <-watched; isRefused {
		return nil, last
	} else if err = errors.Join(err, last); rpc.CodeOf(err) == rpc.CodePermissionDenied && !errors.Is(err, connect.ErrScopes) {
		err = fmt.Errorf("%w; %w", err, connect.ErrScopes)
	}
	if !hasRun {
		return nil, err
	} else if p.isPartial {
		err = errors.Join(err, errPartial)
	}
	return &p.report, err
}

func (p *pass) run(ctx context.Context) error {
	if err := p.witness(ctx); err != nil {
		return err
	}
	if err := p.follow(ctx); err != nil {
		return err
	}
	if p.fetched > 0 { // only its bytes tell of an edit that has kept a file's size and date
		if err := p.locked(func() error { return p.closeByLatest(ctx) }); err != nil {
			return err
		}
	}
	if err := p.load(ctx); err != nil {
		return err
	}
	return p.open(ctx)
}

func (s *Source) locked(work func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return work()
}

// confirm comes before all that opens. It puts a pass of each directory between the first walk and a second one.
func (p *pass) confirm(ctx context.Context) error {
	if domain := p.server.Domain(); domain != "" {
		if err := p.turn.AwaitDirectories(ctx, domain); err != nil {
			return err
		}
	}
	return p.witness(ctx)
}

// closeBy makes a walk the latest, and closes by it. Without a new sight of the cluster, the last one serves for that.
func (p *pass) closeBy(ctx context.Context, l listing, passedOver map[string]int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest, p.passedOver = l, passedOver
	err := p.refresh(ctx)
	if p.view == nil {
		return err
	}
	return errors.Join(err, p.closeByLatest(ctx))
}

// refresh replaces the view. Like the rest of this file's methods that don't take mu, it needs it.
func (p *pass) refresh(ctx context.Context) error {
	listed := map[string]bool{}
	for name := range p.latest {
		if p.latest.file(name) != nil && p.isDocument(name) {
			listed[name] = true
			for _, twin := range p.latest[name].twins {
				listed[twin] = validate.ID("id", p.idOf(twin)) == nil
			}
		}
	}
	maps.DeleteFunc(listed, func(_ string, isValid bool) bool { return !isValid })
	v, err := p.look(ctx, listed, p.leavers)
	if err == nil {
		err = p.checkFolder(ctx, v)
	}
	if err == nil {
		p.view = v
	}
	return err
}

// closeByLatest also erases from the copy what is retracted.
func (p *pass) closeByLatest(ctx context.Context) error {
	return errors.Join(p.close(ctx, p.latestDemands()), p.copy.erase(p.view.retracted))
}

// latestDemands has the gates of the latest walk, and shuts the documents that it lacks or shows to be outdated.
func (p *pass) latestDemands() map[string]demand {
	demands, records := make(map[string]demand, len(p.latest)), p.copy.records()
	mayBeEdited := p.copy.editedSince(p.turn.Shares()[p.Name].ReadAt)
	for name := range p.view.served {
		demands[name] = demand{isShut: true}
	}
	for name := range p.latest {
		if e := p.latest.file(name); e != nil && p.isDocument(name) && (!p.view.served[name] || !records[name].isOutdatedBy(e, mayBeEdited)) {
			demands[name] = demand{gates: e.Rule.Gates}
		}
	}
	return demands
}

// close puts up what some demands call for.
func (p *pass) close(ctx context.Context, demands map[string]demand) error {
	lacking, _ := p.compare(p.view, newLayout(demands))
	return p.raise(ctx, lacking)
}

// checkFolder refuses to take over a folder whose documents are not the source's, since all would get its viewer.
func (p *pass) checkFolder(ctx context.Context, v *view) error {
	if p.gatesOf(v.access[p.folderObject(".")]).has(leaseGate(p.Name)) {
		return nil
	}
	if len(v.served) > 0 && !p.options.Tree.Moved {
		return fmt.Errorf("the cluster has documents whose ids begin with %q; choose another --source, or pass --moved if they are this source's files", p.Name+"/")
	}
	for req := (&picketv1.ListDocumentsRequest{Folders: []string{p.Name}}); ; {
		page, err := connect.Patiently(ctx, p.Cluster.ListDocuments, req)
		for _, doc := range page.GetDocuments() {
			if !strings.HasPrefix(doc.GetId(), p.Name+"/") {
				return fmt.Errorf("%s has other documents, such as %q; choose another --source", p.folderObject("."), doc.GetId())
			}
		}
		if rpc.CodeOf(err) == rpc.CodeNotFound {
			return nil
		}
		if req.PageToken = page.GetNextPageToken(); err != nil || req.PageToken == "" {
			return err
		}
	}
}

// demands has each document that is served or in the copy. A file is shut unless the copy has what the walks have seen.
func (p *pass) demands() map[string]demand {
	records := p.copy.records()
	demands := make(map[string]demand, len(records))
	for name := range p.view.served {
		demands[name] = demand{isShut: true}
	}
	for name, r := range records {
		latest := p.latest.file(name)
		switch {
		case !p.isDocument(name):
		case latest == nil || !r.Stamp.isAsLong(latest.Stamp) || !p.isWitnessed(name, r):
			demands[name] = demand{isShut: true}
		default:
			d := demand{gates: latest.Rule.Gates}
			for _, l := range p.walks {
				d.gates = d.gates.with(l[name].Rule.Gates)
			}
			demands[name] = d
		}
	}
	return demands
}

// finalDemands also shuts the documents that the import has left with an earlier file's text.
func (p *pass) finalDemands() map[string]demand {
	demands := p.demands()
	for _, id := range p.copy.state.Import.unloaded() {
		if name := strings.TrimPrefix(id, p.Name+"/"); p.view.served[name] {
			demands[name] = demand{isShut: true}
		}
	}
	return demands
}

// differences spares the gates that the next pass would only put up again, and leaves the keep-outs to the walks.
func (p *pass) differences() (lacking, spare []row) {
	lacking, spare = p.compare(p.view, newLayout(p.finalDemands()))
	spare = slices.DeleteFunc(spare, func(r row) bool { return r.gate.isKeepOut(p.Name) })
	if len(spare) == 0 {
		return lacking, nil
	}
	_, spareToLatest := p.compare(p.view, newLayout(p.latestDemands()))
	isSpare := make(map[row]bool, len(spareToLatest))
	for _, r := range spareToLatest {
		isSpare[r] = true
	}
	return lacking, slices.DeleteFunc(spare, func(r row) bool { return !isSpare[r] })
}

// open is step 5.
func (p *pass) open(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	lacking, spare := p.differences()
	if len(spare) > 0 && len(p.walks) == 1 {
		if err := p.raise(ctx, lacking); err != nil {
			return err
		}
		p.mu.Unlock()
		err := p.confirm(ctx)
		if p.mu.Lock(); err != nil {
			return err
		}
		lacking, spare = p.differences()
	}
	if err := p.raise(ctx, lacking); err != nil {
		return err
	}
	if err := p.lower(ctx, spare); err != nil {
		return err
	}
	if err := p.refill(ctx); err != nil {
		return err
	}
	if top := p.folderObject("."); !slices.Contains(p.view.access[top].GetViewers(), connect.Lease(p.Name)) {
		return p.opening(ctx, []*picketv1.PermissionChange{add(top, "viewer", connect.Lease(p.Name))})
	}
	return nil
}
