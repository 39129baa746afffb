package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// fileForAna puts some ids in a folder that Ana views.
func (s session) fileForAna(folder string, ids ...string) {
	s.t.Helper()
	s.permit("folder:" + folder + " viewer user:ana")
	for _, id := range ids {
		s.permit("doc:" + id + " parent folder:" + folder)
	}
}

func TestAReplayAfterALateCatchUpShedsNoWallOfADocumentThatLeftItsID(t *testing.T) {
	t.Parallel()
	names := []string{"first", "draft", "last"}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the first claim")
		}
		s.fileForAna("claims", "split-a", "split-b")
		s.loadAt(0, "split-a", "the claim and the rest")
	}, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			for _, version := range []string{"draft", "next", "last"} {
				s.loadAt(0, name+"-a", "the "+version+" claim")
			}
			s.loadAt(1, name+"-b", "the last claim", name+"-a")
			s.loadAt(1, name+"-a", "soup")
			s.permit("doc:" + name + "-b blocked user:ana")
		}
		s.loadAt(1, "split-b", "the claim", "split-a")
		s.loadAt(1, "split-a", "the rest", "split-a")
		s.permit("doc:split-b blocked user:ana")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	for _, name := range names {
		s.loadAt(0, name+"-a", "the "+name+" claim")
	}
	s.loadAt(0, "split-a", "the claim and the rest")
	require.Empty(t, s.texts("ana"))

	s.loadAt(1, "first-a", "soup")
	s.loadAt(0, "last-a", "soup")
	s.loadAt(1, "split-a", "the rest", "split-a")
	require.Equal(t, []string{"soup", "soup", "the rest"}, s.texts("ana", s.allWrites()))
	s.loadAt(0, "first-a", "the first claim")
	s.loadAt(0, "last-a", "fish")
	require.Equal(t, []string{"fish", "soup", "the rest"}, s.texts("ana", s.allWrites()), "a newcomer is edited without its time, and no replay replaces it")

	mustRun(t, "review", "--dir", c.Dir, "--release", "doc:draft-a")
	require.Contains(t, s.texts("ana", s.allWrites()), "the draft claim", "a version that nothing knows is only a question")
}

func TestALateCatchUpKeepsARestWhoseOtherPartMovedOnAndJudgesItByThat(t *testing.T) {
	t.Parallel()
	names := []string{"renamed", "refiled", "walled", "shut", "retracted"}
	for when, isInBackup := range map[string]bool{"split before the backup": true, "split in both clusters": false} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			split := func(s session) {
				for _, name := range names {
					s.loadAt(0, name+"-a", "the rest of "+name)
					s.loadAt(1, name+"-b", "a part of "+name, name+"-a")
				}
			}
			c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
				for _, name := range names {
					s.fileForAna("claims", name+"-a", name+"-b")
					s.loadAt(0, name+"-a", "the whole of "+name)
				}
				s.fileForAna("claims", "renamed-c", "walled-c", "retracted-c")
				s.fileForAna("archive", "refiled-c")
				s.permit("doc:shut-c parent folder:shut")
				if isInBackup {
					split(s)
				}
			}, func(_ *rig.Cluster, s session) {
				split(s)
				for _, name := range names {
					s.loadAt(2, name+"-c", "a part of "+name, name+"-b")
				}
				s.permit("doc:walled-c blocked user:ana")
				s.retract("retracted-c")
			})
			split(s)
			catchUpWithoutChecks(t, c, old)
			assert.Subset(t, s.texts("ana", s.allWrites()), []string{"the rest of refiled", "the rest of renamed"})
			assert.NotRegexp(t, "walled|shut|retracted", s.texts("ana"))

			s.permit("doc:refiled-c blocked user:ana")
			assert.NotRegexp(t, "refiled", s.texts("ana"))
			s.loadAt(0, "refiled-a", "an edit of refiled")
			assert.NotRegexp(t, "refiled", s.texts("ana"))
		})
	}
}

func TestALostMoveClosesItsOldIDWhateverElseHasLeftItsNewOne(t *testing.T) {
	t.Parallel()
	names := []string{"reused", "vacant", "split"}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.fileForAna("claims", name+"-a", name+"-c")
			s.fileForAna("shut", name+"-b")
			s.loadAt(0, name+"-a", "the claim of "+name)
		}
		for _, name := range names[:2] {
			s.loadAt(0, name+"-b", "soup")
			s.loadAt(1, name+"-c", "soup", name+"-b")
		}
		s.loadAt(1, "reused-b", "fish")
	}, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.loadAt(2, name+"-b", "the claim of "+name, name+"-a")
		}
		s.loadAt(3, "split-c", "a footnote", "split-b")
		s.loadAt(3, "split-b", "the rest of the claim", "split-b")
		s.permit("-folder:shut viewer user:ana")
		require.NotRegexp(t, "claim", s.texts("ana"))
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	for _, name := range names {
		s.loadAt(0, name+"-a", "the claim of "+name)
	}
	require.NotRegexp(t, "claim", s.texts("ana"))
}

