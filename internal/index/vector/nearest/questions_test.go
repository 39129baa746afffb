package nearest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"larkmoor.example/picket/internal/index/kernel"
)

// Every change to the engine must keep the recall of each kind of question, for each kind of user. Most of the kinds
// plant their answers where no summary of the other rows would look for them.

const examK = 10

// A user sees a share of the rows, in a few runs.
type user struct {
	name  string
	share float64
}

var users = []user{{"contractor", 0.0005}, {"staff", 0.03}, {"manager", 0.17}, {"auditor", 1}}

func (u user) runs(rng *rand.Rand, rows int) (runs []Run) {
	const count = 4
	if u.share == 1 {
		return everything(rows).Runs
	}
	length := int(u.share*float64(rows)) / count
	for i := range count {
		start := i*(rows/count) + rng.IntN(rows/count-length)
		runs = append(runs, Run{uint32(start), uint32(start + length)})
	}
	return runs
}

type question struct {
	user, kind string
	vector     Vector
	runs       []Run
	// topic is a common one, and subject is a direction that no row has to do with.
	topic, subject Vector
	shortlist      []contender // the best rows by their codes
	scores         []float32   // the true ones of those, best first
}

// A questionKind may replace a usual question's vector, and plant rows among those that its user sees.
type questionKind struct {
	name    string
	ask     func(rng *rand.Rand, q *question) Vector
	planted int
	plant   func(rng *rand.Rand, q *question, otherTopic Vector) Vector
}

var questionKinds = []questionKind{
	{name: "usual"},
	{"rare", func(rng *rand.Rand, q *question) Vector { return near(rng, q.subject, 0.6) }, 10, onSubject},
	{"mixed", func(_ *rand.Rand, q *question) Vector { return plus(q.subject, 0.6, q.topic) }, 10, onSubject},
	{"aside", func(rng *rand.Rand, q *question) Vector { return near(rng, q.subject, 0.3) }, 10, asAnAside},
	{"hidden1", nil, 1, hiddenAbove(9)},
	{"hidden2", nil, 2, hiddenAbove(8)},
	{"hidden10", nil, 10, hiddenAbove(0)},
	{"duplicates", nil, 10, hiddenDuplicate},
}

func onSubject(rng *rand.Rand, q *question, _ Vector) Vector { return near(rng, q.subject, 0.6) }

func asAnAside(rng *rand.Rand, q *question, otherTopic Vector) Vector {
	return near(rng, plus(q.subject, 1, otherTopic), 0.3)
}

// hiddenAbove plants rows that only just beat the one at a rank, and are otherwise about another topic.
func hiddenAbove(rank int) func(*rand.Rand, *question, Vector) Vector {
	return func(rng *rand.Rand, q *question, otherTopic Vector) Vector {
		return hidden(q, q.scores[rank]+0.003+0.01*rng.Float32(), otherTopic)
	}
}

// hiddenDuplicate plants near-duplicates, which share their cells and so are all found or all missed.
func hiddenDuplicate(rng *rand.Rand, q *question, _ Vector) Vector {
	return near(rng, hidden(q, q.scores[0]+0.008, q.subject), 0.01)
}

// hidden returns a row with that score, and as little to do with the question's topic as the score allows.
func hidden(q *question, score float32, rest Vector) Vector {
	own := apartFrom(q.vector, q.topic)
	for onTopic := float32(0.28); onTopic < 1; onTopic += 0.01 {
		if onOwn := (score - onTopic*dot(&q.vector, &q.topic)) / dot(&q.vector, &own); onOwn*onOwn+onTopic*onTopic < 1 {
			var v Vector
			addScaled(&v, onTopic, &q.topic)
			addScaled(&v, onOwn, &own)
			return plus(v, sqrt(1-onOwn*onOwn-onTopic*onTopic), apartFrom(apartFrom(rest, q.topic), own))
		}
	}
	return q.vector
}

// apartFrom returns the direction of a vector's part at right angles to another. A little of a fixed direction stands
// in for that part if they are the same.
func apartFrom(v, other Vector) Vector {
	v = plus(v, 0.01, topics[len(topics)-1])
	return plus(v, -dot(&v, &other), other)
}

// An exam is some questions, and copies of one segment that has their answers.
type exam struct {
	corpus
	questions []*question
	copies    []*Segment
}

