package importer_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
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

func rowOf(id string) string { return fmt.Sprintf(`{"id": %q, "text": %q}`, id, prose(id)) }

func rowsOf(first, end int) (rows []string) {
	for i := first; i < end; i++ {
		rows = append(rows, rowOf(fmt.Sprint("c", i)))
	}
	return rows
}

// pipe syncs some lines as the source claims.
func (s *site) pipe(options importer.SyncOptions, lines ...string) (*importer.Report, error) {
	options.Source, options.Stdin = "claims", strings.NewReader(strings.Join(lines, "\n"))
	report, err := importer.Sync(s.t.Context(), s, []string{"-"}, options)
	if err != nil {
		return nil, err
	}
	return report.Documents, report.Refusal
}

func (s *site) mustPipe(lines ...string) *importer.Report {
	s.t.Helper()
	report, err := s.pipe(importer.SyncOptions{}, lines...)
	require.NoError(s.t, err)
	return report
}

// releaseHeld takes the result of an export that has the rows of an earlier one. The rows that would return must be out of
// service and listed. It then gives the one command that serves them.
func (s *site) releaseHeld(report *importer.Report, err error, lines ...string) error {
	s.t.Helper()
	require.ErrorContains(s.t, err, "--as-of now")
	require.NotEmpty(s.t, report.MayBeEarlier)
	for _, id := range report.MayBeEarlier {
		require.ErrorContains(s.t, err, `"`+id+`"`)
		require.NotContains(s.t, s.live(), id)
	}
	_, err = s.pipe(importer.SyncOptions{AsOf: time.Now()}, lines...)
	return err
}

// pipeReturn syncs an export that brings a row back. If isHeld, that must take the one command.
func (s *site) pipeReturn(isHeld bool, lines ...string) {
	s.t.Helper()
	report, err := s.pipe(importer.SyncOptions{}, lines...)
	if isHeld {
		err = s.releaseHeld(report, err, lines...)
	}
	require.NoError(s.t, err)
}

func TestASyncWithdrawsOnlyWhatItsSourceLacks(t *testing.T) {
	s := newSite(t)
	require.NoError(t, s.putByHand("by-hand", false, "hand"))
	for source, id := range map[string]string{"claims": "imported", "other": "others"} {
		s.writeText("feed.jsonl", rowOf(id))
		_, err := s.try(importer.Options{Source: source}, "feed.jsonl")
		require.NoError(t, err)
	}
	report, err := s.pipe(importer.SyncOptions{DryRun: true}, rowOf("a"))
	require.NoError(t, err)
	require.Equal(t, []string{"imported"}, report.Lacking)
	s.serves("by-hand hand", "others others", "imported imported")

	require.Equal(t, 1, s.mustPipe(rowOf("a"), rowOf("b")).Withdrawn)
	s.serves("by-hand hand", "others others", "a a", "b b")
	s.mustPipe(rowOf("a"), `{"id": "b", "text": null}`)
	s.serves("by-hand hand", "others others", "a a")
	require.NoError(t, s.putByHand("b", false, "taken"))
	s.mustPipe(rowOf("a"), rowOf("imported"))
	s.serves("by-hand hand", "others others", "a a", "imported imported", "b taken")
}

func TestTheGuardsOfASyncOfDocuments(t *testing.T) {
	s := newSite(t)
	s.mustPipe(rowsOf(0, 300)...)
	for why, lines := range map[string][]string{
		"the export has no documents":        nil,
		"withdraw 16 of 300 documents":       rowsOf(16, 300),
		"lacks all of the last 10":           rowsOf(0, 290),
		"standard input:300: each line must": append(rowsOf(0, 299), `{"id": "c299", "te`),
		"only one of chunks, text and file":  append(rowsOf(0, 299), `{"id": "c299", "text": "a", "file": "b.md"}`),
		"moved_at is not a time after":       append(rowsOf(0, 299), `{"id": "new", "moved_from": ["c299"], "moved_at": "1970-01-01", "file": "absent.md"}`),
		`document "c0" appears twice`:        append(rowsOf(0, 300), `{"id": "c0", "text": ""}`),
	} {
		_, err := s.pipe(importer.SyncOptions{}, lines...)
		require.ErrorContains(t, err, why)
		require.ErrorContains(t, err, "Nothing was written")
		require.Len(t, s.live(), 300)
	}
	_, err := s.pipe(importer.SyncOptions{Complete: true}, rowsOf(0, 290)...)
	require.NoError(t, err)
	require.Len(t, s.live(), 290)

	t.Log("an old export brings no row back")
	s.writeText("old.jsonl", strings.Join(rowsOf(1, 300), "\n"))
	require.NoError(t, os.Chtimes(s.path("old.jsonl"), time.Time{}, time.Now().Add(-time.Hour)))
	old, err := importer.Sync(t.Context(), s, []string{s.path("old.jsonl")}, importer.SyncOptions{Source: "claims"})
	require.NoError(t, err)
	require.ErrorContains(t, old.Refusal, "No document is loaded")
	require.Len(t, s.live(), 290)
	require.Contains(t, s.live(), "c0", "the later export has it")

	s.writeText("rules.csv", "object,relation,subject\ndoc:c1,blocked,user:ana\n")
	_, err = importer.Sync(t.Context(), s, []string{s.path("old.jsonl"), s.path("rules.csv")}, importer.SyncOptions{Source: "claims"})
	require.ErrorContains(t, err, "sync the permissions first")
	_, err = s.pipe(importer.SyncOptions{MaxRemovals: new(290)})
	require.NoError(t, err)
	s.serves()
}

