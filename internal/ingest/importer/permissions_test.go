package importer_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/permissionstest"
)

// A world is a cluster with a real permission store, as a key with the scope permissions reaches it.
type world struct {
	loaded           []string
	importer.Cluster // nil: loads of permissions make no other calls
	t                *testing.T
	store            *permissionstest.Store
	dir              string
	// write, if set, stands in for the store in a load's writes.
	write func(*picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)
}

func newWorld(t *testing.T) *world {
	return &world{t: t, store: permissionstest.New(t), dir: t.TempDir()}
}

func (w *world) WritePermissions(
	ctx context.Context, req *picketv1.WritePermissionsRequest,
) (*picketv1.WritePermissionsResponse, error) {
	if w.write != nil {
		return w.write(req)
	}
	return w.store.WritePermissions(ctx, req)
}

func (w *world) ListPermissions(
	ctx context.Context, req *picketv1.ListPermissionsRequest,
) (*picketv1.ListPermissionsResponse, error) {
	return w.store.ListPermissions(ctx, req)
}

func (w *world) CheckNames(ctx context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	return w.store.CheckNames(ctx, req)
}

func (*world) ListDocuments(context.Context, *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	return nil, connect.NewError(connect.CodePermissionDenied, os.ErrPermission)
}

func (*world) AwaitIndex(context.Context, *picketv1.AwaitIndexRequest) (*picketv1.AwaitIndexResponse, error) {
	return &picketv1.AwaitIndexResponse{}, nil
}

func (w *world) rawFile(text string) []string {
	path := filepath.Join(w.dir, "f.csv")
	require.NoError(w.t, os.WriteFile(path, []byte(text), 0o600))
	require.NoError(w.t, os.Chtimes(path, time.Now(), time.Now())) // the kernel's clock lags
	return []string{path}
}

func (w *world) file(rows ...string) []string {
	return w.rawFile("object,relation,subject\n" + strings.Join(append(slices.Clone(rows), ""), "\n"))
}

// steps reads rows, of which those that begin with "-" are removals.
func (w *world) steps(rows ...string) (steps []rules.Step) {
	for _, row := range rows {
		row, remove := strings.CutPrefix(row, "-")
		set := &rules.Set{}
		require.NoError(w.t, set.ReadCSV("row", strings.NewReader(row), nil))
		steps = append(steps, rules.Step{Rule: set.Sorted()[0], Remove: remove})
	}
	return steps
}

func (w *world) try(req *picketv1.WritePermissionsRequest, rows ...string) (*picketv1.WritePermissionsResponse, error) {
	for _, step := range w.steps(rows...) {
		req.Changes = append(req.Changes, step.Change())
	}
	return w.store.WritePermissions(w.t.Context(), req)
}

func (w *world) byHand(rows ...string) {
	w.t.Helper()
	_, err := w.try(&picketv1.WritePermissionsRequest{AllowUnknown: true}, rows...)
	require.NoError(w.t, err)
}

func fileOf(source string, rows []string) string {
	return fmt.Sprint(source, slices.Sorted(slices.Values(rows)))
}

// dateFor vouches for rows only if they repeat an earlier file of their source. No other load may need that.
func (w *world) dateFor(source string, rows []string) (asOf time.Time) {
	file := fileOf(source, rows)
	if slices.Contains(w.loaded, file) {
		asOf = time.Now()
	}
	w.loaded = append(w.loaded, file)
	return asOf
}

// sync returns what is held back for the source.
func (w *world) sync(source string, rows ...string) []string {
	w.t.Helper()
	report, err := importer.Sync(w.t.Context(), w, w.file(rows...), importer.SyncOptions{Source: source, AsOf: w.dateFor(source, rows)})
	require.NoError(w.t, err)
	return stepsOf(report.Held)
}

func (w *world) load(source string, rows ...string) []string {
	w.t.Helper()
	report, err := importer.Import(w.t.Context(), w, w.file(rows...), importer.Options{Source: source, AsOf: w.dateFor(source, rows)})
	require.NoError(w.t, err)
	return stepsOf(report.Held)
}

func stepsOf(held importer.Held) (steps []string) {
	for _, wish := range held {
		steps = append(steps, wish.Step.String())
	}
	return steps
}

func (w *world) held(words ...string) importer.Held {
	held, err := importer.ListHeld(w.t.Context(), w, importer.HeldFilter{Words: words})
	require.NoError(w.t, err)
	return held
}

func (w *world) lift(held importer.Held) int {
	lifted, err := importer.Lift(w.t.Context(), w, held)
	require.NoError(w.t, err)
	return lifted
}