// newExam plants rows in the corpus. Each user has as many questions of each kind as it has queries. Those are the usual
// ones. The others begin as rows that are taken out, each its own, so that none is answered by another's planted rows.
func newExam(t testing.TB, c corpus, seed uint64) *exam {
	rng := rand.New(rand.NewPCG(seed, 16))
	heldOut := c.holdOut(rng, len(users)*len(questionKinds)*len(c.queries))
	e := &exam{corpus: c}
	for _, u := range users {
		for _, kind := range questionKinds {
			for _, usual := range c.queries {
				if kind.planted > 0 {
					usual = heldOut[len(e.questions)]
				}
				q := &question{user: u.name, kind: kind.name, vector: usual, runs: u.runs(rng, len(c.rows))}
				q.topic, q.subject = c.topicOf(rng, &usual), near(rng, Vector{}, 1)
				if kind.ask != nil {
					q.vector = kind.ask(rng, q)
				}
				e.questions = append(e.questions, q)
			}
		}
	}
	codes := make([]kernel.Code, len(c.rows))
	setCode := func(row int) { encode(new(rotate(&c.rows[row])), &codes[row], &tail{}) }
	inParallel(16, func(part int) {
		for row := part * len(codes) / 16; row < (part+1)*len(codes)/16; row++ {
			setCode(row)
		}
	})
	e.grade(codes, allRows(len(codes)))
	planted := e.plant(rng)
	for _, row := range planted {
		setCode(int(row))
	}
	e.grade(codes, planted)

	first := build(t, c.rows)
	e.copies = make([]*Segment, MostCopies)
	inParallel(MostCopies, func(i int) {
		seg := newSegment(first.rows) // which shares all but its cells
		seg.signs, seg.scanned, seg.centring = first.signs, first.scanned, first.centring
		seg.store.Store(first.store.Load())
		addTables(t, seg, *examTables, seed<<8+uint64(i))
		e.copies[i] = seg
	})
	return e
}

// holdOut takes some rows out at random.
func (c *corpus) holdOut(rng *rand.Rand, n int) (taken []Vector) {
	for range n {
		row, last := rng.IntN(len(c.rows)), len(c.rows)-1
		taken = append(taken, c.rows[row])
		c.rows[row], c.rows = c.rows[last], c.rows[:last]
	}
	return taken
}

// topicOf returns the mean of the rows of a sample that are nearest to a vector.
func (c *corpus) topicOf(rng *rand.Rand, v *Vector) (topic Vector) {
	for range 6 {
		best, bestScore := &c.rows[0], float32(-2)
		for i, from := 0, rng.IntN(len(c.rows)); i < 200; i++ {
			row := &c.rows[(from+i*97)%len(c.rows)]
			if score := dot(v, row); score > bestScore {
				best, bestScore = row, score
			}
		}
		addScaled(&topic, 1, best)
	}
	return unit(topic)
}

func allRows(n int) (rows []uint32) {
	for row := range uint32(n) {
		rows = append(rows, row)
	}
	return rows
}

