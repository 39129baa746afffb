package versions

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func expiryOf(id string, micros int64) *wire.VersionCommand {
	return &wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: []string{id}, Expires: &micros}}
}

func (a *archive) othersPurgedWith(id string) []string {
	var record wire.PurgeRecord
	a.read(keys.Under(keys.PurgesPrefix, id), &record)
	return record.Others
}

// requireReach checks that a retraction, a hold and a purge of an id each reach just these served documents.
func (a *archive) requireReach(id string, served ...string) {
	a.t.Helper()
	for _, cmd := range []*wire.VersionCommand{retractionOf(id), holdOf(id), purgeOf(id)} {
		require.Equal(a.t, served, a.reach(cmd), "%v", cmd)
	}
}

func TestAnOldIDReachesItsFileAfterAnyNumberOfMoves(t *testing.T) {
	const moves = 1100
	a := newArchive(t)
	text := a.text(2)
	a.file("0", text)
	for i := range moves {
		a.rename(strconv.Itoa(i), strconv.Itoa(i+1), text)
	}
	a.requireReach("0", strconv.Itoa(moves))
	require.ErrorContains(t, a.try(expiryOf("0", 1)), `is now "1100"`)
}

func TestAnOldIDPassesTheFileThatTookItsMiddleName(t *testing.T) {
	for _, protocol := range []uint32{3, wire.Protocol} {
		a := newArchive(t)
		a.protocol = protocol
		text := a.text(4)
		a.file("quill", text)
		a.rename("quill", "current", text)
		a.rename("current", "2026", text)
		a.file("current", a.text(4))
		a.protocol = wire.Protocol
		require.Equal(t, []string{"2026"}, a.reach(retractionOf("quill")))
		require.Equal(t, []string{"2026"}, a.reach(holdOf("quill")))
		require.ErrorContains(t, a.try(retractionOf("quill", 0)), `is now "2026"`)
		a.requireReach("current", "current")
	}
}

func TestANamesakeIsNoPlaceOfTheFile(t *testing.T) {
	a := newArchive(t)
	text := a.text(4)
	a.file("quill", text)
	a.withdraw(a.leaving("quill", false, "scan"))
	a.load(&wire.VersionCommand_Put{Id: "scan", MadeFrom: []string{"quill"}, Version: fileVersion(text, "quill")}, text)
	a.withdraw(a.leaving("scan", false))
	a.file("scan", a.text(4), "quill") // as an import names the earlier files of a vacant name
	a.requireReach("quill")

	a.apply(purgeOf("quill"))
	require.False(t, a.isKept("scan", 1))
	require.True(t, a.isKept("scan", 2))
	require.Equal(t, []string{"scan"}, a.othersPurgedWith("quill"))
}

func TestAPurgeErasesNoLiveDocumentByAGuess(t *testing.T) {
	for name, then := range map[string]func(a *archive, text []string){
		"the file was edited as it moved": func(a *archive, text []string) {
			a.rename("old", "new", slices.Concat(text, a.text(1)))
		},
		"it was deleted, and a like one has its name": func(a *archive, text []string) {
			a.rename("old", "new", text)
			a.withdraw(a.leaving("new", false))
			a.file("new", slices.Concat(text[:1], a.text(3)))
		},
		"another was saved over it": func(a *archive, text []string) {
			a.rename("old", "new", text)
			a.file("new", a.text(4))
		},
		"another with the same long footer was saved over it": func(a *archive, text []string) {
			a.rename("old", "new", text)
			a.file("new", slices.Concat(a.text(1), text[1:]))
		},
		"that was under an earlier release": func(a *archive, text []string) {
			a.rename("old", "new", text)
			a.protocol = 3
			a.file("new", a.text(4))
			a.protocol = wire.Protocol
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArchive(t)
			text := a.text(4)
			a.file("old", text)
			then(a, text)
			require.Equal(t, []string{"new"}, a.reach(retractionOf("old")))
			require.Equal(t, []string{"new"}, a.doubtedBy("old"))
			require.Empty(t, a.reach(answering("old", nil, []string{"new"})))
			a.apply(retractionOf("old"))
			require.Equal(t, []string{"new"}, a.doubtedBy("old"), "a retraction is no leave to erase")
			latest := a.record("new").Number
			a.apply(answering("old", nil, []string{"new"}))
			require.False(t, a.isKept("old", 1))
			require.True(t, a.isKept("new", latest))
			a.apply(answering("old", []string{"new"}, nil))
			require.False(t, a.isKept("new", 1))
			require.False(t, a.isKept("new", latest))
		})
	}
}

