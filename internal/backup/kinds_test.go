package backup

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
)

// A fate is what becomes of a kind of key. Any replay writes all that a backup has.
type fate struct {
	backedUp bool
	// listedBy names the step that lists the old cluster's later records where they can't be replayed, or says why none does.
	listedBy string
}

var (
	onlyReplayed = fate{true, "none: it restricts nothing"}
	asRecord     = fate{true, "listRecords"}
	clustersOwn  = fate{false, "none: it describes one cluster"}
)

// keyKinds has every kind of key, under the names that package keys has for it.
var keyKinds = []struct {
	names string
	of    token.Store
	key   []byte
	fate  fate
}{
	{"VersionKey", token.Versions, keys.VersionKey("d"), fate{true, "listDocuments"}},
	{"CopyPrefix", token.Versions, keys.VersionKey(keys.CopyID("d", 1)), fate{true, "copyHeld"}},
	{"Roots", token.Versions, keys.Roots.Key("r"), onlyReplayed},
	{"Marks MarksPrefix MarksPage", token.Versions, keys.MarksPrefix("d"), fate{true, "listDocuments"}},
	{"Sources RegisterPrefix RosterPage ExportedAtPrefix", token.Versions, keys.Sources.Key("s"), asRecord},
	{"CopiesSource", token.Versions, keys.Sources.Key(keys.CopiesSource), clustersOwn},
	{"Retention AllLinksPrefix LinksFromPrefix LinkKeys", token.Versions, keys.LinksFromPrefix("d"), fate{true, "listDocuments, which withdraws the giver"}},
	{"LinksToPrefix LinksBetweenPrefix", token.Versions, keys.LinksToPrefix("d"), onlyReplayed},
	{"AllMovesPrefix MovesPrefix", token.Versions, keys.MovesPrefix("d"), onlyReplayed},
	{"AllExpectedPrefix ExpectedPrefix ExpectedByPrefix ExpectedKey", token.Versions, keys.ExpectedKey("d", "e", 1), onlyReplayed},
	{"AllDeclaredPrefix DeclaredFromPrefix DeclaredKey", token.Versions, keys.DeclaredKey("d", "e"), fate{true, "listMoves"}},
	{"OwedCopiesKey", token.Versions, keys.OwedCopiesKey("d"), fate{true, "the store, from the moves that listMoves finds pending"}},
	{"AllOldIDsPrefix OldIDsPrefix AllReleasedMovesPrefix ReleasedMovesPrefix ReleasedMovesToPrefix ReleasedMoveKeys", token.Versions, keys.OldIDsPrefix("d"), onlyReplayed},
	{"AllLostDeparturesPrefix LostDeparturesPrefix LostDepartureKey", token.Versions, keys.LostDeparturesPrefix("d"), onlyReplayed},
	{"OldIDLinePrefix", token.Versions, keys.OldIDLinePrefix, onlyReplayed},
	{"PresentIDsKey EndedIDsKey", token.Versions, keys.PresentIDsKey, fate{true, "none: it is an upgrade's progress"}},
	{"IsExpectedKey", token.Versions, keys.IsExpectedKey("d"), onlyReplayed},
	{"EndsPrefix EndKey", token.Versions, keys.EndKey("d", 1), onlyReplayed},
	{"Questions AllPairsPrefix PairsPrefix PairKey AnsweredPrefix AnsweredNamePrefix", token.Versions, keys.PairKey("doc:d", "doc:e"), onlyReplayed},
	{"StockTracePrefix StockTraceKey StockNamePrefix StockFolderPrefix", token.Versions, keys.StockTraceKey(1), onlyReplayed},
	{"Provisional InReviewPrefix ProvisionalVersionKey ProvisionalFactKey CutProvisionalKey", token.Versions, keys.ProvisionalVersionKey("d"), asRecord},
	{"PurgedPrefix", token.Versions, keys.PurgedPrefix, fate{true, "listRetention"}},
	{"BackupsPrefix", token.Versions, keys.BackupsPrefix, onlyReplayed},
	{"HoldsPrefix", token.Versions, keys.HoldsPrefix, fate{true, "listRetention"}},
	{"PurgesPrefix", token.Versions, keys.PurgesPrefix, fate{true, "listRetention"}},
	{"AllKeptPrefix KeptPrefix KeptKey", token.Versions, keys.KeptKey("d", 1), fate{true, "copyHeld"}},
	{"AllMinutesPrefix MinutePrefix", token.Versions, keys.MinutePrefix(1), fate{true, "the store, from the kept versions"}},
	{"NextMinuteKey", token.Versions, keys.NextMinuteKey, fate{true, "the store, from the kept versions"}},
	{"ProvisionalPrefix", token.Versions, keys.ProvisionalPrefix, fate{true, "none: a hold confirms them"}},
	{"LostPrefix", token.Versions, keys.LostPrefix, fate{true, "none: copyHeld lists the held text that it can't find"}},
	{"LinkedKey", token.Versions, keys.LinkedKey, fate{true, "none: it is an upgrade's progress"}},
	{"LossesListedKey", token.Versions, keys.LossesListedKey, fate{true, "none: it is an upgrade's progress"}},
	{"HeldHereKey", token.Versions, keys.HeldHereKey("d"), clustersOwn},
	{"HoldWaitsKey", token.Versions, keys.HoldWaitsKey("d"), clustersOwn},
	{"PurgedHereKey", token.Versions, keys.PurgedHereKey("d"), clustersOwn},
	{"ConfirmedHerePrefix", token.Versions, keys.ConfirmedHerePrefix, clustersOwn},
	{"UnkeptPrefix LackingPrefix", token.Versions, keys.LackingPrefix, clustersOwn},
	{"AwaitedPrefix", token.Versions, keys.AwaitedPrefix, clustersOwn},
	{"ReleasingKey", token.Versions, keys.ReleasingKey, clustersOwn},
	{"UnprovenPrefix", token.Permissions, keys.UnprovenPrefix, clustersOwn},
	{"ImportedPrefix", token.Versions, keys.ImportedPrefix, clustersOwn},
	{"Control ConfirmedKey", token.Versions, keys.ConfirmedKey, clustersOwn},
	{"PlacementKey", token.Versions, keys.PlacementKey, clustersOwn},
	{"EpochKey", token.Versions, keys.EpochKey, clustersOwn},
	{"PinPrefix", token.Versions, keys.PinPrefix, clustersOwn},
	{"UncheckedLossKey", token.Versions, keys.UncheckedLossKey, clustersOwn},
	{"TracesRepeatedKey", token.Versions, keys.TracesRepeatedKey, clustersOwn},
	{"VersionsUsedKey", token.Versions, keys.VersionsUsedKey, fate{false, "none: the restore has jumped past it"}},
	{"LossKey", token.Versions, keys.LossKey, fate{false, "none: reach reports it"}},
	{"RestoringKey", token.Permissions, keys.RestoringKey, clustersOwn},
	{"ArchiveKey ArchiveUntoldPrefix ArchiveSourceKey TrailArchivesPrefix ReplayerKey", token.Versions, keys.ArchiveKey, clustersOwn},
	{"DifferedKey", token.Permissions, keys.DifferedKey, clustersOwn},
	{"SlowSearchKey", token.Versions, keys.SlowSearchKey, clustersOwn},
	{"LoggedTextKey", token.Versions, keys.LoggedTextKey, clustersOwn},
	{"LastLookPrefix", token.Versions, keys.LastLookPrefix, clustersOwn},
	{"DueTimeKey", token.Versions, keys.DueTimeKey, clustersOwn},
	{"ReleasedKey ClockResetKey", token.Versions, keys.ReleasedKey, clustersOwn},
	{"SynonymsKey", token.Permissions, keys.SynonymsKey, onlyReplayed},
	{"MinSimilarityKey", token.Permissions, keys.MinSimilarityKey("m"), onlyReplayed},
	{"ModelKey", token.Permissions, keys.ModelKey("m"), onlyReplayed},
	{"GapsPrefix", token.Versions, keys.GapsPrefix, clustersOwn},

	{"Folders Principals FactPrefix FactKey HoldPrefix ConnectorsPrefix ConnectGroupPrefix SIDGroupPrefix TrustedGroupPrefix", token.Permissions, keys.FactPrefix("user:u"), fate{true, "listFacts"}},
	{"Pinned PinKey", token.Permissions, keys.PinKey(nil), asRecord},
	{"Seen", token.Permissions, keys.Seen.Key("user:u"), onlyReplayed},
	{"FrozenKey AllFrozenPrefix LineKey", token.Permissions, keys.AllFrozenPrefix, fate{true, "the store, from the departures that it is given"}},
	{"WaitingPrefix WaitingKeys WaitingKey", token.Permissions, keys.WaitingKeys, fate{true, "repeatOurMoves"}},
	{"Derived", token.Permissions, keys.Derived.Key(""), fate{true, "the store"}},
	{"Directory DirectoryRecordKey DirectoryLeaverKey DirectoryHolderKey DirectoryFormKey", token.Permissions, keys.Directory.Key(""), asRecord},
	{"NotePrefix", token.Permissions, keys.NotePrefix, asRecord},
	{"ExportKey", token.Permissions, keys.ExportKey("s"), fate{true, "none: it only orders the loads that are running"}},
	{"RetractionTraceKey", token.Permissions, keys.RetractionTraceKey, fate{false, "none: the write that sets it deletes it"}},
	{"HoldKey", token.Permissions, keys.HoldKey, clustersOwn},
	{"ArchiveClearedKey", token.Permissions, keys.ArchiveClearedKey, clustersOwn},
	{"UnsettledKey", token.Permissions, keys.UnsettledKey, fate{true, "listUnsettled"}},
	{"ClosedHerePrefix", token.Permissions, keys.ClosedHerePrefix, clustersOwn},
	{"EndedAdminKeysPrefix", token.Permissions, keys.EndedAdminKeysPrefix, asRecord},
	{"TheirSignInKey", token.Permissions, keys.TheirSignInKey, clustersOwn},
	{"AdminKeysKey", token.Permissions, keys.AdminKeysKey, clustersOwn},
	{"RetentionKey", token.Versions, keys.RetentionKey, clustersOwn},
	{"RestoredKey", token.Permissions, keys.RestoredKey, clustersOwn},
}

