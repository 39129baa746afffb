package scim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// storeRecord stores a user or group as release 0.1.2 did.
func (g rig) storeRecord(record string, names ...string) {
	records, s := []*wire.RawWrite_Entry{{Key: keys.DirectoryRecordKey(names[0]), Value: []byte(record)}}, &step{}
	for i, name := range names {
		records = append(records, &wire.RawWrite_Entry{Key: keys.DirectoryHolderKey(name), Value: []byte(names[0])})
		if s.takeName(name, false); i > 0 {
			s.vacate(names[i-1], name)
			s.join(names[0], name)
		}
	}
	require.NoError(g.t, g.Write(g.t.Context(), s.changes, records))
}

func TestTheUpgradeJoinsTheNamesThatTheLastReleaseStored(t *testing.T) {
	g := newRig(t)
	g.store.Protocol = 3
	g.write("hr", "doc:a,viewer,user:kim", "doc:a,viewer,user:lee", "doc:a,viewer,user:maxlee", "group:motor,member,user:ben")
	g.storeRecord(`{"names": ["user:Kim"], "spelling": "user:kim"}`, "user:Kim")
	g.storeRecord(`{"names": ["user:Max Lee"], "spelling": "user:maxlee"}`, "user:Max Lee")
	g.storeRecord(`{"names": ["user:Lee"]}`, "user:Lee")
	g.storeRecord(`{"names": ["user:jsmith"]}`, "user:jsmith")
	g.storeRecord(`{"names": ["group:cars", "group:motor", "group:vehicles"]}`, "group:cars", "group:motor", "group:vehicles")
	s := &step{}
	s.vacate("user:kim", "user:Kim")
	s.vacate("user:maxlee", "user:Max Lee")
	s.suspend("user:JSmith") // who was deleted
	require.NoError(t, g.Write(t.Context(), s.changes, nil))
	g.write("", "user:JSmith,suspended,true", "user:kim,suspended,true", "user:Kim,suspended,false", "doc:early,blocked,user:Lee")

	g.store.Protocol = wire.Protocol
	g.write("", "doc:meanwhile,blocked,user:Kim")
	for steps := 0; g.store.UpgradeStep(); steps++ {
		require.Less(t, steps, 10)
	}
	g.write("", "doc:a,blocked,user:Kim", "doc:a,blocked,user:Lee", "doc:a,blocked,user:Max Lee", "doc:a,blocked,group:vehicles")
	for _, user := range []string{"user:kim", "user:lee", "user:maxlee", "user:ben"} {
		require.True(t, g.isWalled(user, "doc:a"), user)
	}
	require.True(t, g.isWalled("user:lee", "doc:early") && g.isWalled("user:kim", "doc:meanwhile"))
	require.False(t, g.isSuspended("jsmith") || g.isSuspended("Kim"))
}

func TestALeaverOfTheLastReleaseIsSuspendedUnderADecomposedName(t *testing.T) {
	const composed, decomposed = "ren\u00e9e", "rene\u0301e"
	g := newRig(t)
	g.store.Protocol = 3
	g.storeRecord(`{"names": ["user:`+composed+`"]}`, "user:"+composed)
	s := &step{}
	s.suspend("user:" + composed)
	require.NoError(t, g.Write(t.Context(), s.changes, nil))
	g.store.Protocol = wire.Protocol
	g.write("hr", "doc:a,viewer,user:"+decomposed)
	require.True(t, g.isSuspended(decomposed))
}

func TestTheUpgradeOfManyNamesTakesBoundedSteps(t *testing.T) {
	const users, walls, mostKeysAStep = 200, 40, 20_000
	g := newRig(t)
	g.store.Protocol = 3
	for i := range walls {
		g.write("hr", fmt.Sprintf("doc:%d,blocked,group:team", i))
	}
	for i := range users {
		g.write("hr", fmt.Sprint("group:team,member,user:user", i))
		g.storeRecord(fmt.Sprintf(`{"names": ["user:User%d"]}`, i), fmt.Sprint("user:User", i))
	}
	g.store.Protocol = wire.Protocol
	for size := len(g.store.Keys(nil)); g.store.UpgradeStep(); {
		before := size
		size = len(g.store.Keys(nil))
		require.Less(t, size-before, mostKeysAStep)
	}
	for _, i := range []int{0, 99, users - 1} {
		require.True(t, g.isWalled(fmt.Sprint("user:User", i), "doc:0"))
	}
}

func TestAFeedCanEndWhatItClosedUnderASpellingBeforeTheUpgrade(t *testing.T) {
	g := newRig(t)
	g.store.Protocol = 3
	g.storeRecord(`{"names": ["user:Kim"], "spelling": "user:kim"}`, "user:Kim")
	s := &step{}
	s.vacate("user:kim", "user:Kim")
	require.NoError(t, g.Write(t.Context(), s.changes, nil))
	g.write("hr", "doc:a,viewer,user:kim", "user:kim,suspended,true", "doc:a,blocked,user:kim")
	require.True(t, g.isSuspended("Kim"))

	g.store.Protocol = wire.Protocol
	for g.store.UpgradeStep() {
		require.True(t, g.isSuspended("kim") && g.isWalled("user:kim", "doc:a"))
	}
	g.write("hr", "user:kim,suspended,false", "-doc:a,blocked,user:kim")
	require.False(t, g.isSuspended("kim"))
	require.False(t, g.isWalled("user:kim", "doc:a"))
}