func TestALineMayNameAFile(t *testing.T) {
	s := newSite(t)
	s.writeText("vault/bill.eml", sampleFile(t, "drying-bill.eml"))
	s.write("vault/note.md", "note")
	s.write("private.md", "private")
	options := importer.SyncOptions{Documents: importer.Options{FilesIn: s.path("vault"), CacheDir: t.TempDir()}}
	lines := []string{`{"id": "a", "file": "bill.eml", "metadata": {"claim": 17, "to": "us"}}`, `{"id": "b", "file": "note.md", "title": "Own"}`}
	_, err := s.pipe(options, append(lines, `{"id": "c", "file": "../private.md"}`)...)
	require.ErrorContains(t, err, "outside of --files")
	a := s.live()["a"].GetContent()
	require.Equal(t, "Zalana piwnica: drying bill", a.GetTitle())
	require.Equal(t, map[string]string{
		"claim": "17", "to": "us", "name": "bill.eml", "type": "eml", "from": "Zofia Wójcik <zofia@example.org>", "sent": "2026-03-03T08:30:00Z",
	}, a.GetMetadata())
	require.Equal(t, "Own", s.live()["b"].GetContent().GetTitle())

	s.writeText("vault/bill.eml", "\x00")
	for _, fails := range []bool{true, false} {
		report, err := s.pipe(options, lines...)
		require.Equal(t, fails, err != nil, err)
		require.Equal(t, []string{s.path("vault/bill.eml")}, report.Skipped)
		s.serves("b note")
	}
}

// A table's rows come, go, come back and get new ids, people wall and retract them, and syncs are killed. After each whole
// sync the source serves just its table, under every restriction that its rows have had.
func TestASyncFollowsItsTableThroughKills(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 63))
			table, retracted, walled := map[string]string{"always": rowOf("always")}, map[string]bool{}, map[string]bool{}
			ids := []string{"a", "b", "c", "d", "e"}
			sent, last, isRepeat := map[string]bool{}, "", false
			sync := func() error {
				lines := slices.Sorted(maps.Values(table))
				report, err := s.pipe(importer.SyncOptions{}, lines...)
				if export := fmt.Sprint(lines); export != last { // a retry is no repeat: another export must have come between
					isRepeat, last = sent[export], export
					sent[export] = true
				}
				if isRepeat && errors.As(err, new(*age.Error)) {
					err = s.releaseHeld(report, err, lines...)
				}
				isRepeat = isRepeat && err != nil
				return err
			}
			for step := range 30 {
				i := random.IntN(len(ids))
				switch id, act := ids[i], random.IntN(8); {
				case table[id] == "":
					table[id] = rowOf(id)
				case act < 4 || s.live()[id] == nil:
					delete(table, id)
				case act == 4:
					require.NoError(t, s.Retract(id))
					retracted[id] = true
				case act == 5:
					s.wall("doc:" + id)
					walled[id] = true
				default:
					ids[i] = fmt.Sprint(id[:1], step)
					delete(table, id)
					table[ids[i]] = fmt.Sprintf(`{"id": %q, "moved_from": [%q], "text": %q}`, ids[i], id, prose(id))
					walled[ids[i]] = walled[id]
					s.killAfter(random.IntN(5), sync)
					require.NoError(t, sync())
				}
				if s.killAfter(random.IntN(5), sync) && random.IntN(2) == 0 {
					continue
				}
				require.NoError(t, sync())
				want := slices.DeleteFunc(slices.Collect(maps.Keys(table)), func(id string) bool { return retracted[id] })
				require.ElementsMatch(t, want, slices.Collect(maps.Keys(s.live())))
				for _, id := range want {
					require.Equal(t, walled[id], slices.Contains(s.rows(), "doc:"+id+",blocked,user:ana"), id)
				}
			}
		})
	}
}