// declaredKinds returns the buckets, and the exported names that are made from one or are called as keys are.
func declaredKinds(t *testing.T) map[string]bool {
	files, err := filepath.Glob("../schema/keys/*.go")
	require.NoError(t, err)
	var source string
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		if !strings.HasSuffix(file, "_test.go") {
			source += string(text)
		}
	}
	names := map[string]bool{}
	find := func(pattern, text string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			if !strings.HasPrefix(match[1], "Parse") {
				names[match[1]] = true
			}
		}
	}
	find(`(?m)^(?:func |var |const |\t)([A-Z]\w*(?:Key|Keys|Prefix|Page)|CopiesSource)(?:\(| +=)`, source)
	find(`(?m)^(?:func |var |\t)([A-Z]\w*)(?:\(| +=).*(?:\.[Kk]ey|ofDocument)\(`, source)
	find(`(?m)^\t([A-Z]\w*)`, regexp.MustCompile(`(?s)\t\w+ +Bucket = .*?bucketCount`).FindString(source))
	return names
}

func TestEveryKindOfKeyIsCarriedOrLeftOnPurpose(t *testing.T) {
	undecided := declaredKinds(t)
	for _, kind := range keyKinds {
		for name := range strings.FieldsSeq(kind.names) {
			assert.True(t, undecided[name], "%s is not declared, or is listed twice", name)
			delete(undecided, name)
		}
		assert.Equal(t, kind.fate.backedUp, belongs(kind.of, kind.key), "whether a backup has %s", kind.names)
		assert.Equal(t, kind.fate == asRecord, kind.fate.backedUp && hasAnyPrefix(kind.key, carried[kind.of]...), "the step for %s should be %s", kind.names, kind.fate.listedBy)
	}
	assert.Empty(t, undecided, "decide what a backup and a catch-up do with these, and add them to keyKinds")
}