func TestAPurgeOfAMergedFileLeavesItsHostsEarlierVersions(t *testing.T) {
	a := newArchive(t)
	own, merged := a.text(4), a.text(4)
	a.file("host", own)
	a.file("part", merged)
	a.withdraw(a.leaving("part", true, "host"))
	a.file("host", slices.Concat(own, merged), "part")
	require.ErrorContains(t, a.try(answering("part", []string{"host", "hots"}, nil)), `nothing links "hots"`)
	a.apply(answering("part", []string{"host"}, nil))
	require.True(t, a.record("host").Retracted)
	require.True(t, a.isKept("host", 1))
	require.False(t, a.isKept("host", 2))
}

func TestAPurgeCoversTheGiverOfAPartOnceThatHasLeftIt(t *testing.T) {
	a := newArchive(t)
	stays, leaves := a.text(6), a.text(6)
	a.file("claims", slices.Concat(stays, leaves))
	a.transfer("claims", "quill", leaves)
	a.file("quill", leaves)
	a.file("claims", slices.Concat(stays, leaves, a.text(1)))
	_, dropped, err := a.effectOf(purgeOf("quill"))
	require.NoError(t, err)
	require.Equal(t, []string{keys.CopyID("quill", 1)}, dropped, "so far it is a copy")

	a.file("claims", stays)
	a.apply(holdOf("claims"))
	require.ErrorContains(t, a.try(purgeOf("quill")), `"claims" is on legal hold`)
	a.apply(&wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: "claims"}})
	require.Equal(t, []string{"claims"}, a.doubtedBy("quill"))
	a.apply(answering("quill", []string{"claims"}, nil))
	require.Equal(t, []bool{false, false, true}, []bool{a.isKept("claims", 1), a.isKept("claims", 2), a.isKept("claims", 3)})
	require.False(t, a.record("claims").Retracted)
	require.Equal(t, []string{"claims"}, a.othersPurgedWith("quill"))
}

func TestACopyGetsTheHoldsOfItsOriginalAndNoLaterAct(t *testing.T) {
	a := newArchive(t)
	text := a.text(6)
	a.file("original", text)
	a.file("early copy", text, "original")
	a.apply(holdOf("original"))
	a.file("late copy", text, "original")
	require.False(t, a.record("early copy").Held)
	require.True(t, a.record("late copy").Held)
	a.rename("original", "renamed", text)
	require.Equal(t, []string{"renamed"}, a.reach(retractionOf("original")))
}

func TestAFileThatTakesAnothersNamePassesNothingToThatOne(t *testing.T) {
	for _, guessed := range []bool{false, true} {
		a := newArchive(t)
		today, yesterday := a.text(4), a.text(4)
		a.file("log", today)
		a.file("log.1", yesterday)
		a.apply(holdOf("log"))
		a.apply(expiryOf("log", 1))
		a.withdraw(a.leaving("log", guessed, "log.1"), a.leaving("log.1", false, "log.2"))
		require.Nil(t, a.record("log.1").Expires, "which log.2 would inherit")
		a.file("log.2", yesterday, "log.1")
		a.file("log.1", today, "log")
		require.True(t, a.record("log.1").Held)
		require.False(t, a.record("log.2").Held)
	}
}

