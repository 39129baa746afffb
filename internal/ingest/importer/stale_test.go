package importer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/rules"
)

const day = 24 * time.Hour

var noDate time.Time

var (
	everyDay = list("group:claims,member,user:zed", "doc:claim,viewer,group:claims", "folder:open,viewer,user:cy",
		"folder:board,viewer,user:zed", "group:claims,member,user:carl")
	monday = slices.Concat(list("group:claims,member,user:ana", "user:zed,level,3", "doc:minutes,parent,folder:open",
		"user:carl,suspended,false"), everyDay)
	tuesday = slices.Concat(list("user:zed,level,1", "doc:minutes,parent,folder:board", "user:carl,suspended,true"), everyDay)
)

// named writes a file that was modified some time ago.
func (w *world) named(name string, ago time.Duration, rows ...string) string {
	path, at := filepath.Join(w.dir, name), time.Now().Add(-ago)
	require.NoError(w.t, os.WriteFile(path, []byte(strings.Join(rows, "\n")+"\n"), 0o600))
	require.NoError(w.t, os.Chtimes(path, at, at))
	return path
}

// run loads files from the source hr with the command, "sync" or "import".
func (w *world) run(command string, asOf time.Time, paths ...string) (err error) {
	if command == "sync" {
		_, err = importer.Sync(w.t.Context(), w, paths, importer.SyncOptions{Source: "hr", AsOf: asOf})
	} else {
		_, err = importer.Import(w.t.Context(), w, paths, importer.Options{Source: "hr", AsOf: asOf})
	}
	return err
}

func (w *world) accepts(command string, paths ...string) {
	w.t.Helper()
	require.NoError(w.t, w.run(command, noDate, paths...))
}

func (w *world) findsStale(command string, paths ...string) {
	w.t.Helper()
	require.ErrorContains(w.t, w.run(command, noDate, paths...), "--as-of")
}

func TestAStaleFileOpensNothing(t *testing.T) {
	respelt := list("Subject;Object;Relation", "user:ana;group:claims#member;MEMBER")
	for _, row := range slices.Backward(monday) {
		cells := strings.Split(strings.NewReplacer("false", "No", ",3", ",3.0").Replace(row), ",")
		respelt = append(respelt, cells[2]+" ; "+cells[0]+" ; "+cells[1])
	}
	for name, files := range map[string]func(*world) []string{
		"its old date": func(w *world) []string { return list(w.named("mon.csv", 2*day, monday...)) },
		"never loaded": func(w *world) []string { return list(w.named("sun.csv", 3*day, monday[:len(monday)-1]...)) },
		"copied":       func(w *world) []string { return list(w.named("copy.csv", 0, monday...)) },
		"dated ahead":  func(w *world) []string { return list(w.named("copy.csv", -day, monday...)) },
		"respelt":      func(w *world) []string { return list(w.named("copy.csv", 0, respelt...)) },
		"split": func(w *world) []string {
			return list(w.named("a.csv", 0, monday[:5]...), w.named("b.csv", 0, monday[3:]...))
		},
		"beside a new file": func(w *world) []string {
			return list(w.named("new.csv", 0, monday[4], "doc:new,viewer,user:zed"), w.named("copy.csv", 0, monday...))
		},
	} {
		for _, command := range list("sync", "import") {
			t.Run(command+", "+name, func(t *testing.T) {
				w := newWorld(t)
				w.accepts("sync", w.named("mon.csv", 2*day, monday...))
				w.accepts("sync", w.named("tue.csv", day, tuesday...))
				for range 2 {
					w.findsStale(command, files(w)...)
					require.Subset(t, tuesday, w.rows())
					require.Subset(t, w.rows(), tuesday[:3])
				}
				require.ErrorContains(t, w.run(command, time.Now().Add(-36*time.Hour), files(w)...), "--as-of")

				require.NoError(t, w.run(command, time.Now(), files(w)...))
				require.Subset(t, w.rows(), monday[:3])
				w.accepts(command, files(w)...)
			})
		}
	}
}

