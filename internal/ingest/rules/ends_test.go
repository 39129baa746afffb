package rules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const timedHeader = "object,relation,subject,until\n"

func TestAnUntilIsARuleOfItsOwnAndReturnsToItsRow(t *testing.T) {
	const rows = "doc:1,viewer,user:a,2030-12-31T00:00:00.9999Z\ndoc:1,viewer,user:b,\ndoc:1,requires,group:g,\ndoc:1,inherit,false,\n" +
		"group:g,member,user:a,2020-01-01T16:00:00Z\n"
	set := mustRead(t, timedHeader+strings.NewReplacer("T16:00:00Z", " 17:00+01:00", "false", "FALSE", "user:b,", "user:b,NULL").Replace(rows))
	require.Equal(t, 7, set.Len())
	var out strings.Builder
	require.NoError(t, WriteCSV(&out, set.AsRows(set.Sorted()), nil))
	require.Equal(t, timedHeader+rows, out.String())
	require.Equal(t, set.digest, mustRead(t, out.String()).digest)
	require.NotEqual(t, set.ends[0].digest, mustRead(t, strings.Replace(out.String(), "2030", "2031", 1)).ends[0].digest)

	steps := mustRead(t, timedHeader+"doc:1,viewer,user:a,Never\n").Steps()
	require.Equal(t, "viewer_until", steps[0].Change().GetRemove().GetRelation())
}

func TestABadUntilIsRefused(t *testing.T) {
	for row, want := range map[string]string{
		"doc:1,blocked,user:a,2030-01-01":                           "viewer and member only",
		"doc:1,requires,group:g,2030-01-01":                         "viewer and member only",
		"user:a,level,2,2030-01-01":                                 "viewer and member only",
		"group:g,member_walls,user:a,2030-01-01":                    "viewer and member only",
		"doc:1,viewer,user:a,03/04/2030":                            "could be 2030-04-03 or 2030-03-04",
		"doc:1,viewer,user:a,2030-01-01 17:00":                      "no zone",
		"doc:1,viewer,user:a,Friday":                                "not a date",
		"doc:1,viewer,user:a,1970-01-01":                            "not after 1970",
		"doc:1,viewer_until,user:a,":                                "needs a date",
		"doc:1,inherit,true,":                                       "to inherit again, remove",
		"doc:1,requires,user:a,":                                    `must begin with "group:"`,
		"doc:1,viewer,user:a,never\ndoc:1,viewer,user:a,2030-01-01": "contradicts",
	} {
		require.ErrorContains(t, new(Set).ReadCSV("f.csv", strings.NewReader(timedHeader+row+"\n"), nil), want, row)
	}
}

func TestNoCutMakesATimedGrantLastLonger(t *testing.T) {
	const row = "doc:1,viewer,user:carl,2030-12-15T01:00:00+05:30\n"
	for size := range len(row) {
		set := &Set{}
		require.NoError(t, set.ReadExport("f.csv", strings.NewReader(timedHeader+row[:size]), nil))
		rest, _ := set.WithoutCutRows(&State{})
		require.False(t, slices.ContainsFunc(rest.rules, func(r Rule) bool { return r.Relation == Viewer }), row[:size])
	}
}

func TestAnIgnoredNoteMayNotEndAGrantInWords(t *testing.T) {
	read := func(until, note, flag string) error {
		text := "object,relation,subject,until,note\ndoc:1,viewer,user:a," + until + "," + note + "\n"
		return new(Set).ReadCSV("f.csv", strings.NewReader(text), []string{flag})
	}
	for _, note := range []string{
		"only until last Friday", "Expires next week", "for three months", "temporary cover", "till 3 March", "30 days only",
		"while Ben is away", "30", "abgelaufen", "no",
	} {
		require.ErrorContains(t, read("", note, "note"), "a column headed until", note)
		require.NoError(t, read("", note, "note=no-end"))
		require.ErrorContains(t, read("2030-01-01", note, "note"), "note=no-end", "it may end the grant sooner")
	}
	require.NoError(t, read("", "", "note"))
}

func TestNoCutPostponesAStoredEnd(t *testing.T) {
	const row = "doc:1,viewer,user:carl,2030-12-15T01:00:00+05:30\n"
	current := &State{}
	require.NoError(t, current.ReadCSV("f.csv", strings.NewReader(timedHeader+row), nil))
	stored, _ := current.EndOf(Rule{Object: "doc:1", Relation: Viewer, Subject: "user:carl"})
	for size := range len(row) {
		set := &Set{Zone: time.UTC}
		require.NoError(t, set.ReadExport("f.csv", strings.NewReader(timedHeader+row[:size]), nil))
		rest, _ := set.WithoutCutRows(current)
		require.False(t, slices.ContainsFunc(rest.rules, func(r Rule) bool { return r.Until > stored.Until }), row[:size])
	}
}
