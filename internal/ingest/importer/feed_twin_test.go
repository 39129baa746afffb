package importer_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A tenancy is the time for which an id stands for one document. next has, by day, those that the document has moved to.
type tenancy struct {
	id   string
	next map[int][]*tenancy
	// texts has, by day, the text that a line has given it. splitOn is the last day on which it kept its line beside a move.
	texts   map[int][]string
	splitOn int
	// stayedOn is the last day on which its line named its own id. What has left by then no longer judges it.
	stayedOn int
}

func newTenancy(id string) *tenancy {
	return &tenancy{id: id, next: map[int][]*tenancy{}, texts: map[int][]string{}}
}

// textOn returns what a tenancy had at the end of a day.
func (t *tenancy) textOn(day int) []string {
	for day > 0 && t.texts[day] == nil {
		day--
	}
	return t.texts[day]
}

// ends returns the ids that judge an old id for what has left a tenancy since some day. Those are the last on each way,
// and any on the way that may have kept some of it.
func (f *naiveFeed) ends(t *tenancy, since int) (ids []string) {
	for day, later := range t.next {
		for _, next := range later {
			if day <= since {
				continue
			}
			further := f.ends(next, day)
			if ids = append(ids, further...); len(further) == 0 || f.tenant[next.id] == next && next.mayBeRest(day) {
				ids = append(ids, next.id)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// mayBeRest reports whether a tenancy has been split after some day, or was changed and then moved with other text.
func (t *tenancy) mayBeRest(since int) bool {
	for day, later := range t.next {
		left := t.textOn(day - 1)
		isOther := func(next *tenancy) bool { return !slices.Equal(next.textOn(day), left) }
		if day > since && !slices.Equal(left, t.textOn(since)) && slices.ContainsFunc(later, isOther) {
			return true
		}
	}
	return t.splitOn > since
}

// leadsTo reports whether what a tenancy has had since some day has moved to another.
func (t *tenancy) leadsTo(other *tenancy, since int) bool {
	for day, later := range t.next {
		if day > since && slices.ContainsFunc(later, func(next *tenancy) bool { return next == other || next.leadsTo(other, day) }) {
			return true
		}
	}
	return false
}

// A naiveFeed is the twin. It knows what has happened at the source, in the true order, and never looks at a text.
type naiveFeed struct {
	r *rand.Rand
	// lines has the feed's present line for each id, and former the ids that it has dropped.
	lines  map[string]record
	former []string
	// closed has each id's restrictions, by names such as "wall u3".
	closed map[string]map[string]bool
	// fromNewIDs has the walls and levels that an id has only for a document that has left it. Those pass to no other.
	fromNewIDs map[string]map[string]bool
	tenant     map[string]*tenancy
	day, ids   int
	// hasSplit says that the feed must send all its lines, since a part that is left out may be where the whole has gone.
	hasSplit bool
}

func newNaiveFeed(seed uint64) *naiveFeed {
	f := &naiveFeed{
		r: rand.New(rand.NewPCG(seed, 37)), lines: map[string]record{}, closed: map[string]map[string]bool{}, tenant: map[string]*tenancy{},
		fromNewIDs: map[string]map[string]bool{},
	}
	for range 6 {
		id := f.newID()
		f.lines[id] = record{id: id, text: list("first" + id)}
	}
	return f
}

func (f *naiveFeed) newID() string {
	f.ids++
	id := fmt.Sprint("r", f.ids)
	f.closed[id], f.fromNewIDs[id], f.tenant[id] = map[string]bool{}, map[string]bool{}, newTenancy(id)
	return id
}

func (f *naiveFeed) present() []string { return slices.Sorted(maps.Keys(f.lines)) }

func (f *naiveFeed) all() []record {
	var lines []record
	for _, id := range f.present() {
		lines = append(lines, f.lines[id])
	}
	f.r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return lines
}

// nextDay makes some simultaneous moves, and returns their lines.
func (f *naiveFeed) nextDay() (lines []record) {
	f.day++
	ids := f.present()
	f.r.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	move := func(from, to string, own ...string) {
		lines = append(lines, record{id: to, from: list(from), text: slices.Concat(own, f.lines[from].text), day: f.day})
	}
	newcomer := func(id string) {
		lines = append(lines, record{id: id, text: list(fmt.Sprint("new", f.day)), day: f.day})
	}
	n := 2 + f.r.IntN(min(len(ids), 5)-1)
	switch kind := f.r.IntN(7); {
	case kind == 0: // a shift
		for i := range n - 1 {
			move(ids[i], ids[i+1])
		}
		move(ids[n-1], f.newID())
		newcomer(ids[0])
	case kind == 1: // a swap, or a longer ring
		for i := range n {
			move(ids[i], ids[(i+1)%n])
		}
	case kind == 2 && len(ids) > 3: // a merge
		move(ids[0], ids[1], f.lines[ids[1]].text...)
		lines[0].from = append(lines[0].from, ids[1])
		f.drop(ids[0])
	case kind == 3: // a split, whose old id stays
		move(ids[0], f.newID())
		f.hasSplit, f.tenant[ids[0]].splitOn = true, f.day
	case kind == 4 && len(f.former) > 0: // an id is used again
		newcomer(f.former[0])
		f.former = f.former[1:]
	case kind == 5 && len(f.former) > 0:
		move(ids[0], f.former[0])
		f.former = f.former[1:]
		defer f.drop(ids[0])
	default:
		move(ids[0], f.newID())
		defer f.drop(ids[0])
	}
	f.apply(lines)
	return lines
}

func (f *naiveFeed) drop(id string) {
	delete(f.lines, id)
	f.former = append(f.former, id)
}

// apply is the rule: each new id gets what its old ids had before any of the moves, and keeps what it had.
func (f *naiveFeed) apply(lines []record) {
	before, left := map[string]map[string]bool{}, maps.Clone(f.tenant)
	gives := map[string]bool{}
	for _, line := range lines {
		for _, from := range line.from {
			before[from], gives[from] = maps.Clone(f.closed[from]), gives[from] || from != line.id
		}
	}
	for _, line := range lines {
		if f.lines[line.id] = line; !slices.Contains(line.from, line.id) && (gives[line.id] || len(f.tenant[line.id].next) > 0) {
			f.tenant[line.id] = newTenancy(line.id)
		}
		for _, from := range line.from {
			if from == line.id {
				left[from].stayedOn = f.day
			} else {
				left[from].next[f.day] = append(left[from].next[f.day], f.tenant[line.id])
				maps.Copy(f.closed[line.id], before[from])
			}
		}
	}
}

// close restricts the ids that now have what a tenancy has had since some day.
func (f *naiveFeed) close(t *tenancy, since int, how string) {
	if f.tenant[t.id] == t {
		f.closed[t.id][how] = true
	}
	for day, later := range t.next {
		for _, next := range later {
			if day > since {
				f.close(next, day, how)
			}
		}
	}
}

// restrict closes an id in some way, at the site and in the twin.
func (f *naiveFeed) restrict(s *site, id string) (how string) {
	switch how = list("wall", "wall", "level", "expired", "retracted", "held")[f.r.IntN(6)]; how {
	case "wall":
		user := fmt.Sprint("u", f.r.IntN(1000))
		s.relate("doc:"+id, "blocked", "user:"+user)
		how += " " + user
	case "level":
		level := &picketv1.PermissionChange_SetLevel{SetLevel: &picketv1.Level{Object: "doc:" + id, Level: new(uint32(2))}}
		_, err := s.permissions.WritePermissions(s.t.Context(),
			&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: level}}, AllowUnknown: true})
		require.NoError(s.t, err)
	case "expired":
		require.NoError(s.t, s.SetExpiry(id, new(int64(1))))
	case "retracted":
		require.NoError(s.t, s.Retract(id))
	case "held":
		require.NoError(s.t, s.Hold(id))
	}
	s.t.Log("day", f.day, id, how)
	f.close(f.tenant[id], 0, how)
	for _, old := range f.former {
		if (how == "level" || strings.HasPrefix(how, "wall")) && f.tenant[old].leadsTo(f.tenant[id], 0) {
			f.fromNewIDs[old][how] = true
		}
	}
	return how
}

// closings returns each id's restrictions, by the twin's names for them.
func (s *site) closings() map[string][]string {
	found := map[string][]string{}
	for _, row := range s.rows() {
		fields := strings.Split(strings.TrimPrefix(row, "doc:"), ",")
		if user, ok := strings.CutPrefix(fields[2], "user:"); ok && fields[1] == "blocked" {
			found[fields[0]] = append(found[fields[0]], "wall "+user)
		} else if fields[1] == "level" {
			found[fields[0]] = append(found[fields[0]], "level")
		}
	}
	listed, err := s.ListDocuments(s.t.Context(), nil)
	require.NoError(s.t, err)
	for _, doc := range listed.GetDocuments() {
		id := doc.GetId()
		for how, is := range map[string]bool{"expired": doc.GetExpiresAt() != nil, "retracted": doc.GetRetracted(), "held": s.IsHeld(id)} {
			if is {
				found[id] = append(found[id], how)
			}
		}
	}
	return found
}

func (s *site) tryRecords(lines ...record) error {
	var feed []byte
	for _, r := range lines {
		line, err := protojson.Marshal(r.document())
		require.NoError(s.t, err)
		feed = append(append(feed, line...), '\n')
	}
	s.writeText("feed.jsonl", string(feed))
	_, err := s.try(importer.Options{}, "feed.jsonl")
	return err
}

// deliver imports some lines whole, or in parts, or after an import that ends at one of its writes.
func (f *naiveFeed) deliver(s *site, lines []record, afterWrite func()) {
	s.t.Log("day", f.day, "lines", lines)
	writes := 1 + f.r.IntN(8)
	s.around = func(write func() error) error {
		err := write()
		if afterWrite(); err == nil {
			if writes--; writes == 0 {
				return errors.New("interrupted")
			}
		}
		return err
	}
	if err := s.tryRecords(lines...); err != nil {
		require.ErrorContains(s.t, err, "interrupted")
		require.NoError(s.t, s.tryRecords(lines...))
	}
	s.around = nil
}

// A feed sends its changes, or all its lines with the moves that they have had last. People restrict present and former ids.
// Each id has just the twin's restrictions, and no write of an import serves a text before they are there.
func TestDeclaredMovesCarryJustTheTwinsRestrictions(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, s := newNaiveFeed(seed), newSite(t)
			require.NoError(t, s.tryRecords(f.all()...))
			check := func() {
				for id, line := range f.lines {
					f.tenant[id].texts[f.day] = line.text
				}
				got, presentIDs, served := s.closings(), s.presentIDs(), s.live()
				for id, own := range f.closed {
					require.ElementsMatch(t, slices.Collect(maps.Keys(own)), got[id], "day %d, %s", f.day, id)
					if len(f.tenant[id].next) == 0 { // nothing has left it since it was last given to a document
						clear(f.fromNewIDs[id])
						require.Empty(t, presentIDs[id], "day %d, %s", f.day, id)
					}
					if served[id] == nil {
						continue
					}
					var fromPresent []string
					for _, present := range presentIDs[id] {
						fromPresent = append(fromPresent, got[present]...)
					}
					require.Subset(t, fromPresent, slices.Collect(maps.Keys(f.fromNewIDs[id])), "day %d, %s", f.day, id)
					ends := slices.DeleteFunc(f.ends(f.tenant[id], f.tenant[id].stayedOn), func(end string) bool { return end == id })
					require.ElementsMatch(t, ends, presentIDs[id], "day %d, %s", f.day, id)
				}
			}
			for range 8 {
				ids := append(f.present(), f.former...)
				f.restrict(s, ids[f.r.IntN(len(ids))])
				check()
				lines := f.nextDay()
				if f.r.IntN(2) == 0 || f.hasSplit {
					edited := f.lines[f.present()[0]]
					edited.text = append(slices.Clone(edited.text), fmt.Sprint("edit", f.day))
					f.lines[edited.id] = edited
					lines = f.all()
				}
				versions := s.live()
				f.deliver(s, lines, func() {
					got := s.closings()
					for id, doc := range s.live() {
						if doc.GetVersion() != versions[id].GetVersion() {
							require.Subset(t, got[id], slices.Collect(maps.Keys(f.closed[id])), "day %d, %s, halfway", f.day, id)
						}
					}
				})
				check()
			}
		})
	}
}