// A feed that goes back to an earlier state is stale by its rows, though it is the source's latest word.
func TestAnOlderFileUndoesNothingThatAStaleOneClosed(t *testing.T) {
	const deputy = "folder:open,viewer,user:deputy"
	with := func(rows ...string) []string { return slices.Concat(rows, everyDay) }
	for name, older := range map[string]func(*world) string{
		"the last load's": func(w *world) string { return w.named("tue.csv", 3*day, with(deputy)...) },
		"one in between":  func(w *world) string { return w.named("late.csv", 2*day, with(deputy, "doc:new,viewer,user:cy")...) },
	} {
		for _, command := range list("sync", "import") {
			t.Run(command+", "+name, func(t *testing.T) {
				w := newWorld(t)
				unchanging := w.named("board.csv", 9*day, "folder:board,viewer,user:cy")
				w.accepts("sync", unchanging, w.named("mon.csv", 4*day, everyDay...))
				w.accepts("sync", unchanging, w.named("tue.csv", 3*day, with(deputy)...))
				w.accepts("sync", unchanging, w.named("wed.csv", day, everyDay...))
				for range 2 {
					w.findsStale(command, unchanging, older(w))
					require.NotContains(t, w.rows(), deputy)
				}
				thursday := with(deputy)
				if command == "import" { // importing the unchanging file has replaced Tuesday's rows
					thursday = with(deputy, "doc:newer,viewer,user:cy")
				}
				w.accepts(command, unchanging, w.named("thu.csv", 0, thursday...))
				require.Contains(t, w.rows(), deputy)
			})
		}
	}
}

func TestAFileOfTheSameDateUndoesNothingThatAStaleOneClosed(t *testing.T) {
	const deputy, newcomer = "folder:open,viewer,user:deputy", "folder:open,viewer,user:newcomer"
	w, today := newWorld(t), time.Now().Add(-time.Hour)
	ofToday := func(name string, rows ...string) string {
		path := w.named(name, 0, append(rows, everyDay...)...)
		require.NoError(t, os.Chtimes(path, today, today))
		return path
	}
	w.accepts("sync", w.named("yesterday.csv", day, everyDay...))
	morning := ofToday("morning.csv", deputy)
	w.accepts("sync", morning)
	w.findsStale("sync", ofToday("noon.csv"))
	require.False(t, w.has(deputy))
	w.findsStale("sync", morning)
	require.False(t, w.has(deputy))
	w.accepts("sync", ofToday("evening.csv", newcomer))
	require.True(t, w.has(newcomer))
}

func TestAnOlderFileEndsNoPinOfARowThatAStaleOneHas(t *testing.T) {
	const ana, deputy = "folder:open,viewer,user:ana", "folder:open,viewer,user:deputy"
	w, usual := newWorld(t), append(list(ana), everyDay...)
	w.accepts("sync", w.named("mon.csv", 4*day, usual...))
	w.accepts("sync", w.named("tue.csv", 3*day, append(list(deputy), usual...)...))
	w.byHand("-" + ana)
	w.findsStale("sync", w.named("wed.csv", day, usual...))
	w.accepts("sync", w.named("late.csv", 2*day, everyDay...))
	w.accepts("sync", w.named("thu.csv", 0, append(list("doc:new,viewer,user:cy"), usual...)...))
	require.False(t, w.has(ana))
}

func TestASyncRemovesAGrantWhoseEndHasCome(t *testing.T) {
	for end, stays := range map[string]bool{"2020-01-01": false, "last week": false, "2999-01-01T00:00:00Z": true} {
		w := newWorld(t)
		sync := func(end string) error {
			path := w.named("hr.csv", 0, "object,relation,subject,expires_at", "doc:a,viewer,user:carl,"+end, "doc:a,viewer,user:ana,")
			_, err := importer.Sync(t.Context(), w, list(path), importer.SyncOptions{Source: "hr", IgnoredColumns: list("expires_at")})
			return err
		}
		require.NoError(t, sync(""))
		require.ErrorContains(t, sync(end), "can't be ignored")
		require.Equal(t, stays, w.has("doc:a,viewer,user:carl"), end)
	}
}

func TestASyncRemovesManyGrantsWhoseEndHasCome(t *testing.T) {
	w := newWorld(t)
	sync := func(end string) error {
		rows := list("object,relation,subject,expires_at")
		for i := range 400 {
			rows = append(rows, fmt.Sprintf("doc:a,viewer,user:u%d,%s", i, map[bool]string{true: end}[i%30 == 0]))
		}
		_, err := importer.Sync(t.Context(), w, list(w.named("hr.csv", 0, rows...)), importer.SyncOptions{Source: "hr", IgnoredColumns: list("expires_at")})
		return err
	}
	require.NoError(t, sync(""))
	require.Error(t, sync("2020-01-01"))
	require.False(t, w.has("doc:a,viewer,user:u30"))
	require.True(t, w.has("doc:a,viewer,user:u31"))
}

