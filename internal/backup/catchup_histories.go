package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// sourceHistories says where each store keeps what its sources have loaded, and how two such records are joined.
var sourceHistories = [...]struct {
	prefix []byte
	merge  func(ours, theirs []byte, now time.Time) ([]byte, error)
}{
	token.Permissions: {keys.NotePrefix, rules.MergeNotes},
	token.Versions:    {keys.Sources.Key(""), mergeDocumentHistories},
}

// histories brings in what each source loaded after the backup, so that a file that was stale in the old cluster is stale here.
func (c *catchUp) histories(ctx context.Context, old *survivor, ours *edits) error {
	out, kind := c.writer(ctx, old.of), sourceHistories[old.of]
	registerPages := map[string]pair{}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.BucketOf(kind.prefix)), func(p pair) error {
		if number, ok := bytes.CutPrefix(p.key, registerPrefix); ok && len(bytes.Trim(number, "0123456789")) == 0 {
			registerPages[string(p.key)] = p.clone()
			return nil
		}
		if !bytes.HasPrefix(p.key, kind.prefix) || p.theirs == nil || !p.differs() || !belongs(old.of, p.key) {
			return nil
		}
		if merged, err := kind.merge(p.ours.GetValue(), p.theirs.Value, time.Now()); err == nil {
			return out.add(p.set(merged))
		}
		if c.mayReplace(old, ours, p) { // it is in another program's format
			return out.add(p.set(p.theirs.Value))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(out.flush(), c.mergeRegister(ctx, old, ours, registerPages))
}

func mergeDocumentHistories(ours, theirs []byte, now time.Time) ([]byte, error) {
	our, ourErr := age.ParseHistory(ours)
	their, theirErr := age.ParseHistory(theirs)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return nil, err
	}
	merged := age.Merge(their, our, now)
	if len(merged.Current) > 0 { // it is a feed's, whose files are told by their dates alone
		merged.Replaced = nil
	}
	merged.Forgotten = 0
	return age.EncodeHistory(merged)
}

// awaitFiles tells their roots' histories of the files that lack only their text. Those would pass for old copies of deleted ones.
func (c *catchUp) awaitFiles(ctx context.Context, lacking map[blobstore.Slot]newerVersion) error {
	awaited := map[string][]age.Digest{}
	for _, v := range lacking {
		if doc := string(keys.Name(v.stored.key)); v.theirs.Origin == wire.Version_ORIGIN_FILE {
			awaited[rootOf(doc)] = append(awaited[rootOf(doc)], tree.StoredDigest(doc, v.theirs.Sketch))
		}
	}
	out := c.writer(ctx, token.Versions)
	for root, files := range awaited {
		key := keys.Sources.Key(keys.HistoryOfRoot(root))
		stored, readErr := readRecord(ctx, c.Session, token.Versions, key)
		history, parseErr := age.ParseHistory([]byte(stored))
		value, err := age.EncodeHistory(history.Awaiting(files))
		if err = cmp.Or(readErr, parseErr, err); err == nil {
			err = out.add(swap(key, stored, string(value))...)
		}
		if err != nil {
			return err
		}
	}
	return out.flush()
}
