package backup

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/questionstest"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// The twin loads a seeded feed's nights with the real importer into both real stores: late, repeated, cut short,
// interrupted, or lost and caught up with. A person revokes, walls, retracts, expires and holds meanwhile.

var twinSeeds = flag.Uint64("twin-seeds", 8, "how many histories of each kind the twin of feeds' moves runs")

// A profile says what goes wrong in a history.
type profile struct {
	late, cut, lost, crashes, reuses, noExclusions bool
	// earlier makes the loss a restore to the time of the backup.
	earlier bool
	// long loses most of the nights, so that things pass through places that this cluster never sees them in.
	long bool
}

func TestAFeedsNightsLeakNothingHoweverTheyArrive(t *testing.T) {
	for name, c := range map[string]struct {
		profile
		// mostHidden is the share of innocent readers, in percent, that may be kept out in the end.
		mostHidden int
	}{
		"honest":             {profile{}, 3},
		"without exclusions": {profile{noExclusions: true, crashes: true}, 0},
		"late":               {profile{late: true}, 10},
		"cut":                {profile{cut: true}, 10},
		"interrupted":        {profile{crashes: true}, 3},
		"lost":               {profile{lost: true}, 25},
		"mostly lost":        {profile{lost: true, long: true}, 25},
		"restored to a time": {profile{lost: true, earlier: true}, 25},
		"with reused ids":    {profile{reuses: true}, 60},
		"all at once":        {profile{late: true, cut: true, lost: true, crashes: true, reuses: true}, 75},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var total tally
			seeds := *twinSeeds
			if c.long { // one such history in a dozen has a departure that only the old cluster could make
				seeds *= 3
			}
			for seed := range seeds {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runHistory(t, seed, c.profile, &total) })
			}
			t.Logf("%+v", total)
			require.Positive(t, total.owed)
			require.LessOrEqual(t, 100*total.hidden, c.mostHidden*total.owed)
			if !c.late && !c.cut && !c.lost && !c.reuses {
				require.Zero(t, total.bystanders+total.refusals, "honest nights need no operator")
			}
		})
	}
}

// A tally counts the readers that are owed a document, those who lack it, and those of them that no exclusion ever named.
type tally struct{ owed, hidden, bystanders, refusals int }

// A history is one run. site and judge are those of the cluster that serves.
type history struct {
	*testing.T
	profile
	r     *rand.Rand
	world *world
	site  *site
	judge *judge
	total *tally
	dir   string
	log   []string
}

func runHistory(t *testing.T, seed uint64, p profile, total *tally) {
	r := rand.New(rand.NewPCG(seed, 5))
	h := &history{T: t, profile: p, r: r, world: newWorld(r, p.reuses, !p.noExclusions), site: newSite(t), judge: newJudge(), total: total, dir: t.TempDir()}
	h.site.hasText = true
	var loss []int // the nights of the backup, the loss and the catch-up
	if p.lost {
		loss = slices.Sorted(slices.Values(r.Perm(twinNights - 1)[:3]))
	}
	if p.long {
		loss = []int{0, twinNights - 2, twinNights - 2}
	}
	if p.earlier {
		loss[2] = loss[1]
	}
	var old, restored *site
	var oldJudge, backupJudge *judge
	nights, isWhole := [twinNights][]int{}, r.IntN(2) == 0
	var waiting []int
	for night := range twinNights {
		if night > 0 {
			h.world.nextNight()
		}
		h.judge.now, nights[night] = h.world.night, h.world.lines(isWhole || night == 0)
		waiting = h.runNight(nights[:night+1], waiting)
		switch slices.Index(loss, night) {
		case 0:
			h.note("backup")
			restored, backupJudge = h.site.restored(), h.judge.clone()
		case 1:
			h.note("restore")
			old, oldJudge, h.site, h.judge = h.site, h.judge, restored, backupJudge.clone()
			for lost := loss[0] + 1; lost <= night; lost++ {
				waiting = append(waiting, lost)
			}
		}
		if p.lost && night == loss[2] {
			h.catchUp(old)
			h.judge.catchUp(oldJudge, backupJudge)
			h.check()
		}
	}
	for _, night := range waiting {
		h.load(nights[night])
	}
	h.sync(h.world.rows())
	h.load(h.world.lines(true))
	h.count()
}