func TestACopyOfAnImportedFileUndoesNoLaterImport(t *testing.T) {
	for _, first := range list("sync", "import") {
		w := newWorld(t)
		w.accepts(first, w.named("mon.csv", 2*day, monday...))
		w.accepts("import", w.named("urgent.csv", day, tuesday[:3]...))
		w.findsStale(first, w.named("copy.csv", 0, monday...))
		require.Subset(t, w.rows(), tuesday[:3])
	}
}

func TestAStaleFileStillClosesAndTheCurrentOneMendsThat(t *testing.T) {
	w := newWorld(t)
	current := w.named("tue.csv", day, tuesday...)
	w.accepts("sync", current)
	stale := w.named("mon.csv", 2*day, append(slices.Clone(tuesday[:len(tuesday)-1]), "doc:claim,blocked,user:cy")...)

	report, err := importer.Sync(t.Context(), w, list(stale), importer.SyncOptions{Source: "hr", DryRun: true})
	require.NoError(t, err)
	require.ErrorContains(t, report.Refusal, "--as-of")
	w.holds(tuesday)

	w.findsStale("sync", stale)
	w.holds(tuesday[:len(tuesday)-1], list("doc:claim,blocked,user:cy"))
	w.accepts("sync", current)
	w.holds(tuesday, list("doc:claim,blocked,user:cy"))
}

func TestAStaleFileJoinsNoGroupThatMayGetGrantsLater(t *testing.T) {
	w := newWorld(t)
	rows := append(slices.Clone(everyDay), "doc:claim,blocked,group:deal", "group:deal,member,user:zed")
	w.accepts("sync", w.named("tue.csv", day, rows...))
	w.findsStale("sync", w.named("mon.csv", 2*day, append(slices.Clone(rows), "group:deal,member,user:carl")...))
	w.holds(rows, list("doc:claim,blocked,user:carl"))
}

func TestAStaleFileWithALowerClearanceEndsNoPin(t *testing.T) {
	w := newWorld(t)
	current := w.named("tue.csv", day, everyDay[0], "user:zed,level,3")
	w.accepts("sync", current)
	w.byHand("user:zed,level,2")
	w.findsStale("sync", w.named("mon.csv", 2*day, everyDay[0], "user:zed,level,1"))
	w.accepts("sync", current)
	require.False(t, w.has("user:zed,level,3"))
}

func TestHonestNightsNeedNoDate(t *testing.T) {
	staffOf := func(night int) []string {
		return append(numbered(night+1, "group:claims,member,user:u%d"), "doc:claim,viewer,group:claims")
	}
	for name, night := range map[string]func(w *world, night int, ago time.Duration, static string){
		"nothing changes": func(w *world, _ int, ago time.Duration, _ string) {
			w.accepts("sync", w.named("a.csv", ago, staffOf(0)...))
		},
		"one of the files never changes": func(w *world, night int, ago time.Duration, static string) {
			w.accepts("sync", static, w.named("a.csv", ago, staffOf(night)...))
		},
		"an import by day": func(w *world, night int, ago time.Duration, static string) {
			w.accepts("sync", static, w.named("a.csv", ago, staffOf(night/2)...))
			w.accepts("import", w.named("extra.csv", ago-time.Hour, fmt.Sprint("doc:extra,viewer,user:u", night)))
		},
		"two imports in turn, and a revocation by hand": func(w *world, night int, ago time.Duration, static string) {
			w.accepts("import", static)
			w.accepts("import", w.named("a.csv", ago, staffOf(night/2)...))
			w.byHand("-folder:open,viewer,user:cy")
		},
		"a typing error that is taken out again": func(w *world, night int, ago time.Duration, _ string) {
			w.accepts("sync", w.named("a.csv", ago, staffOf(0)...))
			typo := w.named("a.csv", ago-time.Hour, append(staffOf(0), fmt.Sprint("doc:claim,blocked,user:typo", night))...)
			require.ErrorContains(w.t, w.run("sync", noDate, typo), "is unknown")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			static := w.named("static.csv", 400*day, "folder:open,viewer,user:cy", "folder:open,level,1")
			for n := range 6 {
				night(w, n, time.Duration(6-n)*day, static)
			}
			require.True(t, w.has(staffOf(0)[0]))
		})
	}
}

func TestALoadThatIsOvertakenIsJudgedAgain(t *testing.T) {
	for _, command := range list("sync", "import") {
		w := newWorld(t)
		w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
			w.write = nil
			w.accepts("sync", w.named("tue.csv", day, tuesday...))
			return w.store.WritePermissions(t.Context(), req)
		}
		w.findsStale(command, w.named("mon.csv", 2*day, monday...))
		w.holds(tuesday)
	}
}

