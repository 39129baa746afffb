package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoNumberedClausesThatFilesAlwaysSharedAreNotFour(t *testing.T) {
	const clauses = "4.1 " + floodClause + "\n\n4.2 Every claim must be reported to the insurer within thirty days of the loss.\n\n"
	s := newSite(t)
	s.writeText("hb/walled.md", clauses+prose("own"))
	s.writeWith("hb/other.md", clauses+prose("more")+"\n\n"+prose("yet"))
	s.load("hb")
	s.relate("doc:hb/walled.md", "blocked", "user:ben")
	s.remove("hb/walled.md")
	s.load("hb")
	require.Empty(t, s.restrictionsOf("doc:hb/other.md"))
}