// runNight takes the lines of all nights so far, and those nights that are yet to be loaded, which it returns.
func (h *history) runNight(nights [][]int, waiting []int) []int {
	tonight, rows := len(nights)-1, h.world.rows()
	h.note("night", h.world.night)
	if h.cut && tonight > 0 && h.r.IntN(4) == 0 {
		for _, object := range sortedNames(rows.parents) {
			if h.r.IntN(5) == 0 {
				delete(rows.parents, object)
			}
		}
		for _, row := range slices.Concat(sortedEdges(rows.viewers), sortedEdges(rows.members)) {
			if h.r.IntN(5) == 0 {
				delete(rows.viewers, row)
				delete(rows.members, row)
			}
		}
	}
	areRowsFirst := tonight == 0 || h.r.IntN(2) == 0
	if areRowsFirst {
		h.sync(rows)
	}
	if h.late && tonight > 0 && h.r.Float64() < 0.3 {
		waiting = append(waiting, tonight)
	} else {
		h.load(nights[tonight])
	}
	if !areRowsFirst {
		h.sync(rows)
	}
	h.site.edit(true, h.act)
	switch {
	case !h.late || h.r.Float64() >= 0.4:
	case len(waiting) > 0 && h.r.Float64() < 0.6:
		i := h.r.IntN(len(waiting))
		h.load(nights[waiting[i]])
		waiting = slices.Delete(waiting, i, i+1)
	default:
		h.load(pickOne(h.r, nights))
	}
	h.check()
	if !h.late && !h.cut && !h.lost {
		h.count()
	}
	return waiting
}

func (h *history) note(words ...any) {
	h.log = append(h.log, strings.TrimSpace(fmt.Sprintln(words...)))
}

// Moves are dated in the past, and ends and readings in the future, so that only a reading's time decides.
func movedOn(night int) time.Time { return time.Date(2026, 1, night, 0, 0, 0, 0, time.UTC) }
func readOn(night int) time.Time  { return time.Date(2200, 1, night, 0, 0, 0, 0, time.UTC) }

// sentenceText shares no words with any other.
func sentenceText(number int) string {
	r, words := rand.New(rand.NewPCG(uint64(number), 1)), []string{fmt.Sprint("S", number)}
	for range 9 {
		word := make([]byte, 7)
		for i := range word {
			word[i] = byte('a' + r.IntN(26))
		}
		words = append(words, string(word))
	}
	return strings.Join(words, " ") + "."
}

func idOf(object string) string { return strings.TrimPrefix(object, "doc:") }

