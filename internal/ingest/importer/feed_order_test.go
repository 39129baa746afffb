package importer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/wire"
)

// A delivery is one file of a feed: a batch of changes, or a full export.
type delivery struct {
	source string
	// minute counts from feedsBegin.
	minute  int
	isWhole bool
	lines   []string
}

var feedsBegin = time.Now().Add(-29 * 24 * time.Hour)

func batchAt(minute int, lines ...string) delivery {
	return delivery{source: "claims", minute: minute, lines: lines}
}

func exportAt(minute int, lines ...string) delivery {
	return delivery{source: "claims", minute: minute, isWhole: true, lines: lines}
}

func (d delivery) from(source string) delivery {
	d.source = source
	return d
}

// copiedAt returns the same rows under another date.
func (d delivery) copiedAt(minute int) delivery {
	d.minute = minute
	return d
}

func textRow(id, text string) string { return fmt.Sprintf(`{"id": %q, "text": %q}`, id, text) }

func (s *site) tryDelivery(d delivery) (*importer.Report, error) {
	name := fmt.Sprintf("%s-%d.jsonl", d.source, d.minute)
	s.writeText(name, strings.Join(d.lines, "\n"))
	require.NoError(s.t, os.Chtimes(s.path(name), time.Time{}, feedsBegin.Add(time.Duration(d.minute)*time.Minute)))
	if !d.isWhole {
		return s.try(importer.Options{Source: d.source, AllowUnknown: true}, name)
	}
	report, err := importer.Sync(s.t.Context(), s, []string{s.path(name)}, importer.SyncOptions{Source: d.source})
	if err != nil {
		return nil, err
	}
	return report.Documents, report.Refusal
}

// mustDeliver returns the last one's warnings.
func (s *site) mustDeliver(all ...delivery) (warnings string) {
	s.t.Helper()
	for _, d := range all {
		report, err := s.tryDelivery(d)
		require.NoError(s.t, err, d)
		warnings = strings.Join(report.Warnings, "\n")
	}
	return warnings
}

// requireHeld delivers a file that must fail as stale, and name an id.
func (s *site) requireHeld(d delivery, id string) {
	s.t.Helper()
	_, err := s.tryDelivery(d)
	require.ErrorAs(s.t, err, new(*age.Error))
	require.ErrorContains(s.t, err, `"`+id+`"`)
}

func TestAnOldLineWithoutTextWithdrawsNoNewerVersion(t *testing.T) {
	for name, pair := range map[string][2]delivery{
		"by source_version": {batchAt(3, numberedRow("a", 1, "")), batchAt(2, numberedRow("a", 2, "new"))},
		"by version 0":      {batchAt(3, numberedRow("a", 0, "")), batchAt(2, numberedRow("a", 1, "new"))},
		"by date":           {batchAt(1, textRow("a", "")), batchAt(2, textRow("a", "new"))},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			require.Contains(t, s.mustDeliver(pair[1], pair[0]), "not withdrawn")
			s.serves("a new")
		})
	}
	t.Run("before finalize", func(t *testing.T) {
		s := newSiteOver(t, loadingtest.NewAt(t, wire.RulesProtocol))
		s.mustDeliver(batchAt(1, numberedRow("a", 2, "new")), batchAt(2, numberedRow("a", 1, "")))
		s.serves("a new")
	})
}

func TestWhatOvertakesADocumentIsRemembered(t *testing.T) {
	for name, pair := range map[string][2]delivery{
		"no text, by source_version": {batchAt(1, numberedRow("a", 2, "")), batchAt(2, numberedRow("a", 1, "old"))},
		"no text, in an export":      {exportAt(1, numberedRow("a", 2, ""), rowOf("b")), batchAt(2, numberedRow("a", 1, "old"))},
		"no text, by date":           {batchAt(2, textRow("a", "")), batchAt(1, textRow("a", "old"))},
		"an export that lacks it":    {exportAt(2, rowOf("b")), batchAt(1, numberedRow("a", 1, "old"))},
		"a deletion":                 {batchAt(1, `{"id": "a", "deleted": true}`), batchAt(2, textRow("a", "old"))},
		"a deletion and a move": {
			batchAt(1, `{"id": "a", "source_version": 3, "deleted": true}`),
			batchAt(2, `{"id": "a", "source_version": 2, "moved_from": ["z"], "text": "old"}`),
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.mustDeliver(pair[:]...)
			require.NotContains(t, s.live(), "a")
		})
	}
}

