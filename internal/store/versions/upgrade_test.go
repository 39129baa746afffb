package versions

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// hostsOf returns the documents whose chunks a gateway would add to a retraction, and whether it would ask first.
func (a *archive) hostsOf(id string) map[string]bool {
	asks := map[string]bool{}
	if MayHaveHosts(a.record(id)) {
		a.view(func(view *state.View) {
			hosts, _ := NewTracer(view.Get).Hosts(id)
			for _, host := range hosts {
				asks[host.ID] = host.IsDoubted
			}
		})
	}
	return asks
}

// upgraded returns a store that release 0.1.2 has written.
func upgraded(t *testing.T, write func(a *archive)) *archive {
	a := newArchive(t)
	a.protocol = 3
	write(a)
	a.protocol = wire.Protocol
	a.upgrade()
	return a
}

// merge moves a file into another, as an import does.
func (a *archive) merge(from, to string, text, own []string) {
	a.transfer(from, to, text)
	a.withdraw(a.leaving(from, true, to))
	a.file(to, slices.Concat(own, text), from)
}

func TestAPurgeFindsTheGiverOfAPartThatRelease012SplitOffButNotOfACopy(t *testing.T) {
	a := upgraded(t, func(a *archive) {
		stays, leaves := a.text(6), a.text(6)
		a.file("claims", slices.Concat(stays, leaves))
		a.transfer("claims", "quill", leaves)
		a.transfer("claims", "copy", stays)
		a.file("claims", stays)
		a.file("quill", leaves)
		a.file("copy", stays)
	})
	require.Empty(t, a.doubtedBy("copy"))
	a.requireReach("claims", "claims")
	require.Equal(t, []string{"claims"}, a.doubtedBy("quill"))
	a.apply(answering("quill", []string{"claims"}, nil))
	require.Equal(t, []bool{false, true}, []bool{a.isKept("claims", 1), a.isKept("claims", 2)})
	require.False(t, a.record("claims").Retracted)
}

func TestAPurgeOfAFileThatRelease012RotatedLeavesTheFilesBeforeAndAfterIt(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		a := upgraded(t, func(a *archive) {
			quill, archer := a.text(6), a.text(6)
			a.file("arrival", quill)
			a.file("current", archer)
			a.withdraw(a.leaving("arrival", false, "current"), a.leaving("current", false, "last year"))
			a.file("last year", archer)
			if a.file("current", quill); isReplaced {
				a.withdraw(a.leaving("current", false))
				a.file("current", a.text(6))
			}
		})
		a.apply(answering("arrival", []string{"current"}, []string{"last year"}))
		require.Equal(t, []bool{true, false, isReplaced}, []bool{a.isKept("current", 1), a.isKept("current", 2), a.isKept("current", 3)})
		require.Equal(t, isReplaced, !a.record("current").Retracted)
	}
}

func TestARetractionAsksWhereRelease012DidNotSayWhichFileGaveAPart(t *testing.T) {
	a := upgraded(t, func(a *archive) {
		own := map[string][]string{"a": a.text(4), "b": a.text(4), "c": a.text(4)}
		for id, text := range own {
			a.file("host of "+id, text)
		}
		for _, id := range []string{"a", "b", "c"} {
			text := a.text(4)
			a.file(id, text)
			a.rename(id, "inbox", text)
			a.merge("inbox", "host of "+id, text, own[id])
		}
	})
	require.Equal(t, []string{"host of a"}, a.reach(retractionOf("a")))
	require.Equal(t, map[string]bool{"host of b": true}, a.hostsOf("a"))
	require.Empty(t, a.hostsOf("b"), "the last file in the inbox had all that went to its host")
	require.Empty(t, a.hostsOf("c"))
}

func TestARetractionFollowsASplitWhoseRecordRelease012Overwrote(t *testing.T) {
	a := upgraded(t, func(a *archive) {
		own, injury, payment, archer := a.text(4), a.text(4), a.text(4), a.text(4)
		a.file("claims", own)
		a.file("quill", slices.Concat(injury, payment))
		a.rename("quill", "inbox", slices.Concat(injury, payment))
		a.transfer("inbox", "claims", injury)
		a.transfer("inbox", "money", payment)
		a.withdraw(a.leaving("inbox", true, "claims", "money"))
		a.file("money", payment)
		a.file("claims", slices.Concat(own, injury))
		a.file("inbox", archer)
		a.merge("inbox", "claims", archer, slices.Concat(own, injury))
	})
	require.Equal(t, []string{"claims", "money"}, a.reach(retractionOf("quill")))
}