func TestASyncThatStallsGrantsNothingAfterALaterOne(t *testing.T) {
	w := newWorld(t)
	w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		if len(req.Changes) > 0 {
			w.write = nil
			w.accepts("sync", w.named("tue.csv", day, tuesday...))
		}
		return w.store.WritePermissions(t.Context(), req)
	}
	w.findsStale("sync", w.named("mon.csv", 2*day, monday...))
	w.holds(tuesday)
}

// importStalling imports some rows, and runs a later load just before they are written.
func (w *world) importStalling(rows []string, later string, laterRows []string) error {
	w.write = func(req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		if len(req.Changes) > 0 {
			w.write = nil
			w.accepts(later, w.named("tue.csv", day, laterRows...))
		}
		return w.store.WritePermissions(w.t.Context(), req)
	}
	return w.run("import", noDate, w.named("mon.csv", 2*day, rows...))
}

func TestAnImportThatStallsUndoesNothingOfALaterLoad(t *testing.T) {
	for _, later := range list("sync", "import") {
		for _, row := range monday[1:4] {
			w := newWorld(t)
			require.Error(t, w.importStalling(append(list(row), everyDay...), later, tuesday), row)
			w.holds(tuesday)
		}
	}
	for _, rows := range [][]string{monday[:1], monday} {
		w := newWorld(t)
		require.Error(t, w.importStalling(rows, "sync", tuesday))
		w.holds(tuesday)
	}
}

func TestImportsOfOneSourceMayRunSideBySide(t *testing.T) {
	w, own := newWorld(t), list("group:claims,member,user:ana", "doc:agenda,parent,folder:open")
	require.NoError(t, w.importStalling(own, "import", tuesday))
	w.holds(slices.Concat(tuesday, own))
}

func TestTheLastReleasesNoteStillDatesItsSource(t *testing.T) {
	w := newWorld(t)
	static, before := w.named("static.csv", 400*day, everyDay...), monday[:3]
	_, err := w.try(&picketv1.WritePermissionsRequest{Source: "hr", SourceNote: fmt.Appendf(nil,
		`{"format":1,"newest":%q,"suspended":"0001-01-01T00:00:00Z","last":[{"file":"static.csv","written":"2025-01-01T00:00:00Z",`+
			`"rows":[{"Object":"group:claims","Relation":0,"Subject":"user:carl","Value":0,"Source":""}],"terminated":true}],"lost":null}`,
		time.Now().Add(-2*day).Format(time.RFC3339))}, slices.Concat(everyDay, before)...)
	require.NoError(t, err)

	w.findsStale("import", w.named("old.csv", 3*day, "group:claims,member,user:leaver"))
	w.accepts("sync", static, w.named("a.csv", day, tuesday[:3]...))
	w.findsStale("sync", static, w.named("a.csv", 0, before...))
	w.holds(tuesday)
}

// Whatever the files hold, nobody sees anything after a stale one that they didn't see before it.
func TestNoStaleFileShowsAnybodyAnything(t *testing.T) {
	staleLoads := 0
	for seed := range uint64(60) {
		s := &story{
			world: newWorld(t), r: rand.New(rand.NewPCG(seed, 21)), files: map[string][]table{},
			sayers: map[string]map[string]bool{}, closed: map[string]map[string]bool{},
		}
		for night := range 30 {
			s.changeByHand()
			_, rows := s.export("hr")
			ago := time.Duration(40-night+s.r.IntN(2)*s.r.IntN(5)) * time.Hour
			paths, command := list(s.named("f.csv", ago, rows...)), s.pick(list("sync", "sync", "import"))
			s.look()
			before := s.now
			var err error
			if command == "sync" {
				options := importer.SyncOptions{Source: "hr", AllowUnknown: true, Complete: true, MaxRemovals: new(1000)}
				_, err = importer.Sync(t.Context(), s, paths, options)
			} else {
				_, err = importer.Import(t.Context(), s, paths, importer.Options{Source: "hr", AllowUnknown: true})
			}
			s.log = append(s.log, fmt.Sprint(command, rows, err))
			if s.look(); errors.As(err, new(*age.Error)) {
				staleLoads++
				for _, pair := range s.now.visible() {
					s.must(slices.Contains(before.visible(), pair), "%s became visible", pair)
				}
				for place, r := range s.now {
					lowered := r.Relation == rules.Level && r.Value < before[place].Value
					s.must(r == before[place] || r.Restricts() || lowered, "%s is new", r)
				}
			}
		}
	}
	require.Greater(t, staleLoads, 400)
}