func (h *history) file(name string, lines []string) []string {
	path := filepath.Join(h.dir, name)
	require.NoError(h, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return []string{path}
}

func (h *history) sync(rows feedRows) {
	lines := []string{"object,relation,subject,until"}
	for _, row := range sortedEdges(rows.members) {
		lines = append(lines, row.to+",member,"+row.from+",")
	}
	for _, object := range sortedNames(rows.parents) {
		lines = append(lines, object+",parent,"+rows.parents[object]+",")
	}
	for _, row := range sortedEdges(rows.viewers) {
		lines = append(lines, row.from+",viewer,"+row.to+",")
		if rows.viewers[row] < never {
			lines[len(lines)-1] += readOn(rows.viewers[row]).Format(time.RFC3339)
		}
	}
	h.note("sync", lines[1:])
	h.run(func(j *judge) { j.sync(rows) }, func(c importer.Cluster) error {
		options := importer.SyncOptions{Source: "rows", AsOf: time.Now(), AllowUnknown: true, MaxRemovals: new(never)}
		_, err := importer.Sync(h.Context(), c, h.file("rows.csv", lines), options)
		return err
	})
}

func (h *history) load(versions []int) {
	if len(versions) > 1 && h.late && h.r.Float64() < 0.3 {
		h.load(versions[:1])
		versions = versions[1:]
	}
	var lines []string
	for _, number := range versions {
		v := h.world.versions[number]
		var chunks []map[string]string
		for _, sentence := range v.text {
			chunks = append(chunks, map[string]string{"text": sentenceText(sentence)})
		}
		line := map[string]any{"id": idOf(v.id), "chunks": chunks}
		if len(v.movedFrom) > 0 {
			line["moved_from"] = strings.Fields(strings.ReplaceAll(strings.Join(v.movedFrom, " "), "doc:", ""))
		}
		if v.movedAt > 0 {
			line["moved_at"] = movedOn(v.movedAt)
		}
		encoded, err := json.Marshal(line)
		require.NoError(h, err)
		lines = append(lines, string(encoded))
		h.note("  line", number, v.id, v.text, v.movedFrom, v.movedAt)
	}
	if len(lines) == 0 {
		return
	}
	h.note("load")
	h.run(func(j *judge) { j.load(h.world, versions) }, func(c importer.Cluster) error {
		_, err := importer.Import(h.Context(), c, h.file("lines.jsonl", lines), importer.Options{Source: "lines", AsOf: time.Now(), AllowUnknown: true})
		if err != nil && strings.Contains(err.Error(), string(feedmoves.Ended)) {
			h.total.refusals++
			return nil
		}
		return err
	})
}

var errKilled = errors.New("the command was killed")

// run makes a command, which may first be killed between two of its writes. What is served then must be allowed before it or after.
func (h *history) run(tell func(*judge), command func(importer.Cluster) error) {
	if h.crashes && h.r.IntN(2) == 0 {
		killed := h.newClient(h.r.IntN(4))
		h.site.edit(true, func() { _ = command(killed) }) // it fails, unless it has fewer writes
		h.note("killed, with writes left:", killed.writesLeft)
		after := h.judge.clone()
		tell(after)
		h.eachReading(after, func(user string, version int, text []int) {
			if why := after.leak(h.world, user, version, text); why != "" && (!h.judge.sent[version] || h.judge.clone().leak(h.world, user, version, text) != "") {
				h.fail(user, version, why)
			}
		})
	}
	h.site.edit(true, func() { require.NoError(h, command(h.newClient(never)), strings.Join(h.log, "\n")) })
	tell(h.judge)
	h.check()
}

// act is a person's, on a row or on an id, which may be an old one.
func (h *history) act() {
	object, user := pickOne(h.r, sortedNames(h.judge.latest)), pickOne(h.r, twinUsers)
	id, closed := idOf(object), closing{version: h.judge.latest[object]}
	write := func(change *picketv1.PermissionChange) error {
		_, err := h.site.permissions.WritePermissions(h.Context(), &picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true})
		return err
	}
	var err error
	kind := pickOne(h.r, []string{"revoke", "revoke", "revoke", "wall", "wall", "retract", "strike", "expire", "hold", "", "", ""})
	switch served := h.served(h.judge)[object]; {
	case kind == "revoke" && len(h.judge.viewers) > 0 && h.world.excludes:
		row := pickOne(h.r, sortedEdges(h.judge.viewers))
		revoked := &picketv1.Relationship{Object: row.from, Relation: "viewer", Subject: row.to}
		require.NoError(h, write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: revoked}}))
		h.judge.revoked[row] = true
		h.note(kind, row)
		return
	case kind == "hold":
		if h.site.versions.Hold(id) == nil {
			h.judge.held = append(h.judge.held, closed.version)
			h.note(kind, object)
		}
		return
	case kind == "wall":
		closed.user = user
		err = write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: object, Relation: "blocked", Subject: user}}})
	case kind == "retract":
		closed.version = served.versionOr(closed.version)
		err = h.site.versions.Retract(id)
	case kind == "strike" && len(served.text) > 0:
		closed.version, closed.sentence = served.version, pickOne(h.r, served.text)
		err = h.site.versions.Retract(id, uint32(slices.Index(h.world.versions[served.version].text, closed.sentence)))
	case kind == "expire":
		closed.from = h.judge.now + h.r.IntN(3)
		for _, earlier := range h.judge.closed { // a later expiry would lift an earlier one
			if earlier.from > 0 {
				closed.from = min(closed.from, earlier.from)
			}
		}
		err = h.site.versions.SetExpiry(id, new(readOn(closed.from).UnixMicro()))
	default:
		return
	}
	if h.note(kind, object, closed, err); err == nil { // an id that has only had refused lines is unknown
		h.judge.closed = append(h.judge.closed, closed)
	}
}

func (h *history) catchUp(old *site) {
	var l *lister
	if h.site.origin.Earlier = h.earlier; h.earlier {
		l, _ = h.site.listLater(old.archived, h.site.origin.Backup.pair())
	} else {
		l, _ = h.site.listFrom(old)
	}
	for _, r := range l.list {
		h.note("  list:", r.Says, r.AfterMoves)
	}
	left := h.site.apply(slices.DeleteFunc(l.list, func(r restriction) bool { return r.Kind == kindCheck }), true)
	h.note("catch-up")
	require.Empty(h, left, strings.Join(h.log, "\n"))
}

// A servedText is some sentences of a true version.
type servedText struct {
	version int
	text    []int
}

func (s servedText) versionOr(other int) int {
	if len(s.text) == 0 {
		return other
	}
	return s.version
}