// The days' moves come in any order, and some a line at a time. In the end no text lacks a restriction of its first id,
// and an id that no move has led to has no other.
func TestMovesThatComeLateAreForwarded(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, s := newNaiveFeed(seed), newSite(t)
			require.NoError(t, s.tryRecords(f.all()...))
			origins := map[string]string{}
			for _, id := range f.present() {
				origins["first"+id] = f.restrict(s, id)
			}
			var loads [][]record
			involved := map[string]bool{}
			for range 2 + seed%4 {
				lines := f.nextDay()
				for _, line := range lines {
					involved[line.id] = true
				}
				if f.r.IntN(3) == 0 {
					loads = slices.AppendSeq(loads, slices.Chunk(lines, 1))
				} else {
					loads = append(loads, lines)
				}
			}
			f.r.Shuffle(len(loads), func(i, j int) { loads[i], loads[j] = loads[j], loads[i] })
			for _, lines := range loads {
				f.deliver(s, lines, func() {})
			}
			got := s.closings()
			for _, id := range f.present() {
				for _, name := range f.lines[id].text {
					if how, ok := origins[name]; ok {
						require.Contains(t, got[id], how, "%s has %s", id, name)
					}
				}
				if !involved[id] {
					require.ElementsMatch(t, slices.Collect(maps.Keys(f.closed[id])), got[id], id)
				}
			}
			for _, served := range s.paragraphs() {
				id, name, _ := strings.Cut(served, " ")
				if how, ok := origins[name]; ok {
					require.Contains(t, got[id], how, "%s serves %s", id, name)
				}
			}
		})
	}
}
