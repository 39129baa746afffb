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

// A fate is what becomes of a kind of key. A restore writes all that its backup has.
type fate struct {
	backedUp bool
	// catchUp names the step that brings in the old cluster's later records, or says why none does.
	catchUp string
}

var (
	asItIs      = fate{true, "carryOthers"}
	clustersOwn = fate{false, "none: it describes one cluster"}
)

// kinds has every kind of key, under the names that package keys has for it.
var kinds = []struct {
	names string
	of    token.Store
	key   []byte
	fate  fate
}{
	{"VersionKey", token.Versions, keys.VersionKey("d"), fate{true, "mergeAll"}},
	{"CopyPrefix", token.Versions, keys.VersionKey(keys.CopyID("d", 1)), fate{true, "keepVersions"}},
	{"Roots", token.Versions, keys.Roots.Key("r"), asItIs},
	{"Marks MarksPrefix MarksPage", token.Versions, keys.MarksPrefix("d"), asItIs},
	{"Sources", token.Versions, keys.Sources.Key("s"), fate{true, "histories"}},
	{"CopiesSource", token.Versions, keys.Sources.Key(keys.CopiesSource), clustersOwn},
	{"Retention AllLinksPrefix LinksFromPrefix LinkKeys", token.Versions, keys.LinksFromPrefix("d"), asItIs},
	{"LinksToPrefix LinksBetweenPrefix", token.Versions, keys.LinksToPrefix("d"), asItIs},
	{"AllMovesPrefix MovesPrefix", token.Versions, keys.MovesPrefix("d"), asItIs},
	{"AllExpectedPrefix ExpectedPrefix ExpectedByPrefix ExpectedKey", token.Versions, keys.ExpectedKey("d", "e", 1), asItIs},
	{"DeclaredFromPrefix DeclaredKey", token.Versions, keys.DeclaredKey("d", "e"), asItIs},
	{"IsExpectedKey", token.Versions, keys.IsExpectedKey("d"), asItIs},
	{"EndsPrefix EndKey", token.Versions, keys.EndKey("d", 1), asItIs},
	{"Questions AllPairsPrefix PairsPrefix PairKey AnsweredPrefix AnsweredNamePrefix", token.Versions, keys.PairKey("doc:d", "doc:e"), asItIs},
	{"StockTracePrefix StockTraceKey StockNamePrefix StockFolderPrefix", token.Versions, keys.StockTraceKey(1), asItIs},
	{"Provisional InReviewPrefix ProvisionalVersionKey ProvisionalFactKey CutProvisionalKey", token.Versions, keys.ProvisionalVersionKey("d"), fate{true, "joinAccounts and carryProvisionalWalls"}},
	{"PurgedPrefix", token.Versions, keys.PurgedPrefix, asItIs},
	{"BackupsPrefix", token.Versions, keys.BackupsPrefix, asItIs},
	{"HoldsPrefix", token.Versions, keys.HoldsPrefix, fate{true, "legalHolds.add and release"}},
	{"PurgesPrefix", token.Versions, keys.PurgesPrefix, fate{true, "legalHolds.purge"}},
	{"AllKeptPrefix KeptPrefix KeptKey", token.Versions, keys.KeptKey("d", 1), fate{true, "keepVersions"}},
	{"AllMinutesPrefix MinutePrefix", token.Versions, keys.MinutePrefix(1), fate{true, "the store, from the kept versions"}},
	{"NextMinuteKey", token.Versions, keys.NextMinuteKey, fate{true, "the store, from the kept versions"}},
	{"ProvisionalPrefix", token.Versions, keys.ProvisionalPrefix, fate{true, "confirmCopies"}},
	{"LostPrefix", token.Versions, keys.LostPrefix, fate{true, "none: keepVersions lists the held text that it can't find"}},
	{"LinkedKey", token.Versions, keys.LinkedKey, fate{true, "none: it is an upgrade's progress"}},
	{"LossesListedKey", token.Versions, keys.LossesListedKey, fate{true, "none: it is an upgrade's progress"}},
	{"HeldHereKey", token.Versions, keys.HeldHereKey("d"), clustersOwn},
	{"ConfirmedHerePrefix", token.Versions, keys.ConfirmedHerePrefix, clustersOwn},
	{"ImportedPrefix", token.Versions, keys.ImportedPrefix, clustersOwn},
	{"Control ConfirmedKey", token.Versions, keys.ConfirmedKey, clustersOwn},
	{"PlacementKey", token.Versions, keys.PlacementKey, clustersOwn},
	{"EpochKey", token.Versions, keys.EpochKey, clustersOwn},
	{"PinPrefix", token.Versions, keys.PinPrefix, clustersOwn},
	{"UncheckedLossKey", token.Versions, keys.UncheckedLossKey, clustersOwn},
	{"TracesRepeatedKey", token.Versions, keys.TracesRepeatedKey, clustersOwn},
	{"VersionsUsedKey", token.Versions, keys.VersionsUsedKey, fate{false, "none: the restore has jumped past it"}},
	{"LossKey", token.Versions, keys.LossKey, fate{false, "none: reach reports it"}},
	{"RestoringKey", token.Versions, keys.RestoringKey, clustersOwn},
	{"GapsPrefix", token.Versions, keys.GapsPrefix, clustersOwn},

	{"Folders Principals FactPrefix FactKey HoldPrefix", token.Permissions, keys.FactPrefix("user:u"), fate{true, "permissions"}},
	{"Pinned PinKey", token.Permissions, keys.PinKey(nil), fate{true, "copyPins"}},
	{"Seen", token.Permissions, keys.Seen.Key("user:u"), asItIs},
	{"Derived", token.Permissions, keys.Derived.Key(""), fate{true, "carryRenames, or the store"}},
	{"Directory DirectoryRecordKey DirectoryLeaverKey DirectoryHolderKey DirectoryFormKey", token.Permissions, keys.Directory.Key(""), fate{true, "directory"}},
	{"NotePrefix", token.Permissions, keys.NotePrefix, fate{true, "histories"}},
	{"ExportKey", token.Permissions, keys.ExportKey("s"), fate{true, "none: it only orders the loads that are running"}},
	{"RetractionTraceKey", token.Permissions, keys.RetractionTraceKey, fate{true, "none: the write that sets it deletes it"}},
	{"HoldKey", token.Permissions, keys.HoldKey, clustersOwn},
	{"ClosedHerePrefix", token.Permissions, keys.ClosedHerePrefix, clustersOwn},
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
	for _, kind := range kinds {
		for name := range strings.FieldsSeq(kind.names) {
			assert.True(t, undecided[name], "%s is not declared, or is listed twice", name)
			delete(undecided, name)
		}
		assert.Equal(t, kind.fate.backedUp, belongs(kind.of, kind.key), "whether a backup has %s", kind.names)
		isCarried := otherBuckets().Has(keys.BucketOf(kind.key)) && !hasAnyPrefix(kind.key, ownStep...)
		assert.Equal(t, kind.fate == asItIs, isCarried, "the step for %s should be %s", kind.names, kind.fate.catchUp)
	}
	assert.Empty(t, undecided, "decide what a backup and a catch-up do with these, and add them to kinds")
}