func (w *world) export() string {
	var out bytes.Buffer
	require.NoError(w.t, importer.Export(w.t.Context(), w, &out))
	return out.String()
}

var lastCells = regexp.MustCompile(`,[^,\n]*\n`)

// withoutSources returns an export as format 1 has it.
func withoutSources(export string) string {
	if !strings.Contains(export, ",exported_from\n") {
		return export
	}
	return lastCells.ReplaceAllString(export, "\n")
}

// rows returns the store's rules.
func (w *world) rows() []string {
	rows := strings.Split(strings.TrimSpace(withoutSources(w.export())), "\n")[1:]
	return slices.DeleteFunc(rows, func(row string) bool {
		return strings.Contains(row, ",known,true") || strings.Contains(row, ",parent_by_hand,") || strings.Contains(row, ",departure") ||
			strings.Contains(row, ",member_left,") || strings.Contains(row, "_pin,")
	})
}

func (w *world) holds(rows ...[]string) {
	w.t.Helper()
	require.ElementsMatch(w.t, slices.Concat(rows...), w.rows())
}

func list(rows ...string) []string { return rows }

func numbered(n int, format string) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf(format, i))
	}
	return rows
}

var staff = list("doc:claim,viewer,group:staff", "group:staff,member,user:ben", "group:staff,member,user:carl")

func TestANightlySyncLeavesWhatAPersonDid(t *testing.T) {
	w := newWorld(t)
	w.sync("", staff...)
	manual := list("user:carl,suspended,true", "doc:claim,blocked,user:ben", "doc:claim,level,2", "doc:memo,viewer,user:ben")
	w.byHand(manual...)
	require.Empty(t, w.sync("", staff...))
	w.holds(staff, manual)

	w.sync("", slices.Concat(staff, manual[:3])...) // agreeing with a restriction doesn't make it the feed's to lift
	held := w.sync("", slices.Concat(staff, list("user:carl,suspended,false", "doc:claim,level,1"))...)
	require.Equal(t, list("- doc:claim,blocked,user:ben", "+ doc:claim,level,1", "- user:carl,suspended,true"), held)
	w.holds(staff, manual)

	require.Equal(t, 1, w.lift(w.held("user:carl")))
	require.Equal(t, 1, w.lift(w.held("doc:claim", "level", "1")))
	w.holds(staff, list(manual[1], manual[3], "doc:claim,level,1"))
}

func TestAnHonestNightNeedsNoOperator(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", "group:a,member,user:leaver", "group:a,member,user:mover", "group:a,member,user:away",
		"user:leaver,level,2", "user:mover,level,1", "user:away,suspended,true", "doc:d,parent,folder:old")
	tonight := list("group:b,member,user:mover", "group:a,member,user:joiner", "group:a,member,user:away",
		"user:mover,level,3", "user:joiner,level,1", "user:in-no-group,level,1", "doc:d,parent,folder:new")
	require.Empty(t, w.sync("hr", append(tonight, "user:away,suspended,false")...))
	w.holds(tonight)
}

func TestMissingAndLowerRowsOpenNothingUntilLifted(t *testing.T) {
	w := newWorld(t)
	restrictions := list("doc:claim,blocked,user:ben", "doc:claim,level,3", "user:carl,suspended,true")
	w.sync("", slices.Concat(staff, restrictions)...)
	require.Len(t, w.sync("", staff...), 3)
	require.Empty(t, w.sync("", slices.Concat(staff, restrictions)...), "the whole file is back")

	options := importer.SyncOptions{MaxRemovals: new(0), DryRun: true}
	report, err := importer.Sync(t.Context(), w, w.file(append(staff, "doc:claim,level,1")...), options)
	require.NoError(t, err)
	require.Empty(t, report.Steps)
	require.Len(t, report.HeldSteps, 3)
	require.Len(t, w.sync("", append(staff, "doc:claim,level,1")...), 3)
	require.Len(t, w.load("", "doc:claim,level,0"), 3)
	w.holds(staff, restrictions)

	listed := w.held()
	w.byHand("user:carl,suspended,true")
	require.Equal(t, 2, w.lift(listed), "a restriction that was made again since the listing stays")
	w.holds(staff, restrictions[2:])
}

