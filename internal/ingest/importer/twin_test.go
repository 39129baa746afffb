package importer_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/tree"
)

// A twin works on a share, imports it into both real stores, and keeps every edition of every file as a list of sentences.
// It shares no logic with the importer. After each write of an import it checks promise 9's four cases. After each whole
// import it checks that whatever else is closed has a question, and that an answer undoes that and no more.
type twin struct {
	t         *testing.T
	random    *rand.Rand
	site      *site
	hasBirths bool
	serial    int
	log       []string

	// forms has the sentences that many letters share.
	forms, clipboard []string
	// disk is the share now, and stored what the cluster has taken in.
	disk, stored   map[string]fileVersion
	departures     []*departure
	loans          []loan
	renamedFolders [][2]string
	loaded         map[string]map[string]bool
	interrupted    bool

	// placed has what people have put on each id and folder.
	placed map[string]restrictions
	// kept has what each id had when a person confirmed a question that listed it.
	kept map[string]restrictions
	// owed must be in force on each id. Of that, no answer may lift what is certain.
	owed, certain map[string]restrictions
	// freed has the files that a person has released while they waited unloaded. What they are owed is then the person's word.
	freed map[string]bool
	// succeededEarly has the vanished files whose successors an interrupted import has put, while their own records show no change.
	succeededEarly map[string]bool
	// kin has the pairs of ids, earlier and later, that may count as the same file.
	kin [][2]string
}

func newTwin(t *testing.T, seed uint64) *twin {
	w := &twin{
		t: t, random: rand.New(rand.NewPCG(seed, 9)), site: newSite(t),
		disk: map[string]fileVersion{}, stored: map[string]fileVersion{}, loaded: map[string]map[string]bool{},
		freed: map[string]bool{}, succeededEarly: map[string]bool{}, kept: map[string]restrictions{},
		placed: map[string]restrictions{}, owed: map[string]restrictions{}, certain: map[string]restrictions{},
	}
	w.hasBirths = keepsBirths(w.site.dir)
	w.forms = []string{w.sentence(true), w.sentence(true), w.sentence(false)}
	w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: viewerOf(openArea, "group:staff")}})
	w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: viewerOf(openArea, "group:counsel")}})
	w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: viewerOf(legalArea, "group:counsel")}})
	return w
}

func viewerOf(folder, subject string) *picketv1.Relationship {
	return &picketv1.Relationship{Object: "folder:" + folder, Relation: "viewer", Subject: subject}
}

func (w *twin) logf(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *twin) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(w.log, "\n"))
}

func (w *twin) write(change *picketv1.PermissionChange) {
	_, err := w.site.permissions.WritePermissions(w.t.Context(),
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{change}, AllowUnknown: true})
	require.NoError(w.t, err)
}

func (w *twin) view() clusterView {
	v := clusterView{rows: map[[2]string][]string{}, documents: map[string]*picketv1.StoredDocument{}, held: map[string]bool{}}
	for _, row := range w.site.rows() {
		if cells := strings.Split(row, ","); len(cells) == 3 {
			key := [2]string{cells[0], cells[1]}
			v.rows[key] = append(v.rows[key], cells[2])
		}
	}
	listed, err := w.site.ListDocuments(w.t.Context(), nil)
	require.NoError(w.t, err)
	for _, doc := range listed.GetDocuments() {
		v.documents[doc.GetId()], v.held[doc.GetId()] = doc, w.site.IsHeld(doc.GetId())
	}
	return v
}

func (w *twin) revocationsOn(id string) restrictions {
	found := maps.Clone(w.placed[path.Dir(id)])
	maps.DeleteFunc(found, func(r restriction, _ bool) bool { return !isRevocation(r) })
	return found
}

func (w *twin) place(name string, r restriction) {
	w.logf("a person puts %s on %s", r, name)
	w.placed[name] = unionOf(w.placed[name], restrictions{r: true})
	for id := range w.stored {
		if (id == name || path.Dir(id) == name) && !isRevocation(r) {
			w.owed[id], w.certain[id] = unionOf(w.owed[id], restrictions{r: true}), unionOf(w.certain[id], restrictions{r: true})
		}
	}
}