// served returns what each id has in service, by which version that a judge has seen it came.
func (h *history) served(j *judge) map[string]servedText {
	listed, err := h.site.versions.ListDocuments(h.Context(), nil)
	require.NoError(h, err)
	all := map[string]servedText{}
	for _, doc := range listed.Documents {
		chunks, object := doc.GetContent().GetChunks(), "doc:"+doc.Id
		if expires := h.site.version(doc.Id).Expires; len(chunks) == 0 || expires != nil && *expires <= readOn(j.now).UnixMicro() {
			continue
		}
		found := servedText{version: -1}
		for _, chunk := range chunks {
			var sentence int
			if _, err := fmt.Sscanf(chunk.GetText(), "S%d", &sentence); err == nil {
				found.text = append(found.text, sentence)
			}
		}
		for _, number := range slices.Sorted(maps.Keys(j.sent)) {
			v := h.world.versions[number]
			if v.id == object && len(v.text) == len(chunks) && !slices.ContainsFunc(found.text, func(s int) bool { return !slices.Contains(v.text, s) }) {
				found.version = number
			}
		}
		require.GreaterOrEqual(h, found.version, 0, "%s serves text that no line had", object)
		all[object] = found
	}
	return all
}

func (h *history) eachReading(j *judge, take func(user string, version int, text []int)) {
	stored, all := h.site.permissions.Rules(), h.served(j)
	for _, object := range sortedNames(all) {
		for _, user := range twinUsers {
			if served := all[object]; len(served.text) > 0 && stored.Reads(user, object, readOn(j.now).UnixMicro()) {
				take(user, served.version, served.text)
			}
		}
	}
}

func (h *history) fail(user string, version int, why string) {
	h.Fatalf("%s\n%s reads version %d, of %s, %s", strings.Join(h.log, "\n"), user, version, h.world.versions[version].id, why)
}

func (h *history) check() {
	j := h.judge
	j.noteNamed()
	for _, id := range sortedNames(j.latest) { // an excuse lasts, also while nothing is read
		for _, user := range twinUsers {
			j.shutFrom(h.world, user, j.latest[id])
		}
	}
	h.eachReading(j, func(user string, version int, text []int) {
		if why := j.leak(h.world, user, version, text); why != "" {
			h.fail(user, version, why)
		}
	})
	for object, served := range h.served(j) {
		isOwed := slices.ContainsFunc(j.ancestors(h.world, served.version, true), func(v int) bool { return slices.Contains(j.held, v) })
		if isOwed && !h.site.versions.IsHeld(idOf(object)) {
			h.fail("anybody", served.version, "which has shed a hold")
		}
	}
}

// count is for a time at which every night has been loaded.
func (h *history) count() {
	reads := map[edge]bool{}
	h.eachReading(h.judge, func(user string, version int, text []int) {
		v := h.world.versions[version]
		reads[edge{v.id, user}] = slices.Equal(text, h.world.versions[h.world.live[v.id]].text)
	})
	for _, object := range sortedNames(h.world.live) {
		for _, user := range twinUsers {
			if !h.judge.owes(h.world, user, h.world.live[object]) {
				continue
			}
			if h.total.owed++; reads[edge{object, user}] {
				continue
			}
			if h.total.hidden++; !h.judge.named[user] {
				h.total.bystanders++
				h.Logf("%s is hidden from %s", object, user)
			}
		}
	}
}

// A twinClient is a site as the importer reaches it, until it has made some writes.
type twinClient struct {
	picketv1connect.ExportServiceClient // nil: the calls that an import makes are below
	*loadingtest.Store
	picketv1connect.ReviewServiceClient
	site       *site
	writesLeft int
}

func (h *history) newClient(writes int) *twinClient {
	return &twinClient{Store: h.site.versions, ReviewServiceClient: questionstest.New(h.site.permissions, h.site.versions), site: h.site, writesLeft: writes}
}

func writeUnlessKilled[Req, Resp any](ctx context.Context, c *twinClient, call func(context.Context, Req) (Resp, error), req Req) (resp Resp, _ error) {
	if c.writesLeft--; c.writesLeft < 0 {
		return resp, errKilled
	}
	return call(ctx, req)
}

func (c *twinClient) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	return writeUnlessKilled(ctx, c, c.Store.PutDocuments, req)
}

func (c *twinClient) WritePermissions(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	return writeUnlessKilled(ctx, c, c.site.permissions.WritePermissions, req)
}

func (c *twinClient) RetractDocuments(ctx context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	return writeUnlessKilled(ctx, c, c.site.RetractDocuments, req)
}

func (c *twinClient) ListPermissions(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	return c.site.permissions.ListPermissions(ctx, req)
}

func (c *twinClient) CheckNames(ctx context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	return c.site.permissions.CheckNames(ctx, req)
}

func (c *twinClient) ListDocuments(ctx context.Context, req *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	return c.Store.ListDocuments(ctx, req)
}