func TestARevocationIsPinnedUntilTheFeedAgrees(t *testing.T) {
	for name, c := range map[string]struct{ row, byHand, agreed string }{
		"membership": {"group:deal,member,user:ben", "-group:deal,member,user:ben", ""},
		"viewer":     {"doc:memo,viewer,user:ben", "-doc:memo,viewer,user:ben", ""},
		"clearance":  {"user:ben,level,3", "user:ben,level,1", "user:ben,level,1"},
		"quarantine": {"doc:claim,parent,folder:open", "doc:claim,parent,folder:q", "doc:claim,parent,folder:q"},
		"unfiled":    {"doc:claim,parent,folder:open", "-doc:claim,parent,folder:open", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w, file := newWorld(t), append(list(c.row), staff...) // a file that lacks its last row may be cut
			w.sync("hr", file...)
			w.byHand(c.byHand)
			closed := w.rows()
			require.Empty(t, w.held(), "nothing has been held back yet, so lifting all undoes nothing")
			w.sync("other", "group:x,member,user:x")
			require.Equal(t, list("+ "+c.row), w.sync("hr", file...))
			require.Equal(t, list("+ "+c.row), w.load("hr", file...))
			require.Equal(t, list("+ "+c.row), w.load("other", c.row))
			w.holds(closed, list("group:x,member,user:x"))

			w.waitOutPins(func() { require.Empty(t, w.sync("hr", append(list(c.agreed), staff...)...)) })
			require.NotEmpty(t, w.load("other", c.row), "each source agrees for itself")
			require.Empty(t, w.sync("hr", file...))
			require.Contains(t, w.rows(), c.row)
		})
	}
}

func TestARevocationDuringALargeImportStands(t *testing.T) {
	w, rows := newWorld(t), numbered(10_001, "group:all,member,user:u%d")
	w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		w.write = nil
		w.byHand("-" + rows[10_000])
		return w.store.WritePermissions(t.Context(), req)
	}
	require.Equal(t, list("+ "+rows[10_000]), w.load("", rows...))
	require.NotContains(t, w.rows(), rows[10_000])
}

func TestSourcesOwnWhatTheyLoaded(t *testing.T) {
	w := newWorld(t)
	w.sync("hr", staff...)
	w.sync("legal", staff[1], "doc:claim,blocked,user:ben", "user:ben,suspended,true")
	report, err := importer.Sync(t.Context(), w, w.file(staff[0], "user:ben,suspended,false"), importer.SyncOptions{Source: "hr"})
	require.NoError(t, err)
	require.Contains(t, report.Remarks(), staff[1]+" (sources: hr,legal)")
	w.holds(staff[:2], list("doc:claim,blocked,user:ben", "user:ben,suspended,true"))
	w.sync("legal", "doc:claim,blocked,user:ben", "user:ben,suspended,true")
	require.NotContains(t, w.rows(), staff[1])

	// A grant that a person made, or gave back, still ends when it leaves a feed that has it.
	w.byHand(staff[2], "-"+staff[0], staff[0])
	w.load("hr", staff[2])
	w.sync("hr", "group:x,member,user:x")
	w.holds(list("group:x,member,user:x", "doc:claim,blocked,user:ben", "user:ben,suspended,true"))
}

func TestWhatLeavesAGroupOrFolderKeepsItsWalls(t *testing.T) {
	w := newWorld(t)
	fixed := list("group:deal,member,group:team", "group:team,member,user:ana", "folder:inner,parent,folder:sealed")
	walls := list("doc:claim,blocked,group:deal", "folder:sealed,blocked,user:ana", "folder:sealed,level,3")
	whole := append(slices.Clone(fixed), "group:team,member,user:ben")
	w.sync("", append(whole, "doc:a,parent,folder:inner", "doc:b,parent,folder:inner")...)
	w.byHand(walls...)

	kept := list("doc:a,blocked,user:ana", "doc:a,level,3", "doc:b,blocked,user:ana", "doc:b,level,3")
	require.Len(t, w.sync("", append(fixed, "doc:a,parent,folder:open")...), 5)
	w.holds(fixed, walls, kept, list("doc:claim,blocked,user:ben", "doc:a,parent,folder:open"))
	w.loaded = append(w.loaded, fileOf("", whole)) // it is the first file without its end, so it must be vouched for
	require.Len(t, w.sync("", whole...), 4, "back in the group, Ben needs no wall of his own")
	w.holds(whole, walls, kept)
	w.lift(w.held())
	w.holds(whole, walls)
}

func TestAMoveThatIsHeldBackStillRestricts(t *testing.T) {
	w := newWorld(t)
	w.byHand("doc:a,parent,folder:open", "folder:board,level,3")
	w.load("", "doc:a,parent,folder:board")
	w.holds(list("doc:a,parent,folder:open", "folder:board,level,3", "doc:a,level,3"))
	w.lift(w.held())
	w.holds(list("doc:a,parent,folder:board", "folder:board,level,3"))

	w.byHand("doc:a,parent,folder:open")
	w.load("", "doc:a,parent,folder:board")
	w.holds(list("doc:a,parent,folder:open", "folder:board,level,3"))
}

