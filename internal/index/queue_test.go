package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A scriptedQueue has one core. Its callers are named CREDENTIAL/USER, and their searches take as long as costs says.
type scriptedQueue struct {
	fairQueue
	costs map[string]time.Duration
}

func newScriptedQueue(costs map[string]time.Duration) *scriptedQueue {
	return &scriptedQueue{fairQueue{cores: 1}, costs}
}

func (q *scriptedQueue) add(name string) bool {
	credential, user, _ := strings.Cut(name, "/")
	return q.push([]byte(credential), []byte(user), &call{body: []byte(name)})
}

func (q *scriptedQueue) serve() (name string) {
	c := q.pop()
	q.finish(c, q.costs[string(c.body)])
	return string(c.body)
}

func TestALightCallerGoesAheadOfAFloodAndIsNeverShed(t *testing.T) {
	for _, light := range []string{"other/ana", "portal/ana"} {
		for _, cost := range []time.Duration{10 * time.Microsecond, 200 * time.Microsecond, 20 * time.Millisecond} {
			q := newScriptedQueue(map[string]time.Duration{"portal/flood": cost, light: 10 * time.Microsecond})
			for range 500 {
				for q.add("portal/flood") { // until it is shed
					continue
				}
				require.Equal(t, "portal/flood", q.serve())
				require.Equal(t, "portal/flood", q.serve())
				require.True(t, q.add(light))
				require.Equal(t, light, q.serve())
			}
		}
	}
}

func TestBusyCallersGetEqualTimeWhateverTheirSearchesCost(t *testing.T) {
	for _, long := range []string{"other/ana", "portal/bo"} {
		costs := map[string]time.Duration{"portal/ana": 100 * time.Microsecond, long: 5 * time.Millisecond}
		q := newScriptedQueue(costs)
		for range 1000 { // time alone earns no advantage, and no penalty
			q.add("portal/ana")
			q.serve()
		}
		got := map[string]time.Duration{}
		for range 10_000 {
			q.add("portal/ana")
			q.add(long)
			name := q.serve()
			got[name] += costs[name]
		}
		require.InEpsilon(t, got["portal/ana"], got[long], 0.02)
	}
}

func TestACredentialWinsNothingByNamingManyUsers(t *testing.T) {
	q, turns := newScriptedQueue(nil), map[string]int{}
	for i := range 10_000 {
		q.add("one/ana")
		q.add(fmt.Sprint("many/", i))
		c := q.pop()
		q.finish(c, turnLength)
		turns[c.user.parent.name]++
	}
	require.InEpsilon(t, turns["one"], turns["many"], 0.01)
}

func TestALongSearchGetsTurnsAmongEndlessNewUsers(t *testing.T) {
	q, turns := newScriptedQueue(nil), 0
	q.add("portal/long")
	for i := range 1000 {
		for j := 0; q.all.waiting < 4; j++ {
			q.add(fmt.Sprint("portal/", i, "-", j))
		}
		if c := q.pop(); c.user.name == "long" {
			q.pause(c, turnLength)
			turns++
		} else {
			q.finish(c, turnLength)
		}
	}
	require.Greater(t, turns, 1000/8)
}

func TestFewSearchesArePausedAtOnce(t *testing.T) {
	for users, most := range map[int]int{1: pausedPerUser, 500: pausedPerCredential} {
		q := newScriptedQueue(nil)
		q.cores = 8 // so that it has room for them all
		for i := range 500 {
			require.True(t, q.add(fmt.Sprint("portal/", i%users)))
		}
		for range 2000 {
			q.pause(q.pop(), turnLength)
		}
		require.Equal(t, most, q.all.paused)
	}
}

func TestSearchesAreShedOnceTheyWouldWaitTooLong(t *testing.T) {
	for cores, admitted := range map[int]int{1: 11, 4: 41} {
		q := newScriptedQueue(nil)
		q.cores = cores
		require.True(t, q.add("portal/ana"))
		q.all.children["portal"].children["ana"].cost.Set(longestWait / 10)
		for range cores * placesPerCore {
			q.add("portal/ana")
		}
		require.Equal(t, admitted, q.all.waiting)
	}
}

func TestTheQueueIsBoundedHoweverManyCall(t *testing.T) {
	const queueSize = placesPerCore
	q := newScriptedQueue(nil)
	for i := range 2 * queueSize {
		q.add(fmt.Sprint("portal/", i))
	}
	require.Equal(t, queueSize/2, q.all.waiting)
	for i := range 2 * queueSize {
		q.add(fmt.Sprint(i))
	}
	require.Equal(t, queueSize, q.all.waiting)
	for range queueSize {
		q.serve()
	}
	require.Empty(t, q.all.children)
}

func TestASearchNamesItsCallerFirst(t *testing.T) {
	body, err := (&wire.ShardSearchRequest{Caller: "portal", User: "ana"}).MarshalVT()
	require.NoError(t, err)
	credential, rest := cutField(append(body, 0xff), fieldCaller)
	require.Equal(t, "portal", string(credential))
	user, _ := cutField(rest, fieldUser)
	require.Equal(t, "ana", string(user))
	for _, malformed := range [][]byte{nil, body[:4], rest} {
		credential, _ = cutField(malformed, fieldCaller)
		require.Empty(t, credential)
	}
}

func TestASmallNodePausesFewerSearches(t *testing.T) {
	q := newScriptedQueue(nil)
	q.cores = 2
	for i := range 100 {
		require.True(t, q.add(fmt.Sprint("portal/", i)))
	}
	for range 500 {
		q.pause(q.pop(), turnLength)
	}
	require.Equal(t, 2*pausedPerCore, q.all.paused)
}
