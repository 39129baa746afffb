package tracecache

import (
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
)

// describedAtOnce is how many documents one request names.
const describedAtOnce = 1000

func (c *Cache) refreshOnce(ctx context.Context) error {
	if c.isRefreshed {
		return nil
	}
	return c.refresh(ctx)
}

// refresh brings the records up to date. The state is saved after the records that it speaks for, so an interrupted
// refresh is merely repeated.
func (c *Cache) refresh(ctx context.Context) error {
	if err := c.followChanges(ctx); err != nil {
		return err
	}
	// A root's listing comes after the cursor, so whatever it misses comes as a change.
	known, err := c.cluster.ListRoots(ctx, &picketv1.ListRootsRequest{})
	if err != nil {
		return err
	}
	roots, hasChanged := map[string]bool{}, len(known.GetRoots()) != len(c.db.state.Roots)
	for _, root := range known.GetRoots() {
		roots[root.GetName()] = root.GetIsFile()
		delete(c.unrecorded, root.GetName())
		wasFile, wasListed := c.db.state.Roots[root.GetName()]
		hasChanged = hasChanged || !wasListed || wasFile != root.GetIsFile()
	}
	if hasChanged || c.db.state.Roots == nil || c.db.state.HasUnrecorded || len(c.unrecorded) > 0 {
		if err := c.listRoots(ctx, roots); err != nil {
			return err
		}
	}
	if c.isRefreshed = true; c.changed == nil {
		c.changed = map[string]bool{}
	}
	return nil
}

func (c *Cache) followChanges(ctx context.Context) error {
	for {
		resp, err := c.cluster.DescribeDocuments(ctx, &picketv1.DescribeDocumentsRequest{ChangedSince: new(c.db.state.Cursor)})
		if err != nil {
			return err
		}
		if resp.GetStartOver() {
			c.db.state.Roots, c.hasStartedOver = nil, c.changed != nil
			c.db.state.Listing++
			if err := c.db.dropAll(fileKey); err != nil {
				return err
			}
		}
		if c.changed != nil {
			for _, doc := range resp.GetDocuments() {
				c.changed[doc.GetId()] = true
			}
			for _, id := range resp.GetRemovedIds() {
				c.changed[id] = true
			}
		}
		if err := c.db.putRecords(resp.GetDocuments()); err != nil {
			return err
		}
		if err := c.db.remove(resp.GetRemovedIds()); err != nil {
			return err
		}
		c.db.state.Cursor = resp.GetCursor()
		if err := c.db.saveState(); err != nil || !resp.GetMore() {
			return err
		}
	}
}

// listRoots lists the roots that the cache hasn't followed, and drops every other record that isn't in one that it has.
func (c *Cache) listRoots(ctx context.Context, roots map[string]bool) error {
	listed, isFollowed := map[string]bool{}, map[string]bool{}
	keep := func(docs []*picketv1.StoredDocument) error {
		for _, doc := range docs {
			listed[doc.GetId()] = true
		}
		return c.db.putRecords(docs)
	}
	// It is said before they are written, so that an interrupted listing leaves none for good.
	if len(c.unrecorded) > 0 {
		c.db.state.HasUnrecorded = true
		if err := c.db.saveState(); err != nil {
			return err
		}
	}
	all := maps.Clone(roots)
	maps.Copy(all, c.unrecorded)
	var singleFiles []string
	for name, isFile := range all {
		switch wasFile, wasListed := c.db.state.Roots[name]; {
		case wasListed && wasFile == isFile:
			isFollowed[name] = true
		case isFile:
			singleFiles = append(singleFiles, name)
		default:
			if err := c.list(ctx, name, keep); err != nil {
				return err
			}
		}
	}
	for ids := range slices.Chunk(singleFiles, describedAtOnce) {
		resp, err := c.cluster.DescribeDocuments(ctx, &picketv1.DescribeDocumentsRequest{DocumentIds: ids})
		if err != nil {
			return err
		}
		if err := keep(resp.GetDocuments()); err != nil {
			return err
		}
	}
	if err := c.db.removeUnless(func(root, id string) bool { return isFollowed[root] || listed[id] }); err != nil {
		return err
	}
	c.db.state.Roots, c.db.state.HasUnrecorded = roots, len(c.unrecorded) > 0
	return c.db.saveState()
}

func (c *Cache) list(ctx context.Context, root string, each func([]*picketv1.StoredDocument) error) error {
	for page := uint32(0); ; {
		resp, err := c.cluster.DescribeDocuments(ctx, &picketv1.DescribeDocumentsRequest{Prefix: root + "/", Page: page})
		if err == nil {
			err = each(resp.GetDocuments())
		}
		if page = resp.GetNextPage(); err != nil || page == 0 {
			return err
		}
	}
}

// fill gets the traces of the text of those of some files that lack them. It returns those that the cluster can't read.
func (c *Cache) fill(ctx context.Context, ids []string) (unread []string, err error) {
	if ids, err = c.db.takeOffers(ids); err != nil {
		return nil, err
	}
	wanted := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return c.unread[id] })
	// A request reads text for a few seconds only, so ask again until one round reads none.
	for progress := true; len(wanted) > 0 && progress; {
		var again []string
		for some := range slices.Chunk(wanted, describedAtOnce) {
			resp, err := c.cluster.DescribeDocuments(ctx, &picketv1.DescribeDocumentsRequest{DocumentIds: some, WithTraces: true})
			if err != nil {
				return nil, err
			}
			if err := c.db.putTexts(resp.GetDocuments()); err != nil {
				return nil, err
			}
			for _, doc := range resp.GetDocuments() {
				if doc.GetUnread() {
					again = append(again, doc.GetId())
				}
			}
		}
		wanted, progress = again, len(again) < len(wanted)
	}
	for _, id := range wanted {
		c.unread[id] = true
	}
	return slices.DeleteFunc(ids, func(id string) bool { return !c.unread[id] }), nil
}

// An Offer is the traces of a file that an import has read.
type Offer struct {
	ID     string
	Digest []byte
	Traces traceset.Set
}

// Offer saves the cache from asking the cluster for some files' text. An offer is used only while the cluster says that
// it serves all of a document with that digest.
func (c *Cache) Offer(offers []Offer) error {
	return c.use(func() error { return c.db.putOffers(offers) })
}

// Wants reports whether the cache lacks the traces of a file with some digest.
func (c *Cache) Wants(id string, digest []byte) (wants bool) {
	err := c.use(func() (err error) {
		wants, err = c.db.wants(id, digest)
		return err
	})
	return wants && err == nil
}
