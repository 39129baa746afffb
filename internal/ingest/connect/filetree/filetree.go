// Package filetree connects any server of files that have rules of their own.
//
// A pass has these steps. Until the last, gates only go up, so a kill at any point leaves nothing too open.
//
//  1. Walk the server, and put up the gates that its rules call for (gates.go), the first of them on the way (walk.go).
//  2. Bring a local copy up to date (copy.go, fetch.go).
//  3. Wait until the directories have been read anew, and walk again. Put up what the rules call for now, and shut each file
//     that isn't in both walks as it is in the copy.
//  4. Import the copy, by path. That carries retractions, holds and people's walls to wherever text has moved.
//  5. Take down the gates that neither walk calls for.
//
// So text is served only under rules that were read after it, and under those that held between two sights of its stamp.
// While steps 2 to 4 run, further walks put up gates, so that no closing waits for a large file, a directory or a converter.
// If nothing has changed, a pass is step 1 alone.
package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	rpc "connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/source"
)

// A Source implements connect.Source.
type Source struct {
	connect.Config
	server  Server
	options importer.Options
	kinds   *source.Reader
	copy    *localCopy
	// latest is the last walk, and view the last sight of the cluster. Until a pass has its own, they are the pass before's.
	latest listing
	view   *view
	// passedOver counts, by their endings, the files that the latest walk has not wanted.
	passedOver map[string]int
	// written counts a pass's changes of rules, and token covers them.
	written int
	token   string
	// reclaimAt is when an import next looks for walls to reclaim, even if nothing has moved.
	reclaimAt time.Time
	// hasRefilled is set by refill.
	hasRefilled bool
}

var (
	errScopes  = errors.New("the key needs the scopes documents, permissions and lift")
	errPartial = errors.New("the share was not read whole, and closes after --max-lag unless it is")
)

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
	// unread says why some files could not be fetched.
	unread                  map[string]Unreadable
	fetched, moved, removed int
	// isPartial says that some of the server seems to be missing, or that a folder's listing broke off.
	isPartial bool
}

// Pass implements connect.Source.
func (s *Source) Pass(ctx context.Context) (*connect.Report, error) {
	s.written, s.token = 0, ""
	p := &pass{Source: s, unread: map[string]Unreadable{}}
	if err := p.run(ctx); err != nil {
		if rpc.CodeOf(err) == rpc.CodePermissionDenied {
			err = fmt.Errorf("%w; %w", err, errScopes)
		}
		return nil, err
	}
	err := p.describe(ctx)
	if p.isPartial {
		err = errors.Join(err, errPartial)
	}
	return &p.report, err
}

func (p *pass) run(ctx context.Context) error {
	if err := p.witness(ctx); err != nil {
		return err
	}
	if err := p.closeByLatest(ctx); err != nil {
		return err
	}
	p.copy.retracted = p.view.retracted
	if err := p.watching(ctx, func() error { return p.follow(ctx, p.walks[0]) }); err != nil {
		return err
	}
	if p.mustLoad() {
		if err := p.load(ctx); err != nil {
			return err
		}
	}
	return p.open(ctx)
}

// confirm comes before all that opens. It puts a pass of each directory between the first walk and a second one.
func (p *pass) confirm(ctx context.Context) error {
	if domain := p.server.Domain(); domain != "" {
		if err := p.awaitDirectories(ctx, domain); err != nil {
			return err
		}
	}
	return p.witness(ctx)
}

// awaitDirectories may take for ever, so it ends as soon as closing fails, and says why.
func (p *pass) awaitDirectories(ctx context.Context, domain string) error {
	wait, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var failure error
	err := p.watchingFor(ctx, func(err error) bool {
		if failure = err; err != nil {
			giveUp()
		}
		return err != nil
	}, func() error { return connect.AwaitDirectories(wait, p.Config, domain) })
	return cmp.Or(failure, err)
}

// witness makes one of the walks that a file's stamp must be in.
func (p *pass) witness(ctx context.Context) error {
	err := p.walk(ctx)
	p.walks = append(p.walks, p.latest)
	return err
}

// closeByLatest puts up the gates of the latest walk, and shuts the documents that it lacks. It reads nothing of the copy.
func (p *pass) closeByLatest(ctx context.Context) error {
	listed := map[string]bool{}
	for name := range p.latest {
		if p.latest.file(name) != nil && p.isDocument(name) {
			listed[name] = true
		}
	}
	v, err := p.look(ctx, listed)
	if err != nil {
		return err
	}
	if err := p.checkFolder(ctx, v); err != nil {
		return err
	}
	p.view = v
	return p.close(ctx, p.latestDemands())
}

func (p *pass) latestDemands() map[string]demand {
	demands := make(map[string]demand, len(p.latest))
	for name := range p.view.served {
		demands[name] = demand{isShut: true}
	}
	for name := range p.latest {
		if e := p.latest.file(name); e != nil && p.isDocument(name) {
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

// watching goes on closing what the server closes for as long as some work takes. The work must not use the walks or the view.
func (p *pass) watching(ctx context.Context, work func() error) error {
	return p.watchingFor(ctx, func(err error) bool { return errors.Is(err, connect.ErrLogin) }, work)
}

// watchingFor makes no further walk once isFatal has said so of the last one's outcome.
func (p *pass) watchingFor(ctx context.Context, isFatal func(error) bool, work func() error) error {
	watch, stop := context.WithCancel(ctx)
	failed := make(chan error)
	go func() {
		var err error
		for !isFatal(err) && clock.Sleep(watch, p.Every) {
			if err = p.walk(watch); err == nil {
				err = p.closeByLatest(ctx)
			} else if watch.Err() != nil {
				err = nil
			}
		}
		failed <- err
	}()
	err := work()
	stop()
	return errors.Join(err, <-failed)
}

// demands has each document that is served or in the copy. A file is shut unless the copy has what the walks have seen.
func (p *pass) demands() map[string]demand {
	names, walks := p.copy.files(), append(slices.Clone(p.walks), p.latest)
	for name := range names {
		names[name] = p.isDocument(name)
	}
	for name := range p.view.served {
		names[name] = true
	}
	demands := make(map[string]demand, len(names))
	for name, isDocument := range names {
		if !isDocument {
			continue
		}
		var d demand
		for i, l := range walks {
			e := l.file(name)
			if e == nil || i < len(p.walks) && !p.copy.has(name, e) {
				d = demand{isShut: true}
				break
			}
			d.gates = gates(e.Rule.Gates).with(d.gates)
		}
		demands[name] = d
	}
	return demands
}

// finalDemands also shuts the documents that the import has left with an earlier file's text.
func (p *pass) finalDemands() map[string]demand {
	demands := p.demands()
	for _, id := range p.copy.state.Import.Unloaded {
		if name := strings.TrimPrefix(id, p.Name+"/"); p.view.served[name] {
			demands[name] = demand{isShut: true}
		}
	}
	return demands
}

// differences spares the gates that the next pass would only put up again.
func (p *pass) differences() (lacking, spare []row) {
	lacking, spare = p.compare(p.view, newLayout(p.finalDemands()))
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
	lacking, spare := p.differences()
	if len(spare) > 0 && len(p.walks) == 1 {
		if err := p.raise(ctx, lacking); err != nil {
			return err
		}
		if err := p.confirm(ctx); err != nil {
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
		return p.write(ctx, []*picketv1.PermissionChange{add(top, "viewer", connect.Lease(p.Name))})
	}
	return nil
}