func TestTheReleasesFactsBelongToTheDefaultSourceAndItsRestrictionsArePinned(t *testing.T) {
	w := newWorld(t)
	w.store.Replaying = true
	stays := list("doc:claim,blocked,group:deal", "user:carl,suspended,true", "doc:claim,level,255", "doc:hb/a.md,parent,folder:hb")
	w.byHand(slices.Concat(staff, stays, list("group:deal,member,user:leaver", "group:staff,member,user:dev"))...)
	w.store.Replaying = false

	require.Len(t, w.sync("", append(staff, "group:staff,member,user:dev", "user:carl,suspended,false")...), 4)
	w.sync("hr", "group:staff,member,user:dev") // a feed that is given a name takes its rows along
	w.sync("hr", staff[0])
	w.holds(staff, stays, list("doc:claim,blocked,user:leaver"))
}

func TestAFileThatIsCutShortIsRefused(t *testing.T) {
	t.Run("three columns", func(t *testing.T) { checkCutFile(t, withoutSources, "\n") })
	t.Run("with sources", func(t *testing.T) { checkCutFile(t, strings.Clone, ",default\n") })
}

func checkCutFile(t *testing.T, format func(string) string, rowEnd string) {
	w := newWorld(t)
	w.sync("", slices.Concat(numbered(1000, "group:staff,member,user:u%d"), numbered(40, "user:u%d,suspended,true"))...)
	whole := format(w.export())
	suspensions := strings.Index(whole, "user:u0,suspended")
	for name, text := range map[string]string{
		"inside a name":          whole[:suspensions-2],
		"where another row ends": whole[:strings.Index(whole, "user:u999"+rowEnd)+len("user:u9")],
		"between rows":           whole[:suspensions],
	} {
		_, err := importer.Sync(t.Context(), w, w.rawFile(text), importer.SyncOptions{})
		require.ErrorContains(t, err, "cut short", name)
		require.Equal(t, whole, format(w.export()))
	}
	honest := strings.TrimSpace(strings.Replace(whole, "group:staff,member,user:u500"+rowEnd, "", 1))
	_, err := importer.Sync(t.Context(), w, w.rawFile(honest), importer.SyncOptions{})
	require.NoError(t, err, "a leaver, and no final line end")
	report, err := importer.Sync(t.Context(), w, w.rawFile(whole[:suspensions]), importer.SyncOptions{Complete: true})
	require.NoError(t, err)
	require.Len(t, report.Held, 40)
	require.Equal(t, whole, format(w.export()))
}

func TestALoadWithAMisspeltRestrictionOnlyRestricts(t *testing.T) {
	const decomposed = "folder:Ku\u0308ndigungen"
	stored := slices.Concat(staff, list("doc:Claim-99,parent,"+decomposed, "doc:claim,blocked,group:conflicted",
		"group:conflicted,member,user:carl"))
	grants := list("group:staff,member,user:di@example.com", "doc:claim,viewer,user:new")
	restrictions := list("doc:claim,level,2", "group:conflicted,member,user:ben", "user:carl,suspended,true")
	for row, want := range map[string]string{
		"doc:claim-99,blocked,user:ben":                           `did you mean "doc:Claim-99"?`,
		"doc:claim-99,viewer,user:ben\ndoc:claim-99,level,1":      `did you mean "doc:Claim-99"?`,
		"folder:Kündigungen,level,3":                              "another Unicode form",
		"doc:claim,blocked,user:Di@example.com":                   `did you mean "user:di@example.com"?`,
		"user: ben,suspended,true":                                `did you mean "user:ben"?`,
		"user:bne,level,0":                                        `"user:bne" is unknown`,
		"doc:calim,level,1\ndoc:calim,blocked,group:staff#member": `"doc:calim" is unknown`,
	} {
		for _, command := range list("import", "sync") {
			w := newWorld(t)
			w.sync("", stored...)
			file := w.file(slices.Concat(stored, grants, list(row), restrictions)...)
			var err error
			if command == "sync" {
				_, err = importer.Sync(t.Context(), w, file, importer.SyncOptions{})
			} else {
				_, err = importer.Import(t.Context(), w, file, importer.Options{})
			}
			require.ErrorContains(t, err, want)
			w.holds(stored, restrictions)
			_, err = importer.Import(t.Context(), w, file, importer.Options{AllowUnknown: true})
			require.NoError(t, err)
		}
	}
}