// A killedAfterPuts is a site whose loads end once they have written their documents.
type killedAfterPuts struct{ *site }

func (killedAfterPuts) AwaitIndex(context.Context, *picketv1.AwaitIndexRequest) (*picketv1.AwaitIndexResponse, error) {
	return nil, errInterrupted
}

func TestARowThatAKilledSyncHasPutIsWithdrawnByTheNext(t *testing.T) {
	s := newSite(t)
	_, err := importer.Sync(t.Context(), killedAfterPuts{s}, []string{"-"}, importer.SyncOptions{Source: "claims", Stdin: strings.NewReader(rowOf("a"))})
	require.ErrorIs(t, err, errInterrupted)
	s.serves("a a")
	s.mustPipe(rowOf("b"))
	s.serves("b b")
}

func TestARosterOfManyPages(t *testing.T) {
	s := newSite(t)
	var rows []string
	for i := range 1200 {
		rows = append(rows, fmt.Sprintf(`{"id": "%0500d", "text": "Row"}`, i))
	}
	for some := range slices.Chunk(rows, 400) {
		s.writeText("feed.jsonl", strings.Join(some, "\n"))
		_, err := s.try(importer.Options{Source: "claims"}, "feed.jsonl")
		require.NoError(t, err)
	}
	_, err := s.pipe(importer.SyncOptions{MaxRemovals: new(1199)}, rows[600])
	require.NoError(t, err)
	require.Len(t, s.live(), 1)
}

func numberedRow(id string, version int, text string) string {
	return fmt.Sprintf(`{"id": %q, "source_version": %d, "text": %q}`, id, version, text)
}

func TestARowComesBackWithItsSourceVersionAndNoEarlierOne(t *testing.T) {
	for _, protocol := range []uint32{wire.RulesProtocol, wire.MendsProtocol} {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) { comeBackWithSourceVersion(t, protocol) })
	}
}

func comeBackWithSourceVersion(t *testing.T, protocol uint32) {
	s := newSiteOver(t, loadingtest.NewAt(t, wire.RulesProtocol-1))
	a, b := rowOf("a"), numberedRow("b", 5, prose("b"))
	s.mustPipe(a, b)
	_, err := s.pipe(importer.SyncOptions{}, a)
	require.ErrorContains(t, err, "picket upgrade finalize")
	if s.finalize(); protocol > wire.RulesProtocol {
		s.Raise(protocol)
	}
	for round, lacking := range [][]string{{a}, {a, numberedRow("b", 5, "")}, {a, `{"id": "b", "text": ""}`}} {
		s.mustPipe(lacking...)
		s.mustPipe(lacking...)
		s.mustPipe(a, numberedRow("b", 4, prose("earlier")))
		s.serves("a a")
		s.pipeReturn(round > 0 && protocol >= wire.MendsProtocol, a, b) // the first such export was before the upgrade
		s.serves("a a", "b b")
	}
	s.mustPipe(a, numberedRow("b", 0, ""))
	s.serves("a a", "b b")

	t.Log("text that a later version of the row has taken out stays out")
	s.mustPipe(a, numberedRow("b", 7, ""))
	s.mustPipe(a, b)
	s.serves("a a")
	s.mustPipe(a, numberedRow("b", 7, prose("later")))
	s.serves("a a", "b later")
}

func TestARowComesBackToAnIDThatAnotherHasLeft(t *testing.T) {
	s := newSite(t)
	moved := fmt.Sprintf(`{"id": "new", "moved_from": ["old"], "moved_at": "2026-01-01T00:00:00Z", "text": %q}`, prose("first"))
	newcomer := fmt.Sprintf(`{"id": "old", "moved_from": ["old"], "moved_at": "2026-02-01T00:00:00Z", "text": %q}`, prose("second"))
	s.mustPipe(fmt.Sprintf(`{"id": "old", "text": %q}`, prose("first")))
	for night := range 2 {
		s.mustPipe(moved)
		s.serves("new first")
		s.pipeReturn(night > 0, moved, newcomer)
		s.serves("new first", "old second")
	}
}
