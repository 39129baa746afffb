package e2e

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func nextChanges(t *testing.T, watcher *client.Client, after ...string) (*pb.WatchResponse, error) {
	for page, err := range watcher.Watch(within(t, rig.Patience), after...) {
		return page, err
	}
	panic("a watch yields something")
}

func TestAWatchGivesEachChangeOnceAtAnyGateway(t *testing.T) {
	c, s := start(t, rig.Options{})
	key := createKey(t, c, "--scope=watch", "cache")
	var watchers [2]*client.Client
	for i := range watchers {
		watchers[i] = c.Client(client.Config{Key: key, URLs: []string{c.URL(i)}, RetryFor: rig.Patience})
	}
	tokens := s.share("ana", doc("memo", "flood"))
	var want [2][]string
	for _, user := range []string{"bo", "cy", "di"} {
		s.permit(each(700, "doc:%03d viewer user:"+user)...)
		s.patch(patchOf("memo", "reader", user))
		want[0], want[1] = append(want[0], each(700, "granted doc:%03d user:"+user)...), append(want[1], "patched doc:memo ")
	}
	s.hold("memo", "a secret case")
	s.retract("memo")
	want[1] = append(want[1], "retracted doc:memo ")

	var got [2][]string
	page, pages, after := &pb.WatchResponse{}, 0, tokens
	for ; !page.CaughtUp; pages++ {
		var err error
		page, err = nextChanges(t, watchers[pages%2], after...)
		require.NoError(t, err)
		for _, change := range page.Changes {
			require.Empty(t, change.Author)
			store := min(change.Version, 1)
			got[store] = append(got[store], strings.Join([]string{change.Action, change.Object, change.Subject}, " "))
		}
		after = []string{page.Token}
	}
	require.Greater(t, pages, 1)
	require.ElementsMatch(t, want[0], got[0])
	require.Equal(t, want[1], got[1])

	written := make(chan error, 1)
	time.AfterFunc(200*time.Millisecond, func() { written <- errorOf(s.WritePermissions(s.ctx(), changes("suspend user:ana"))) })
	for page, err := range watchers[0].Watch(s.ctx(), after...) {
		if require.NoError(t, err); len(page.Changes) > 0 {
			require.Equal(t, "suspended", page.Changes[0].Action)
			break
		}
	}
	require.NoError(t, <-written)
	out, err := commandWith(t, c, key, "watch", "--once", "--after", after[0]).Output()
	require.NoError(t, err)
	require.Contains(t, string(out), `"suspended"`)

	refused(t, errorOf(nextChanges(t, watchers[0], tokens[0])), connect.CodeInvalidArgument, "version store")
	refused(t, errorOf(nextChanges(t, watchers[0], "nonsense")), connect.CodeInvalidArgument)
	refused(t, errorOf(watchers[0].Search(s.ctx(), everything("ana"))), connect.CodePermissionDenied)
	others := c.Client(client.Config{Key: createKey(t, c, "--scope=search,documents,permissions,audit", "others")})
	refused(t, errorOf(nextChanges(t, others)), connect.CodePermissionDenied, "watch")
}

func TestAWatchTellsWhenAnExpiryOrAnEndComes(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("memo", "flood"), doc("later", "hail"))
	endAt := func(when time.Time, lines ...string) {
		req := changes(lines...)
		for _, change := range req.Changes {
			change.GetAdd().Until = timestamppb.New(when)
		}
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	after := s.get("ana", "memo").Snapshot
	cameDue := func() (due []string) {
		for page, err := range s.Watch(s.ctx(), after) {
			require.NoError(t, err)
			for _, change := range page.Changes {
				if change.Revision == 0 {
					due = append(due, strings.TrimSpace(strings.Join([]string{change.Action, change.Object, change.Subject}, " ")))
				}
			}
			if after = page.Token; page.CaughtUp {
				break
			}
		}
		return due
	}
	s.expire(time.Now().Add(time.Hour), "memo", "later")
	require.Empty(t, cameDue())

	soon := time.Now().Add(2 * time.Second)
	s.expire(soon, "memo")
	endAt(soon, "group:claims member user:carl", "doc:later viewer user:bo")
	early := cameDue() // nothing, unless the machine has stalled
	time.Sleep(time.Until(soon))
	require.ElementsMatch(t, []string{"expired doc:memo", "ended group:claims user:carl", "ended doc:later user:bo"}, append(early, cameDue()...))
	require.Empty(t, cameDue())

	// The tokens of writes have no time, so all that has ever come due follows them.
	endAt(soon, each(10_000, "group:all member user:%d")...)
	page, err := nextChanges(t, s.Client, s.share("ana", doc("last", "snow"))...)
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
	require.Equal(t, "many ended", page.Changes[0].Action)
}

func TestAWatchSaysWhenItsHistoryIsGone(t *testing.T) {
	options := smallClusterWith(cluster.Embedding{})
	options.Settings.HistoryKeep = time.Second
	_, s := start(t, options)
	s.share("ana", doc("memo", "flood"))
	old := s.get("ana", "memo").Snapshot
	s.permit("-doc:memo viewer user:ana")
	rig.Eventually(t, "the history is trimmed", func() bool {
		s.share("bo", doc("other", "hail"))
		page, err := nextChanges(t, s.Client, old)
		if err == nil {
			require.Equal(t, "revoked", page.Changes[0].Action)
		} else {
			refused(t, err, connect.CodeFailedPrecondition, "drop what you have cached")
		}
		return err != nil
	})
}