func TestARepeatedBatchBringsNothingBack(t *testing.T) {
	for _, row := range []string{textRow("a", "wrong"), numberedRow("a", 30, "wrong")} {
		s, added := newSite(t), batchAt(2, row)
		s.mustDeliver(exportAt(1, rowOf("b")), added, exportAt(3, rowOf("b")))
		require.Contains(t, s.mustDeliver(added), `"a"`)
		s.requireHeld(added.copiedAt(4), "a")
		s.serves("b b")
		s.mustDeliver(batchAt(5, row, rowOf("c")))
		s.serves("a wrong", "b b", "c c")
	}
}

func TestALateBatchChangesOnlyWhatNoLaterOneHas(t *testing.T) {
	s := newSite(t)
	s.mustDeliver(batchAt(1, textRow("a", "monday"), textRow("b", "monday"), textRow("c", "monday")))
	s.mustDeliver(batchAt(3, textRow("a", "wednesday"), textRow("b", "monday")))
	warnings := s.mustDeliver(batchAt(2, textRow("a", "tuesday"), textRow("b", "tuesday"), textRow("c", "tuesday"), textRow("d", "tuesday")))
	require.Contains(t, warnings, `"a" "b"`)
	s.serves("a wednesday", "b monday", "c tuesday", "d tuesday")

	_, err := s.try(importer.Options{Source: "claims", AsOf: time.Now()}, "claims-2.jsonl")
	require.NoError(t, err)
	s.serves("a tuesday", "b tuesday", "c tuesday", "d tuesday")
}

func TestAStaleBatchReplacesNoVersionFromBeforeTheUpgrade(t *testing.T) {
	s, monday := newSiteOver(t, loadingtest.NewAt(t, wire.RulesProtocol)), batchAt(1, textRow("a", "monday"), rowOf("b"))
	s.mustDeliver(monday, batchAt(2, textRow("a", "tuesday")))
	s.Raise(wire.MendsProtocol)
	s.requireHeld(monday, "a")
	s.serves("a tuesday", "b b")
}

func TestAnExportThatIsOlderThanABatchLeavesThatAlone(t *testing.T) {
	s := newSite(t)
	s.mustDeliver(exportAt(1, textRow("a", "first"), textRow("b", "first"), rowOf("gone")), batchAt(3, textRow("a", "third"), rowOf("added")))
	s.mustDeliver(exportAt(2, textRow("a", "first"), textRow("b", "second")))
	s.serves("a third", "b second", "added added")
}

func TestACopyOfAnOldExportWithdrawsAndBringsNothingBack(t *testing.T) {
	s := newSite(t)
	monday, tuesday := exportAt(1, textRow("a", "old"), rowOf("deleted"), rowOf("b")), exportAt(2, rowOf("b"), textRow("a", "new"), rowOf("added"))
	s.mustDeliver(monday, tuesday)
	for minute := range 2 {
		s.requireHeld(exportAt(3+minute, rowOf("b"), rowOf("deleted"), textRow("a", "old")), "deleted")
		s.serves("a new", "b b")
	}
	s.mustDeliver(tuesday.copiedAt(5))
	s.serves("a new", "b b", "added added")

	t.Log("a table that has lost its new row is as it was, and that is its last word")
	wednesday := exportAt(6, append(tuesday.lines, rowOf("mistake"))...)
	require.Contains(t, s.mustDeliver(wednesday, tuesday.copiedAt(7)), "rows of an earlier one")
	require.Empty(t, s.mustDeliver(tuesday.copiedAt(8)))
	s.requireHeld(wednesday.copiedAt(9), "mistake")
	s.serves("a new", "b b", "added added")

	_, err := s.pipe(importer.SyncOptions{AsOf: time.Now()}, monday.lines...)
	require.NoError(t, err)
	s.serves("a old", "b b", "deleted deleted")
}

