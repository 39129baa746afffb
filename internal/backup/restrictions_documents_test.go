package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

const storyChunks = 3

func randomDocumentWrite(r *rand.Rand) *wire.VersionCommand {
	id := fmt.Sprint(r.IntN(size))
	switch n := r.IntN(10); {
	case n < 5:
		put := &wire.VersionCommand_Put{Id: id, Version: &wire.Version{Content: r.Uint64(), Chunks: storyChunks}, Reinstate: true}
		return &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{put}}
	case n < 6:
		return &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id}}}
	case n < 8:
		return &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: id, Chunks: []uint32{r.Uint32N(storyChunks)}}}}
	}
	at := readAt.Add(time.Duration(2*r.IntN(2)-1) * time.Hour).UnixMicro()
	return &wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: []string{id}, Expires: &at}}
}

// A servedChunk is named by its content, so that it is the same in every cluster.
type servedChunk struct {
	doc     string
	content uint64
	chunk   uint32
}

func (f firm) served() (chunks []servedChunk) {
	records := f.recordsIn(nil)
	for i := range uint32(size * storyChunks) {
		doc, chunk := fmt.Sprint(i/storyChunks), i%storyChunks
		v := recordOf(entry{key: keys.VersionKey(doc), value: records[string(keys.VersionKey(doc))].GetValue()})
		if serves(v, v) && !slices.Contains(v.RetractedChunks, chunk) && (v.Expires == nil || *v.Expires > readAt.UnixMicro()) {
			chunks = append(chunks, servedChunk{doc, v.Content, chunk})
		}
	}
	return chunks
}

func (f firm) applyToDocuments(list []restriction) {
	for _, r := range list {
		cmd := &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: r.Document, Chunks: r.Chunks}}}
		if r.Kind != kindRetract {
			at, _ := f.Applied()
			entries, err := r.documentEntries(f.recordsIn(nil)[string(r.recordKey())], at.Index+1)
			require.NoError(f.t, err)
			cmd = &wire.VersionCommand{Raw: &wire.RawWrite{Entries: entries}}
		}
		require.NoError(f.t, f.applyBy(versions.Machine{}, cmd), r.Says)
	}
}

// A later version may repeat any text of an earlier one, so what closes any of it must close all of that.
func TestARestoreToAnyRevisionServesExactlyTheChunksThatNoLaterWriteClosed(t *testing.T) {
	t.Parallel()
	kept, closed := 0, 0
	for seed := range uint64(200) {
		r, old, restored := rand.New(rand.NewPCG(seed, 9)), newFirm(t), newFirm(t)
		for range 4 + r.IntN(12) {
			cmd := randomDocumentWrite(r)
			require.Equal(t, old.applyBy(versions.Machine{}, cmd) == nil, restored.applyBy(versions.Machine{}, cmd) == nil)
		}
		at, _ := old.Applied()
		since, want, part := token.Pair{token.Versions: {Revision: at.Index}}, old.served(), &wire.ArchivePart{}
		closed += len(want)
		var later []*wire.VersionCommand
		for range r.IntN(10) {
			part.Versions = append(part.Versions, old.changeBy(func() {
				if cmd := randomDocumentWrite(r); old.applyBy(versions.Machine{}, cmd) == nil {
					later = append(later, cmd)
				}
			}))
		}
		want = slices.DeleteFunc(want, func(c servedChunk) bool {
			isReplaced := slices.ContainsFunc(later, func(cmd *wire.VersionCommand) bool { return len(cmd.Puts) > 0 && cmd.Puts[0].Id == c.doc })
			key := keys.VersionKey(c.doc)
			owes := len(recordOf(entry{key: key, value: old.recordsIn(nil)[string(key)].Value}).Debts) > 0 // nothing dates that retraction
			return isReplaced && owes || slices.ContainsFunc(later, func(cmd *wire.VersionCommand) bool { return closes(cmd, c, isReplaced) })
		})
		list := slices.Concat(batchesInOrder(restored.listAfter(part, since))...)
		restored.applyToDocuments(slices.Concat(list[:r.IntN(len(list)+1)], list)) // the first run is interrupted
		require.ElementsMatch(t, want, restored.served(), "seed %d", seed)
		kept, closed = kept+len(want), closed-len(want)
		require.NoError(t, old.Close())
		require.NoError(t, restored.Close())
	}
	require.Greater(t, min(kept, closed), 100)
}

func closes(cmd *wire.VersionCommand, c servedChunk, isReplaced bool) bool {
	for _, r := range cmd.Retracts {
		if r.Id == c.doc && (len(r.Chunks) == 0 || isReplaced || r.Chunks[0] == c.chunk) {
			return true
		}
	}
	return slices.Contains(cmd.Expire.GetIds(), c.doc) && cmd.Expire.GetExpires() <= readAt.UnixMicro()
}