// restrict has a person close a file, a chunk or a folder.
func (w *twin) restrict() {
	id, view := oneOf(w, slices.Sorted(maps.Keys(w.stored))), w.view()
	name, object := id, "doc:"+id
	if w.random.IntN(4) == 0 {
		name, object = path.Dir(id), "folder:"+path.Dir(id)
	}
	if w.stored[id].picture == "" && !view.isServed(id) || name != id && len(view.subjects("doc:"+id, "parent")) == 0 {
		return
	}
	w.serial++
	user, chunks := fmt.Sprint("user:u", w.serial), view.documents[id].GetContent().GetChunks()
	switch way := w.random.IntN(10); {
	case way == 0:
		w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_SetLevel{
			SetLevel: &picketv1.Level{Object: object, Level: new(uint32(2))},
		}})
		w.place(name, restriction{kind: byLevel})
	case way == 1 && len(chunks) > 0:
		require.NoError(w.t, w.site.SetExpiry(id, new(int64(7e15))))
		w.place(id, restriction{kind: byExpiry})
	case way == 2 && len(chunks) > 0:
		position := w.random.IntN(len(chunks))
		require.NoError(w.t, w.site.Retract(id, uint32(position)))
		w.placeRetractions(id, chunks[position])
	case way == 3 && len(chunks) > 0:
		require.NoError(w.t, w.site.Retract(id))
		w.placeRetractions(id, chunks...)
	case way == 4:
		w.revoke(path.Dir(id), user)
	case way == 5 && len(chunks) > 0:
		require.NoError(w.t, w.site.Hold(id))
		w.place(id, restriction{kind: byHold})
	default:
		w.site.relate(object, "blocked", user)
		w.place(name, restriction{byWall, user})
	}
}

func (w *twin) placeRetractions(id string, chunks ...*picketv1.Chunk) {
	for _, chunk := range chunks {
		if chunk.GetText() == "" { // it was only held back, and now a person has retracted it
			w.logf("a person retracts a chunk that is held back from %s", id)
			w.kept[id] = unionOf(w.kept[id], restrictions{hidden: true})
		}
		for _, sentence := range w.stored[id].sentences {
			if strings.Contains(chunk.GetText(), sentence) {
				w.place(id, restriction{byRetraction, sentence})
			}
		}
	}
}

// revoke makes a user a viewer of every folder that has files, and then takes one folder away.
func (w *twin) revoke(folder, user string) {
	for _, id := range slices.Sorted(maps.Keys(w.stored)) {
		w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: viewerOf(path.Dir(id), user)}})
	}
	w.write(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: viewerOf(folder, user)}})
	w.place(folder, restriction{byRevocation, user})
}

// checkOwed requires that nothing that was ever due has lapsed.
func (w *twin) checkOwed(now clusterView) {
	for _, id := range slices.Sorted(maps.Keys(w.owed)) {
		for _, r := range w.owed[id].sorted() {
			if !now.honours(id, r) {
				w.failf("%s has lost %s", id, r)
			}
		}
	}
}

var errCutOff = errors.New("the import is cut off")

// importShare imports. If cutAt isn't 0, that write is lost, or its answer is, and so is every later one.
func (w *twin) importShare(cutAt int) {
	n, writes, isMade := w.planNight(), 0, w.random.IntN(2) == 0
	w.site.around = func(write func() error) error {
		if writes++; cutAt > 0 && (writes > cutAt || writes == cutAt && !isMade) {
			return errCutOff
		}
		err := write()
		if n.check(w.view()); writes == cutAt {
			return errCutOff
		}
		return err
	}
	w.logf("import")
	_, err := w.site.try(importer.Options{AsOf: time.Now(), Tree: tree.Options{MaxRemovals: new(1000)}}, twinRoot)
	w.site.around = nil
	if w.interrupted = cutAt > 0 && writes >= cutAt; w.interrupted {
		w.logf("  is cut off at write %d, which was made: %t", cutAt, isMade)
	} else if err != nil {
		n.noteWaiting(err)
	}
	now := w.view()
	n.check(now)
	n.settle(now)
	if !w.interrupted {
		w.checkListed()
	}
}

// live runs a history. In one that is unattended, nobody answers a question until its end.
func (w *twin) live(nights int, isAttended bool) {
	for range nights {
		w.workADay()
		if w.random.IntN(3) == 0 {
			w.importShare(1 + w.random.IntN(8))
			if w.interrupted && w.random.IntN(2) == 0 {
				continue // nobody notices until the next night
			}
		}
		w.importShare(0)
		for range w.random.IntN(4) {
			w.restrict()
		}
		if isAttended {
			w.review()
		}
	}
	w.importShare(0)
	w.releaseAll()
}

func setting(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

// PICKET_TWIN_SEEDS sets the number of histories. Many with few PICKET_TWIN_NIGHTS give a failure that is short to read.
func TestRestrictionsFollowFilesAsPromised(t *testing.T) {
	for seed := range setting("PICKET_TWIN_SEEDS", 60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newTwin(t, uint64(seed)).live(setting("PICKET_TWIN_NIGHTS", 12), seed%2 == 1)
		})
	}
}

// These histories have each shown a fault, of the system or of the twin.
func TestRestrictionsFollowFilesInHistoriesThatOnceFailed(t *testing.T) {
	for nights, seeds := range map[int][]uint64{
		5:  {1121, 1810, 1968, 2103, 2460},
		15: {62, 67, 325, 613, 695, 796, 902, 963, 979, 980, 995, 1029, 1065, 1306, 1337, 1483, 1661, 1747, 1871, 1887, 1927, 2063, 2261, 2507, 2957},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprintf("seed %d for %d nights", seed, nights), func(t *testing.T) {
				t.Parallel()
				newTwin(t, seed).live(nights, seed%2 == 1)
			})
		}
	}
}