func TestARepeatedExportLoadsTheFilesThatItsLinesName(t *testing.T) {
	s, line := newSite(t), `{"id": "a", "file": "a.md"}`
	s.write("a.md", "first")
	s.mustDeliver(exportAt(1, line), exportAt(2, line, rowOf("b")))
	s.write("a.md", "second")
	s.mustDeliver(exportAt(3, line))
	s.serves("a second")

	s.remove("a.md")
	_, err := s.pipe(importer.SyncOptions{MaxRemovals: new(1), Documents: importer.Options{FilesIn: s.dir}}, line)
	require.ErrorContains(t, err, "not served")
	s.serves()
	s.write("a.md", "second")
	_, err = s.pipe(importer.SyncOptions{Documents: importer.Options{FilesIn: s.dir}}, line)
	require.NoError(t, err)
	s.serves("a second")
}

// The later sync runs whole between the planning of the slow one's put and its commit.
func TestALaterSyncFencesASlowOne(t *testing.T) {
	for _, id := range []string{"stored", "new"} {
		s := newSite(t)
		s.mustDeliver(exportAt(1, rowOf("b"), rowOf("stored")))
		s.BeforeCommit = func() error {
			s.BeforeCommit = nil
			s.mustDeliver(exportAt(3, rowOf("b")))
			return nil
		}
		_, err := s.tryDelivery(exportAt(2, rowOf("b"), textRow(id, "edited")))
		require.ErrorAs(t, err, new(*age.Error))
		s.serves("b b")
	}
}

func TestASourceWithdrawsNoVersionThatAnotherHas(t *testing.T) {
	for _, text := range []string{"settled", "open"} {
		s := newSite(t)
		opened := batchAt(2, textRow("a", "open"))
		s.mustDeliver(exportAt(1, rowOf("b")), opened, batchAt(1, textRow("a", text)).from("archive"), opened)
		require.Contains(t, s.mustDeliver(exportAt(3, rowOf("b"), textRow("a", ""))), "another source")
		s.mustDeliver(exportAt(4, rowOf("b")), exportAt(5, rowOf("b")))
		s.serves("a "+text, "b b")
		s.mustDeliver(exportAt(6, rowOf("c")).from("archive"))
		s.serves("b b", "c c")
	}
}

func TestAWriteWithoutASourceLeavesADocumentItsFeeds(t *testing.T) {
	s := newSite(t)
	s.mustDeliver(exportAt(1, rowOf("a"), rowOf("b"), rowOf("c")), batchAt(2, textRow("a", "mended")).from(""))
	require.NoError(t, s.putByHand("b", false, "mended"))
	s.mustDeliver(exportAt(3, rowOf("c")))
	s.serves("c c")
}

func TestASourceWithdrawsWhatAnEarlierOneHadToo(t *testing.T) {
	for _, gone := range [][]string{nil, {textRow("a", "")}} {
		for _, isWhole := range []bool{false, true} {
			s, migration := newSite(t), delivery{source: "migration", minute: 1, isWhole: isWhole, lines: list(rowOf("a"), rowOf("b"))}
			s.mustDeliver(migration, exportAt(2, rowOf("a"), rowOf("b")), batchAt(3, rowOf("a")), exportAt(4, append(gone, rowOf("b"))...), migration)
			s.serves("b b")
			s.mustDeliver(migration.copiedAt(5), exportAt(6, append(gone, rowOf("b"))...))
			s.serves("a a", "b b")
		}
	}
}

func TestABatchThatRepeatsALineIsRemembered(t *testing.T) {
	s, row := newSite(t), numberedRow("a", 7, "wrong")
	first, second := batchAt(2, row), batchAt(3, row, rowOf("b"))
	s.mustDeliver(exportAt(1, row, rowOf("b")), first, second, exportAt(4, rowOf("b")))
	s.requireHeld(first.copiedAt(5), "a")
	s.requireHeld(second.copiedAt(6), "a")
	s.serves("b b")

	s = newSite(t)
	s.mustDeliver(exportAt(1, row, rowOf("b")), batchAt(3, row), exportAt(2, rowOf("b")))
	s.serves("a wrong", "b b")
}