func TestActsFollowAFeedsMovedFromInProtocol7(t *testing.T) {
	a := newEarlierArchive(t)
	text := a.text(2)
	a.feed("old", text)
	a.feed("new", text, "old")
	a.requireReach("old", "new", "old")
	require.Equal(t, []string{"new", "old"}, a.reach(retractionOf("old", 1)))
	require.Equal(t, []string{"new", "old"}, a.reach(purgeOf("new")))
	require.Equal(t, []string{"new"}, a.reach(retractionOf("new")))

	a.apply(expiryOf("old", 5))
	a.apply(expiryOf("old", 9))
	require.Equal(t, int64(5), a.record("new").GetExpires(), "only a restriction follows")

	a.feed("new", a.text(3), "old")
	require.ErrorContains(t, a.try(retractionOf("old", 1)), `"old" has become "new"`)

	t.Log("the feed goes on with the old id, for the same document or another")
	a.feed("old", a.text(2))
	a.feed("new", a.text(2), "old")
	require.Equal(t, []string{"new", "old"}, a.reach(retractionOf("old")))
	require.Equal(t, []string{"new"}, a.doubtedBy("old"))
	require.Equal(t, []string{"new"}, a.reach(purgeOf("new")))
}

func TestAFeedMayGiveAnOldIDToAnotherOfItsDocumentsInProtocol7(t *testing.T) {
	a := newEarlierArchive(t)
	first, second := a.text(2), a.text(2)
	a.feed("1", first)
	a.feed("2", second)
	a.feed("3", second, "2")
	a.feed("2", first, "1")
	a.requireReach("1", "1", "2")
}

func TestAHoldPassesOverAFeedsLinkOnce(t *testing.T) {
	a := newArchive(t)
	a.feed("old", a.text(2))
	a.apply(holdOf("old"))
	a.feed("new", a.text(2), "old")
	require.True(t, a.record("new").Held)
	a.apply(&wire.VersionCommand{Retention: &wire.VersionCommand_Retention{Id: "new"}})
	a.feed("new", a.text(2), "old")
	require.False(t, a.record("new").Held)
}

// A restore or a catch-up writes an earlier release's records as they are, perhaps long after the upgrade.
func TestMovesThatAreWrittenRawAreFollowed(t *testing.T) {
	a := newArchive(t)
	a.file("new", a.text(2))
	a.file("middle", a.text(2))
	a.file("middle", a.text(2))
	a.upgrade()
	raw := &wire.RawWrite{}
	add := func(key []byte, record interface{ MarshalVT() ([]byte, error) }) {
		value, _ := record.MarshalVT()
		raw.Entries = append(raw.Entries, &wire.RawWrite_Entry{Key: key, Value: value})
	}
	add(keys.VersionKey("old"), &wire.Version{Number: 1, Retracted: true, Withdrawn: true, MovedTo: "middle"})
	add(keys.Under(keys.MovesPrefix("new"), "middle"), &wire.MoveRecord{Last: 1})
	for i := range 2 * recordsAStep {
		add(keys.VersionKey(strconv.Itoa(i)), &wire.Version{Number: 1})
	}
	a.apply(&wire.VersionCommand{Raw: raw})

	require.Equal(t, []string{"new"}, a.reach(retractionOf("old")), "which doesn't wait")
	require.ErrorContains(t, a.try(purgeOf("new")), "purge again")
	require.Greater(t, a.upgrade(), 1)
	a.apply(purgeOf("new"))
	require.Equal(t, []string{"middle", "old"}, a.othersPurgedWith("new"))
	require.True(t, a.isKept("middle", 2))
}

func TestAGatewayPlansAgainIfTheHostOfAPartHasChanged(t *testing.T) {
	a := newArchive(t)
	a.file("host", a.text(2))
	a.file("host", a.text(2))
	cmd := retractionOf("host", 1)
	cmd.Retracts[0].ExpectedVersion, cmd.Retracts[0].Implied = new(uint64(1)), true
	require.Equal(t, Replan, refusal.ReasonOf(a.try(cmd)))
	cmd.Retracts[0].Implied = false
	require.Equal(t, refusal.Conflict, refusal.ReasonOf(a.try(cmd)))
}

func TestAPurgeThatCannotSpareADocumentErasesNothing(t *testing.T) {
	a := newArchive(t)
	text := a.text(4)
	a.file("old", text)
	a.rename("old", "new", text)
	require.ErrorContains(t, a.try(answering("old", nil, []string{"new"})), "can't spare it")
}