func TestALateCatchUpJudgesAnIDThatWasLoadedHereByItsLostMove(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.fileForAna("claims", "shut-a", "open-a")
		s.fileForAna("archive", "open-b")
		s.permit("doc:shut-b parent folder:shut")
	}, func(_ *rig.Cluster, s session) {
		for _, name := range []string{"shut", "open"} {
			s.loadAt(0, name+"-a", name)
			s.loadAt(1, name+"-b", name, name+"-a")
		}
	})
	s.loadAt(0, "shut-a", "shut")
	s.loadAt(0, "open-a", "open")
	catchUpWithoutChecks(t, c, old)
	require.Equal(t, []string{"open"}, s.texts("ana", s.allWrites()))
}

func TestARestThatWasEditedAfterTheBackupIsPutAgainUnlessItIsClosedMeanwhile(t *testing.T) {
	t.Parallel()
	names := []string{"implied", "named", "deleted", "retracted", "walled"}
	putRest := func(s session, name, text string) {
		if name == "named" {
			s.loadAt(1, name+"-a", text, name+"-a")
		} else {
			s.loadAt(0, name+"-a", text)
		}
	}
	edit := func(s session) {
		for _, name := range names {
			putRest(s, name, "an edit of "+name)
		}
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the whole of "+name)
			putRest(s, name, "the rest of "+name)
			s.loadAt(1, name+"-b", "a part", name+"-a")
		}
	}, func(_ *rig.Cluster, s session) {
		edit(s)
		s.permit("doc:walled-b blocked user:ana")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	s.loadAt(0, "named-a", "the whole of named")
	require.NotRegexp(t, " of ", s.texts("ana"))

	deletion := filepath.Join(t.TempDir(), "feed.jsonl")
	require.NoError(t, os.WriteFile(deletion, []byte(`{"id":"deleted-a","deleted":true}`+"\n"), 0o600))
	mustRun(t, "import", "--dir", c.Dir, deletion)
	s.retract("retracted-b")
	edit(s)
	require.Equal(t, []string{"a part", "a part", "a part", "an edit of implied", "an edit of named"}, s.texts("ana", s.allWrites()))
}

func TestALateCatchUpWithdrawsAVersionThatWasLoadedHereAndLeftItsIDThere(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.fileForAna("claims", "a", "b")
		s.loadAt(0, "a", "a draft")
	}, func(_ *rig.Cluster, s session) {
		s.loadAt(0, "a", "the claim")
		s.loadAt(1, "b", "the claim", "a")
		s.loadAt(1, "a", "soup")
		s.permit("doc:b blocked user:ana")
	})
	s.loadAt(0, "a", "the claim")
	catchUpWithoutChecks(t, c, old)
	require.Empty(t, s.texts("ana"))
	s.loadAt(0, "a", "the claim")
	require.Empty(t, s.texts("ana"))
	s.loadAt(1, "a", "soup")
	require.Equal(t, []string{"soup"}, s.texts("ana", s.allWrites()))
}

func TestTheRepeatOfOneLostMoveLeavesItsOldIDJudgedByTheNext(t *testing.T) {
	t.Parallel()
	names := []string{"shut", "open"}
	firstNights := func(s session) {
		for _, name := range names {
			s.loadAt(0, name+"-a", name)
			s.loadAt(1, name+"-b", name, name+"-a")
		}
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.fileForAna("claims", "shut-a", "shut-b", "open-a", "open-b")
		s.fileForAna("archive", "open-c")
		s.permit("doc:shut-c parent folder:shut")
		for _, name := range names {
			s.loadAt(0, name+"-a", "a draft")
		}
	}, func(_ *rig.Cluster, s session) {
		firstNights(s)
		for _, name := range names {
			s.loadAt(2, name+"-c", name, name+"-b")
		}
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	firstNights(s)
	require.Equal(t, []string{"open", "open"}, s.texts("ana", s.allWrites()))
	s.retract("open-c")
	require.Empty(t, s.texts("ana", s.allWrites()))
}

func TestARepeatOfALostMoveThatBringsNoTextLetsNoReplayIn(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.fileForAna("claims", "a", "b", "c")
		s.loadAt(0, "a", "the claim")
	}, func(_ *rig.Cluster, s session) {
		s.loadAt(1, "b", "the claim", "a")
		s.loadAt(1, "a", "soup")
		s.loadAt(1, "a", "fish")
		s.loadAt(2, "c", "the claim", "b")
		s.loadAt(2, "b", "a rota")
		s.permit("doc:c blocked user:ana")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	s.loadAt(1, "b", "the claim", "a")
	s.loadAt(0, "a", "the claim")
	require.Empty(t, s.texts("ana", s.allWrites()))
	s.loadAt(1, "a", "fish")
	require.Equal(t, []string{"fish"}, s.texts("ana", s.allWrites()))
}

func TestAReplayShedsNoWallOfAPartThatACatchUpHasWithdrawn(t *testing.T) {
	t.Parallel()
	names := []string{"replayed", "edited"}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the claim and the rest")
			s.loadAt(1, name+"-b", "the claim", name+"-a")
			s.loadAt(1, name+"-a", "the rest", name+"-a")
			s.permit("doc:" + name + "-b blocked user:ana")
		}
	}, func(_ *rig.Cluster, s session) {
		for _, name := range names {
			s.loadAt(1, name+"-b", "the edited claim", name+"-a")
		}
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	s.loadAt(0, "replayed-a", "the claim and the rest")
	s.loadAt(1, "edited-a", "the edited rest", "edited-a")
	require.Equal(t, []string{"the edited rest"}, s.texts("ana", s.allWrites()))
}