func TestAStaleBatchReplacesNoLaterCorrection(t *testing.T) {
	for name, correct := range map[string]func(*site){
		"by hand":          func(s *site) { require.NoError(s.t, s.putByHand("a", false, "mended")) },
		"without a source": func(s *site) { s.mustDeliver(batchAt(3, textRow("a", "mended")).from("")) },
		"since dropped": func(s *site) {
			s.mustDeliver(exportAt(3, textRow("a", "mended"), rowOf("c")).from("archive"), exportAt(4, rowOf("c")).from("archive"))
		},
	} {
		s, monday := newSite(t), batchAt(1, textRow("a", "wrong"))
		s.mustDeliver(monday, batchAt(2, rowOf("b")))
		correct(s)
		require.Contains(t, s.mustDeliver(monday), `"a"`, name)
		require.NotEqual(t, "wrong", s.texts()["a"], name)
	}
}

func TestTheDeletionOfAnUnknownOldIDIsPartOfItsMove(t *testing.T) {
	s := newSite(t)
	s.mustDeliver(batchAt(1, `{"id": "old", "deleted": true}`, `{"id": "new", "text": "claim", "moved_from": ["old"]}`))
	s.serves("new claim")
}

func TestALineWithoutTextMakesNoDocumentForAPut(t *testing.T) {
	for _, line := range list(textRow("a", ""), numberedRow("a", 3, "")) {
		s := newSite(t)
		s.mustDeliver(batchAt(1, line))
		s.ReadsFirst = func(*picketv1.Document) bool { return true }
		req := &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{Id: "a", ExpectedVersion: new(uint64(0)), Chunks: []*picketv1.Chunk{{Text: "first"}}}}}
		_, err := s.PutDocuments(t.Context(), req)
		require.NoError(t, err)
		s.serves("a first")
		_, err = s.PutDocuments(t.Context(), req)
		require.ErrorContains(t, err, "expected_version")
	}
}

// A program of release 0.4.0 withdraws by WithdrawFiles.files, and dates no load.
func TestAProgramWithoutDatesBringsNothingBack(t *testing.T) {
	s, added := newSite(t), batchAt(1, textRow("a", "old"), textRow("b", "old"))
	s.mustDeliver(added, batchAt(2, textRow("b", "new")))
	file := &picketv1.WithdrawFilesRequest_File{DocumentId: "a", Version: 1, MayReturn: true}
	_, err := s.WithdrawFiles(t.Context(), &picketv1.WithdrawFilesRequest{Files: []*picketv1.WithdrawFilesRequest_File{file}})
	require.NoError(t, err)
	s.mustDeliver(added)
	s.serves("b new")

	old := &picketv1.Document{Id: "b", Chunks: []*picketv1.Chunk{{Text: "old"}}}
	resp, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{
		Documents: []*picketv1.Document{old}, Load: &picketv1.Load{Source: "claims", Stale: true},
	})
	require.NoError(t, err)
	require.True(t, resp.GetOutcomes()[0].GetStale())
	s.serves("b new")
}

func TestALateSplitLeavesItsRestToTheNextSync(t *testing.T) {
	const at = `"moved_at": "2026-05-01T02:00:00Z"`
	s, table := newSite(t), list(`{"id": "a", "text": "mended", `+at+`}`, textRow("b", "car"))
	split := batchAt(2, `{"id": "a", "text": "roof", "moved_from": ["a"], `+at+`}`, `{"id": "b", "text": "car", "moved_from": ["a"], `+at+`}`)
	s.mustDeliver(exportAt(1, textRow("a", "both")), exportAt(3, table...), split, exportAt(4, table...))
	s.serves("a mended", "b car")
}

func TestASyncWithoutASourceOutdatesOnlyItsOwnIDs(t *testing.T) {
	s := newSite(t)
	s.mustDeliver(exportAt(2, rowOf("a")).from(""), batchAt(1, textRow("a", "old"), rowOf("unrelated")).from(""))
	s.serves("a a", "unrelated unrelated")
}