func TestAKeptVersionThatWasDroppedHereIsWantedOnlyForAHoldThatIsNewThere(t *testing.T) {
	holds := func(reasons ...string) *wire.Op {
		records := &wire.HoldRecords{}
		for _, reason := range reasons {
			records.Holds = append(records.Holds, &wire.HoldRecord{Reason: reason})
		}
		value, err := records.MarshalVT()
		require.NoError(t, err)
		return &wire.Op{Key: keys.Under(keys.HoldsPrefix, "memo"), Value: value}
	}
	copyID := keys.CopyID("memo", 1)
	listing, err := (&wire.KeptVersion{Copy: copyID}).MarshalVT()
	require.NoError(t, err)
	kept := &wire.Op{Key: keys.KeptKey("memo", 1), Value: listing}
	copied := &wire.Op{Key: keys.VersionKey(copyID), Value: (&document{version: &wire.Version{Number: 1, Content: 7}}).entry().Value}
	for there, isWanted := range map[*wire.Op]bool{holds("a"): false, holds("a", "b"): false, holds("a", "b", "c"): true, holds("c"): true} {
		before := map[string]*wire.Op{string(there.Key): holds("a", "b"), string(kept.Key): kept, string(copied.Key): copied}
		n := (&lister{edits: [2]*edits{token.Versions: {before: before}}}).newNews(token.Versions, 0)
		for _, theirs := range []*wire.Op{there, kept, copied} {
			n.add(pair{key: theirs.Key, theirs: theirs})
		}
		require.Equal(t, isWanted, len(n.laterKept()) == 1)
		require.Equal(t, isWanted, n.keptThere("memo", copied.Key).theirs != nil)
	}
}

// Release 0.3.1 listed that reads were to judge an old id by a new one. No read does that any more.
func TestAListOfTheLastReleaseEndsTheIDsThatItHadJudgedByOthers(t *testing.T) {
	old := newSite(t)
	old.hasText = true
	put := func(s *site, id string) error {
		doc := &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{{Text: "The reserve is nine hundred."}}}
		_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
		return err
	}
	ids := []string{"judged", "lost", "departed"}
	for _, id := range append(ids, "other") {
		require.NoError(t, put(old, id))
	}
	here, file := old.restored(), filepath.Join(t.TempDir(), listFile)
	link, departure := &wire.MoveRecord{Kind: wire.MoveRecord_KIND_NAMED, Lost: true}, &wire.LostDeparture{From: "departed", To: "new", At: 5e14}
	value, err := departure.MarshalVT()
	require.NoError(t, err)
	lines := []string{earlierHeading}
	for _, r := range []restriction{
		{Kind: kindDocument, Document: "judged", PresentIDs: []string{"present"}},
		{Kind: kindRecord, Store: token.Versions, Key: keys.ReleasedMoveKeys("lost", "next", link)[0], Adds: true},
		{Kind: kindRecord, Store: token.Versions, Key: keys.ReleasedMoveKeys("lost", "next", link)[1], Adds: true},
		{Kind: kindRecord, Store: token.Versions, Key: keys.LostDepartureKey(departure), Value: value, Adds: true},
		{Kind: kindKeepOut, Key: keys.FactKey("folder:deal", keys.Viewer, "user:ana"), Leaver: "doc:other", Path: []string{"doc:other", "folder:deal"}},
	} {
		lines = append(lines, r.line())
	}
	require.NoError(t, os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o600))
	list, err := readList(file)
	require.NoError(t, err)
	require.Empty(t, here.apply(list, true))
	for _, id := range ids {
		require.True(t, here.version(id).Retracted, id)
		require.ErrorContains(t, put(here, id), "ID_ENDED")
	}
	require.False(t, here.version("other").Retracted)
}

// An import patches a file whose date has changed, which may happen at any time in either cluster.
func TestAPatchHereKeepsNoReplacedTextInService(t *testing.T) {
	load := func(s *site, text string) {
		doc := &picketv1.Document{Id: "memo", Chunks: []*picketv1.Chunk{{Text: text}}}
		_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: &picketv1.Load{Source: "files"}})
		require.NoError(t, err)
	}
	dates := 0
	act := func(s *site, what string) {
		s.edit(true, func() {
			if dates++; what == "patch" {
				patch := &picketv1.Patch{DocumentId: "memo", Metadata: map[string]string{"modified": fmt.Sprint(dates)}}
				_, err := s.versions.PatchDocuments(t.Context(), &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{patch}})
				require.NoError(t, err)
			} else if what == "edit" {
				load(s, fmt.Sprint("The reserve is ", dates))
			}
		})
	}
	for _, c := range []struct {
		there, beforeList, afterList string
		isServed                     bool
	}{
		{"edit", "", "", false}, {"edit", "patch", "", false}, {"edit", "", "patch", false}, {"edit", "patch", "patch", false},
		{"edit", "edit", "patch", true}, {"edit", "patch", "edit", true}, {"patch", "patch", "", true}, {"", "patch", "", true},
	} {
		old := newSite(t)
		old.hasText = true
		load(old, "The reserve is nine hundred.")
		here := old.restored()
		act(old, c.there)
		act(here, c.beforeList)
		l, _ := here.listFrom(old)
		act(here, c.afterList)
		require.Empty(t, here.apply(l.list, true))
		assert.Equal(t, c.isServed, !here.version("memo").Retracted, "%+v", c)
	}
}