// plant replaces rows with those that the questions need, and returns them in order.
func (e *exam) plant(rng *rand.Rand) (rows []uint32) {
	for i, q := range e.questions {
		kind := &questionKinds[i/len(e.queries)%len(questionKinds)]
		for range kind.planted {
			run := q.runs[rng.IntN(len(q.runs))]
			row := run.Start + uint32(rng.IntN(run.rows()))
			e.rows[row], rows = kind.plant(rng, q, e.questions[rng.IntN(len(e.questions))].topic), append(rows, row)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// grade adds to each question's shortlist the best that it may see of some sorted rows, by scoring all their codes.
func (e *exam) grade(codes []kernel.Code, rows []uint32) {
	const together, blockRows = 50, 4096 // so that a block's codes stay in the cache
	groups := slices.Collect(slices.Chunk(e.questions, together))
	inParallel(len(groups), func(g int) {
		queries, dots := make([]query, together), make([]int32, blockRows)
		least := slices.Repeat([]int32{math.MinInt32}, together)
		for i, q := range groups[g] {
			queries[i].set(new(rotate(&q.vector)))
		}
		for block := range slices.Chunk(rows, blockRows) {
			for i, q := range groups[g] {
				for _, run := range q.runs {
					from, _ := slices.BinarySearch(block, run.Start)
					to, _ := slices.BinarySearch(block, run.End)
					kernel.Dots(codes, block[from:to], &queries[i].words, dots)
					least[i] = q.offer(block[from:to], dots, least[i])
				}
			}
		}
		for _, q := range groups[g] {
			q.settle(e.rows)
		}
	})
}

// offer shortlists the rows whose products reach least, and returns what later ones must reach.
func (q *question) offer(rows []uint32, products []int32, least int32) int32 {
	const kept = 100
	for i, row := range rows {
		if products[i] < least {
			continue
		}
		if q.shortlist = append(q.shortlist, contender(products[i])<<32|contender(row)); len(q.shortlist) > 2*kept {
			slices.Sort(q.shortlist)
			q.shortlist = slices.Delete(q.shortlist, 0, len(q.shortlist)-kept)
			least = q.shortlist[0].product()
		}
	}
	return least
}

func (q *question) settle(rows []Vector) {
	seen := map[uint32]bool{}
	q.scores = q.scores[:0]
	for _, c := range q.shortlist {
		if !seen[c.row()] {
			seen[c.row()], q.scores = true, append(q.scores, dot(&q.vector, &rows[c.row()]))
		}
	}
	slices.Sort(q.scores)
	slices.Reverse(q.scores)
}

// An outcome has a search's recall, how long its caller would wait, and the time of all the copies together.
type outcome struct {
	recall    float64
	copies    int
	wait, cpu time.Duration
}

// ask searches as a gateway does: one copy, and then as many others as that one says, for what beats its kth row.
func (e *exam) ask(s *Searcher, q *question, copies Copies) (o outcome) {
	found, floor := map[uint32]bool{}, float32(noMinScore)
	var first, slowestOther time.Duration
	for ; o.copies < copies.count(); o.copies++ {
		began := time.Now()
		s.Start(&q.vector, examK, floor)
		s.Search(e.copies[o.copies], Filter{Runs: q.runs, Copies: &copies}, 0)
		hits := s.Hits()
		took := time.Since(began)
		if o.cpu += took; o.copies > 0 {
			slowestOther = max(slowestOther, took)
		} else if first = took; len(hits) == examK {
			floor = hits[examK-1].Score
		}
		for _, h := range hits {
			if dot(&q.vector, &e.rows[h.Row]) >= q.scores[examK-1]-1e-6 {
				found[h.Row] = true
			}
		}
	}
	o.recall, o.wait = float64(min(len(found), examK))/examK, first+slowestOther
	return o
}

func TestRecallOfEveryKindOfQuestion(t *testing.T) {
	t.Parallel()
	for _, kind := range corpora[:3] {
		t.Run(kind.name, func(t *testing.T) {
			e := newExam(t, kind.make(t, 200_000, 150), 1)
			e.requireRecall(t, way{alwaysWalk, 1}, way{alwaysWalk, 2})
			e.withPopularStripes(t, func() { e.requireRecall(t, way{alwaysWalk, 1}, way{alwaysWalk, 2}) })
			e.dropTables(wholeTables - 2)
			e.requireRecall(t, way{alwaysWalk, 1})
			e.dropTables(1)
			e.requireRecall(t, way{neverWalk, 1}, way{alwaysWalk, 1}, way{alwaysWalk, 2}, way{alwaysWalk, MostCopies})
		})
	}
}

// withPopularStripes gives half of the stripes tables of their own for a while, so that wide searches have two legs.
func (e *exam) withPopularStripes(t *testing.T, do func()) {
	for i, seg := range e.copies[:2] {
		popular := seg.scopeOf(func(stripe uint16) bool { return stripe/4%2 == 0 })
		seg.tables.poll.chosen.Store(popular)
		for n := range 8 {
			assert.NoError(t, seg.addTable(job{ctx: t.Context()}, popular, uint64(100*i+n+1)))
		}
		defer seg.DropOutdatedTables()
		defer seg.tables.poll.chosen.Store(nil)
	}
	do()
}

func (e *exam) dropTables(n int) {
	for _, seg := range e.copies {
		for range n {
			seg.DropTable()
		}
	}
}

// A way to search is what row order is said to cost, and how many copies share the search.
type way struct{ rowTileCost, copies int }

func (e *exam) requireRecall(t *testing.T, ways ...way) {
	groups := slices.Collect(slices.Chunk(e.questions, len(e.queries)))
	inParallel(len(groups), func(g int) {
		s, group := e.searcher(), groups[g]
		for _, w := range ways {
			var mean float64
			for _, q := range group {
				s.rowTileCost, s.allTables = w.rowTileCost, true
				mean += e.ask(s, q, Copies{Count: w.copies}).recall / float64(len(group))
			}
			assert.GreaterOrEqual(t, mean, 0.95, "%s, %s, %+v, with %d tables", group[0].user, group[0].kind, w, e.copies[0].tables.count())
		}
	})
}
