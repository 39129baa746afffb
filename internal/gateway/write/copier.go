package write

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// parallelCopies is how many stored versions one write reads at a time.
	parallelCopies = 16
	// copyBytes is about how much text of stored versions one command takes along.
	copyBytes = validate.MaxRequestBytes
)

// A storedVersion is one that a write must keep.
type storedVersion struct {
	*wire.Version
	// of names a put unless the copy is for a hold.
	of *wire.VersionCommand_CopyOf
	// replacedBy is the position of the write's put that replaces it, if there is one.
	replacedBy *uint32
}

// A copier reads the stored versions that one write must keep. A small write can name any amount of text, so what
// doesn't fit into its command is kept ahead, by commands of the gateway's own. A repeat of the write finds those
// copies, and goes on from there. If the write is never made, they are dropped when their time is up, or
// by a retraction.
type copier struct {
	*Service
	copies []keptCopy
	// The copies from this one on have text, of so many bytes.
	unsaved, unsavedBytes int
	// seen has their versions. So the store takes them as provisional, and takes none that has been retracted meanwhile.
	seen []*wire.VersionCommand_Seen

	mu sync.Mutex
	// held is how many bytes are in memory, and charged the most that there have been.
	held, charged int
}

// copyAll returns the puts that keep some versions. It leaves out those that are retracted and erased.
func (svc *Service) copyAll(ctx context.Context, versions []storedVersion) ([]keptCopy, error) {
	c := &copier{Service: svc}
	for some := range slices.Chunk(versions, parallelCopies) {
		blobs := make([]content.Blob, len(some))
		reads, reading := errgroup.WithContext(ctx)
		for i, v := range some {
			reads.Go(func() (err error) {
				blobs[i], err = c.read(reading, v)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for i, v := range some {
			if err := c.add(ctx, v, blobs[i]); err != nil {
				return nil, err
			}
		}
		c.held = c.unsavedBytes
	}
	return c.copies, nil
}

func (c *copier) hold(ctx context.Context, bytes int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held += bytes; c.held <= c.charged {
		return nil
	}
	more := c.held - c.charged
	c.charged = c.held
	return lanes.Charge(ctx, more)
}

// read returns nil, and no error, only if the version is known to be gone, and the write can do without it.
func (c *copier) read(ctx context.Context, v storedVersion) (content.Blob, error) {
	layout, err := c.CurrentLayout(ctx)
	if err != nil {
		return nil, err
	}
	reading := fanout.WithCaller(ctx, fanout.Caller{Reserve: func(bytes int) error { return c.hold(ctx, bytes) }})
	fetch := c.Index.FetchRemains
	if v.of.Put == nil {
		brief, cancel := context.WithTimeout(reading, erasedTimeout)
		defer cancel()
		reading, fetch = brief, c.Index.FetchFullest
	}
	key := content.Key{Doc: v.of.Id, ID: v.Content}
	blob, err := fetch(reading, layout, key, int(v.Shard))
	switch {
	case err == nil, v.replacedBy != nil && errors.Is(err, fanout.ErrAbsent), v.Retracted && c.isErased(ctx, key):
		return blob, nil
	case refusal.ReasonOf(err) == refusal.Overload:
		return nil, err
	case v.of.Put != nil:
		return nil, refusal.Unavailable(refusal.Unreachable,
			"the version of %q that this supersedes must be kept, and can't be read: %s", key.Doc, refusal.Message(err))
	case errors.Is(err, fanout.ErrAbsent):
		return nil, refusal.Unavailable(refusal.Unreachable, "nothing was done, since a legal hold must keep version %d of %q, "+
			"which no index node has: put or retract the document first", v.Number, key.Doc)
	}
	return nil, refusal.Unavailable(refusal.Unreachable,
		"nothing was done, since a legal hold must keep version %d of %q, which can't be read: %s", v.Number, key.Doc, refusal.Message(err))
}

func (c *copier) add(ctx context.Context, v storedVersion, blob content.Blob) error {
	if blob == nil {
		if v.of.Put = v.replacedBy; v.replacedBy != nil {
			c.copies = append(c.copies, lostCopy(v.of))
		}
		return nil
	}
	size := blob.PlainSize()
	if c.unsavedBytes > 0 && c.unsavedBytes+size > copyBytes {
		if err := c.saveAhead(ctx); err != nil {
			return err
		}
	}
	c.unsavedBytes += size
	if err := c.hold(ctx, size); err != nil {
		return err
	}
	doc, blank := blob.Document(), blob.Blanks()
	if v.of.Put != nil { // only a hold keeps what has been retracted
		doc, blank = asStored(v.Version, doc), v.RetractedChunks
	}
	c.seen = append(c.seen, keys.AsSeen(v.of.Id, v.Version))
	kept := copyOf(doc, blank, v.of)
	kept.doc.Id = keys.CopyID(v.of.Id, v.Number)
	kept.put.Id = kept.doc.Id
	c.copies = append(c.copies, kept)
	return nil
}

// saveAhead commits the copies that have text. The write then only has to find them there.
func (c *copier) saveAhead(ctx context.Context) error {
	var ahead []keptCopy
	for i := c.unsaved; i < len(c.copies); i++ {
		if kept := c.copies[i]; kept.doc != nil {
			of := kept.put.CopyOf
			kept.put.CopyOf = &wire.VersionCommand_CopyOf{Id: of.Id, Number: of.Number, Since: of.Since}
			ahead, c.copies[i] = append(ahead, kept), storedCopy(of)
		}
	}
	c.held -= c.unsavedBytes
	cmd := &wire.VersionCommand{Seen: c.seen}
	c.unsaved, c.unsavedBytes, c.seen = len(c.copies), 0, nil
	_, err := c.commitWithCopies(ctx, c.ownWrite(), cmd, ahead)
	return err
}
