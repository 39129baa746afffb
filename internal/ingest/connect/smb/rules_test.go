package smb

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/filetree"
)

func TestAnotherDomainsSIDCountsOnlyAsItCrossesATrust(t *testing.T) {
	const ours, theirs = "S-1-5-21-1-2-3", "S-1-5-21-7-8-9"
	j := &judge{source: "files", domain: ours}
	isListed := func(rule filetree.Rule) bool {
		return slices.ContainsFunc(rule.Doubts, func(d filetree.Doubt) bool { return d.Unless == "" })
	}
	for sid, holders := range map[string]string{ours + "-5": connect.Principal(ours + "-5"), theirs + "-5": connect.Abroad(theirs + "-5")} {
		rule := j.ruleFor(audience{allowed: []string{sid}})
		require.Equal(t, []filetree.Gate{filetree.Require("files", holders, connect.History(ours, sid))}, rule.Gates)
		require.Equal(t, domainOf(sid) == theirs, isListed(rule))
		require.Contains(t, j.ruleFor(audience{denied: []string{sid}}).Gates, filetree.Block("files", connect.Principal(sid)))
	}
	require.Equal(t, []filetree.Gate{filetree.Require("files", connect.Principal(ours), connect.Trusted(ours))}, j.entrance().Gates)

	j.domain = ""
	require.Equal(t, []filetree.Gate{filetree.Require("files")}, j.entrance().Gates)
	require.True(t, isListed(j.entrance().Rule))
}

func TestAServersDomainIsReadWholeOrNotAtAll(t *testing.T) {
	name := slices.Concat(words(4, 0, 3), []byte("a\x00b\x00c\x00\x00\x00"))
	answer := slices.Concat(words(1, 3, 8<<16|6, 2, 3), name, words(4), []byte("\x01\x04\x00\x00\x00\x00\x00\x05"), words(21, 1, 2, 3))
	domain, err := parsePrimaryDomain(answer)
	require.NoError(t, err)
	require.Equal(t, "S-1-5-21-1-2-3", domain)
	for cut := range answer {
		_, err := parsePrimaryDomain(answer[:cut])
		require.Error(t, err, cut)
	}
	domain, err = parsePrimaryDomain(slices.Concat(words(1, 3, 8<<16|6, 2, 0), name))
	require.NoError(t, err)
	require.Empty(t, domain)
}
