package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheYear9999SaysNothingOfAnEnd(t *testing.T) {
	read := func(row string) (*Set, error) {
		set := &Set{Zone: time.UTC}
		return set, set.ReadCSV("f.csv", strings.NewReader("object;relation;subject;until\n"+row+"\n"), nil)
	}
	for _, cell := range []string{
		"9999", "9999-12-31", "31.12.9999", "99991231", "99991231235959", "9999-12-31 23:59:59.9999999", "9999-12-31T23:59:59,9999+0100",
		"01/02/9999", "31-Dec-9999", "December 31, 9999", "Fri Dec 31 23:59:59 UTC 9999", "9999年12月31日",
		"31. 12. 9999", "31. 12. 9999 0:00:00", "9999. 12. 31.", "31.12.9999 23.59.59", "Fri, 31 Dec 9999 23:59:59 GMT-0500",
	} {
		for _, row := range []string{"doc:1;viewer;user:a;", "doc:1;blocked;user:a;"} {
			set, err := read(row + cell)
			require.NoError(t, err, cell)
			require.Equal(t, 1, set.Len(), cell)
		}
	}
	for _, cell := range []string{
		"2020-01-15 23:59:59,9999", "2020-01-15 23:59:59.9999", "15.01.2020 (ticket 9999)", "1579132799.9999", "9999 hours",
		"9999-12-31 -> 2020-01-01", "31.12.9999 15.01.20", "31. 12. 9999 (15. 1. 2020)", "9999-12-31 00:00/20200101",
	} {
		set, err := read("doc:1;viewer;user:a;" + cell)
		require.True(t, err != nil || set.Len() == 2, "%q grants for good", cell)
	}
}

func TestAHeaderThatIsNearlyRightIsNoTitle(t *testing.T) {
	const row = "group:board#member,member,group:staff\n"
	for _, text := range []string{
		"object;relation;subject,\ndoc:1;blocked;user:ben,\n", "object,relation,subject;;\ndoc:1,blocked,user:ben;;\n",
		"user,relation,object\n" + row, "who,role,what\n" + row, "subject;role;resource\n" + row, "Subject,,Object\n" + row,
		"# subject,relation,object\n" + row, "# object,relation,subject;;\n" + row,
	} {
		require.ErrorContains(t, new(Set).ReadCSV("f.csv", strings.NewReader(text), nil), "f.csv:1: this may be a header", text)
	}
	for _, text := range []string{
		"Access list, March\n,,\n" + row, "sep=,\n" + row, "Access, by group, March\nobject,relation,subject\n" + row,
		"# object,relation,subject\n" + row, "#Object, Relation, Subject\n" + row,
	} {
		require.Equal(t, 1, mustRead(t, text).Len(), text)
	}
}

func TestRowsWithBareCarriageReturnsAreATable(t *testing.T) {
	for _, text := range []string{"object\trelation\tsubject\rdoc:1\tblocked\tuser:ben\r", "doc:1\tblocked\tuser:ben\rdoc:2\tblocked\tuser:ben\r"} {
		isTable, hasTitle := IsCSV(strings.NewReader(text))
		require.True(t, isTable && !hasTitle, text)
		require.Error(t, new(Set).ReadCSV("f.txt", strings.NewReader(text), nil))
	}
	isTable, _ := IsCSV(strings.NewReader("Dear Ben,\rfire, flood, and hail\rare covered.\r"))
	require.False(t, isTable)
}

func TestARowThatADirectoryHasDisabledIsNotInForce(t *testing.T) {
	read := func(cell string) error {
		heading, value, _ := strings.Cut(cell, "=")
		text := "object,relation,subject," + heading + "\ndoc:1,viewer,user:a," + value + "\n"
		return new(Set).ReadCSV("f.csv", strings.NewReader(text), []string{heading + "=no-end"})
	}
	for _, cell := range []string{"accountEnabled=False", "status=DEPROVISIONED", "status=Deactivated", "suspended=TRUE", "Account Disabled=1", "inactive=yes"} {
		require.ErrorContains(t, read(cell), "not in force", cell)
	}
	for _, cell := range []string{"accountEnabled=True", "status=ACTIVE", "suspended=FALSE", "inactive=no", "mfaEnabled=False"} {
		require.NoError(t, read(cell), cell)
	}
}
