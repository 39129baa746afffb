// Package tracecache keeps a copy of the records of a cluster's files, and an index from each trace to the files that
// have or had it, so that an import reads only what has changed. It holds ids and hashes, and never text.
//
// The cache is disposable: all that it has comes from the cluster, or is checked against a digest that the cluster has.
// Each use begins by asking what has changed since the cache's cursor, which the cluster honours only if it names a
// change in its own present history. A cache that is damaged is emptied. One that is in use, or can't be written, is
// replaced by one in memory. So it can make an import slow, but not wrong.
package tracecache

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/text/traces"
)

// Cluster is the part of the API that the cache is filled from.
type Cluster interface {
	ListRoots(context.Context, *picketv1.ListRootsRequest) (*picketv1.ListRootsResponse, error)
	DescribeDocuments(context.Context, *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error)
}

// A Cache is safe for concurrent use.
type Cache struct {
	cluster Cluster

	mu sync.Mutex
	db *database
	// isRefreshed says that the database has caught up with the cluster since it was opened.
	isRefreshed bool
	// unrecorded has the roots that are in use though the cluster has no record of them, as after release 0.1.0, and
	// whether each is a single file. The cluster tells no changes of theirs, so each refresh lists them.
	unrecorded map[string]bool
	// unread has the files whose text the cluster couldn't give since then.
	unread map[string]bool
	// changed is nil until the cache has first caught up. It then gets the ids whose records change, unless
	// hasStartedOver says that any may have.
	changed        map[string]bool
	hasStartedOver bool
}

// A Holder is a file that has or had a trace.
type Holder struct {
	ID    string
	Roles traces.Role
	// Exact says that all 64 bits matched. A file may be listed twice, with the roles in which they did and the others.
	Exact bool
}

// Open returns the cache in a folder, which it makes if need be. With no folder, the cache is in memory.
func Open(dir string, cluster Cluster) *Cache {
	return &Cache{cluster: cluster, db: openDatabase(dir), unrecorded: map[string]bool{}, unread: map[string]bool{}}
}

// Close saves the cache, if it can.
func (c *Cache) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.db.close()
}

// use runs some work, and runs it again on an empty database if this one fails: first on disk, and then in memory.
func (c *Cache) use(work func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		err := work()
		if !errors.Is(err, errDatabase) || c.db.dir == "" {
			return err
		}
		c.db, c.isRefreshed, c.unread = c.db.replace(), false, map[string]bool{}
		c.hasStartedOver = c.changed != nil
	}
}

// isFile reports whether a record is a file's. Release 0.1.0 didn't say, so there it goes by the id.
func isFile(doc *picketv1.StoredDocument) bool {
	origin := doc.GetOrigin()
	return origin == picketv1.Origin_ORIGIN_FILE || origin == picketv1.Origin_ORIGIN_UNSPECIFIED && source.IsText(doc.GetId())
}

// Files returns the records of the files of every root, as they are now, in the order of their ids.
func (c *Cache) Files(ctx context.Context) (docs []*picketv1.StoredDocument, err error) {
	err = c.use(func() (err error) {
		if err = c.refresh(ctx); err == nil {
			docs, err = c.db.records("")
		}
		return err
	})
	return slices.DeleteFunc(docs, func(doc *picketv1.StoredDocument) bool { return !isFile(doc) }), err
}

// List returns the records of all documents below a root as they are now, whether or not they are files. The root need
// not be recorded yet, and from now on its files count among the others.
func (c *Cache) List(ctx context.Context, root string) (docs []*picketv1.StoredDocument, err error) {
	err = c.use(func() (err error) {
		docs = nil
		if err = c.refresh(ctx); err != nil {
			return err
		}
		if isFile, isRecorded := c.db.state.Roots[root]; isRecorded && !isFile {
			docs, err = c.db.records(root + "/")
			return err
		}
		return c.list(ctx, root, func(page []*picketv1.StoredDocument) error {
			if docs = append(docs, page...); slices.ContainsFunc(page, isFile) {
				c.unrecorded[root], c.isRefreshed = false, false
			}
			return nil
		})
	})
	return docs, err
}

// IncludeSingleFiles makes those of some documents that are roots by themselves count among the files, even if they
// are not recorded as roots yet.
func (c *Cache) IncludeSingleFiles(docs []*picketv1.StoredDocument) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, doc := range docs {
		if id := doc.GetId(); isFile(doc) && !strings.Contains(id, "/") && !c.db.state.Roots[id] {
			c.unrecorded[id], c.isRefreshed = true, false
		}
	}
}

// Holders returns the files that have or had each of some traces, as of the last Files or List. Those that are unread
// may have any.
func (c *Cache) Holders(ctx context.Context, wanted traceset.Set) (found map[traceset.Trace][]Holder, unread []string, err error) {
	err = c.use(func() (err error) {
		if err = c.refreshOnce(ctx); err != nil || len(wanted) == 0 {
			return err
		}
		if unread, err = c.db.lackingText(); err != nil {
			return err
		}
		if unread, err = c.fill(ctx, unread); err != nil {
			return err
		}
		found, err = c.db.holders(wanted)
		return err
	})
	return found, unread, err
}

// TracesOf returns all that is known of some files' traces, as of the last Files or List.
func (c *Cache) TracesOf(ctx context.Context, ids []string) (stored map[string]traces.Stored, err error) {
	err = c.use(func() error {
		if err := c.refreshOnce(ctx); err != nil {
			return err
		}
		if _, err := c.fill(ctx, ids); err != nil {
			return err
		}
		stored = make(map[string]traces.Stored, len(ids))
		for _, id := range ids {
			e, err := c.db.entry(id)
			if err != nil {
				return err
			} else if isFile(e.record) {
				stored[id] = e.traces()
			}
		}
		return nil
	})
	return stored, err
}
