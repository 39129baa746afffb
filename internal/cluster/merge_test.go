package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/transport"
)

func withSpares(t *testing.T) *Config {
	three := slices.Repeat([]string{loopback}, 3)
	return mustInit(t, Options{Hosts: Hosts{Permissions: three, Versions: three, Index: three, Gateway: three, Spare: three}})
}

// facts is what a configuration says, whatever the order of its lists.
func facts(c *Config) []string {
	all := []string{fmt.Sprint(c.Settings, c.RepairAfter, c.Zones, c.Balancers)}
	for _, node := range c.Processes() {
		all = append(all, fmt.Sprint(node))
	}
	for _, place := range c.Vacated {
		all = append(all, fmt.Sprint("vacated ", place))
	}
	slices.Sort(all)
	return all
}

// changeAtRandom does what one command or one repair would.
func changeAtRandom(r *rand.Rand, c *Config) (_ *Config, err error) {
	before := c
	c = c.Clone()
	c.saved = before
	node := c.Nodes[r.IntN(len(c.Nodes))]
	switch n := r.IntN(9); {
	case n == 0 && len(c.Spares) > 0:
		c = c.Replaced(node, c.Spares[0])
	case n == 1:
		_, err = c.Add(c.NewGateway(loopback), c.NewSpare(loopback))
	case n == 2:
		_, err = c.Add(c.Zones.NewShard(c.NextShard(), 1, []string{loopback, loopback})...)
	case n == 3 && len(c.ByRole(Gateway)) > 1:
		err = c.Retire(c.ByRole(Gateway)[0])
	case n == 4:
		c.Settings.LogKeep, c.RepairAfter = r.Uint64N(1000), time.Duration(1+r.IntN(100))*time.Minute
	case n == 5:
		err = c.SetZones(fmt.Sprint(loopback, "=z", r.IntN(100)))
	case n == 6:
		c.AffirmOff(before.Vacated[:len(before.Vacated)/2])
	default:
		_, err = c.Move(node.Name, loopback)
	}
	if err = errors.Join(err, c.Save()); err != nil {
		return nil, err
	}
	return Load(c.Dir)
}

// mergeHistories compares merges with their naive twin, which takes the latest of a line of configurations.
func mergeHistories(t *testing.T) error {
	for seed := range uint64(8) {
		r, line := rand.New(rand.NewPCG(seed, 0)), []*Config{withSpares(t)}
		for range 25 {
			next, err := changeAtRandom(r, line[len(line)-1])
			require.NoError(t, err)
			line = append(line, next)
		}
		for range 100 {
			order := r.Perm(len(line))[:4]
			merged := line[order[0]].Merge(line[order[1]]).Merge(line[order[2]].Merge(line[order[3]]))
			latest := line[slices.Max(order)]
			if merged.check() != nil || !slices.Equal(facts(merged), facts(latest)) || merged.ChangesDigest() != latest.ChangesDigest() {
				return fmt.Errorf("seed %d: merging %v undoes a change:\n%v\n%v", seed, order, facts(merged), facts(latest))
			}
			if other := line[order[0]]; !slices.Equal(facts(other), facts(latest)) && other.ChangesDigest() == latest.ChangesDigest() {
				return fmt.Errorf("seed %d: the digest misses a change among %v", seed, order)
			}
		}
	}
	return nil
}

func TestNoOldCopyUndoesAChange(t *testing.T) { require.NoError(t, mergeHistories(t)) }

func TestAMoveFromAStaleDirectoryKeepsARepair(t *testing.T) {
	stale := withSpares(t)
	repaired := stale.Replaced(stale.Nodes[0], stale.Spares[0])
	repaired = repaired.Replaced(repaired.Nodes[1], repaired.Spares[0])
	moved, err := stale.Move("permissions-1", loopback)
	require.NoError(t, err)
	for _, merged := range []*Config{stale.Merge(repaired), repaired.Merge(stale)} {
		require.Equal(t, []Node{repaired.Nodes[0], moved}, merged.Nodes[:2])
		require.Equal(t, []string{"spare-2"}, Names(merged.Spares))
	}
}

// admittedAs names the certificates that a restarted node takes for permissions-0, after each of two repairs.
func admittedAs(t *testing.T) (admitted [][]string) {
	first, dataDir := withSpares(t), t.TempDir()
	restart := func() *Live {
		live := Fixed(first)
		require.NoError(t, live.RememberIn(dataDir))
		return live
	}
	for config := first; len(admitted) < 2; {
		config = config.Replaced(config.Nodes[0], config.Spares[0])
		encoded, err := config.Encode()
		require.NoError(t, errors.Join(err, restart().Learn(encoded)))
		keyring, err := OpenKeyring(restart(), "versions-0")
		require.NoError(t, err)
		admitted = append(admitted, slices.DeleteFunc(Names(first.Processes()), func(name string) bool {
			held, err := first.loadKeys(name)
			require.NoError(t, err)
			id := keyring.Resolve(transport.IdentityOf(held.pair.Leaf))
			return id.Name != "permissions-0" || keyring.Admit(id) != nil
		}))
	}
	return admitted
}

func TestOnlyTheLatestHolderOfAPlaceIsAdmitted(t *testing.T) {
	require.Equal(t, [][]string{{"spare-0"}, {"spare-1"}}, admittedAs(t))
}

func TestAKeptMembershipThatCannotBeUsed(t *testing.T) {
	own, foreign, dataDir := withSpares(t), withSpares(t), t.TempDir()
	require.NoError(t, foreign.Retire(foreign.ByRole(Gateway)[0]))
	encoded, err := foreign.Encode()
	require.NoError(t, err)
	path := filepath.Join(dataDir, membershipFile)
	for _, ignored := range [][]byte{encoded, encoded[:100], nil} {
		require.NoError(t, os.WriteFile(path, ignored, 0o600))
		live := Fixed(own)
		require.NoError(t, live.RememberIn(dataDir))
		require.Same(t, own, live.Config())
	}
	require.NoError(t, os.WriteFile(path, []byte(`{"format": 99}`), 0o600))
	require.ErrorContains(t, Fixed(own).RememberIn(dataDir), "newer release")
}

func TestAFileKeepsItsFormatUntilTheClusterSharesIt(t *testing.T) {
	config := mustInit(t, Options{})
	config.Shared = false
	require.NoError(t, config.Save())
	stale, err := Load(config.Dir)
	require.NoError(t, err)
	moved, err := config.Move("versions-1", loopback)
	require.NoError(t, err)
	_, err = config.Add(config.NewSpare(loopback))
	require.ErrorIs(t, err, ErrUnshared)
	file, err := os.ReadFile(filepath.Join(config.Dir, configFile))
	require.NoError(t, err)
	require.Contains(t, string(file), `"format": 5`)
	require.NotRegexp(t, `(?s)"nodes".*"(generation|changed|cas)"`, string(file))

	t.Log("the host whose file is taken into the store had missed the move")
	leader := Fixed(stale)
	require.NoError(t, leader.ShareFile())
	current, err := Load(config.Dir)
	require.NoError(t, err)
	operator := Fixed(current)
	_, recorded := leader.Membership()
	require.NoError(t, errors.Join(operator.Learn(recorded.Encoded), operator.ShareFile()))
	_, published := operator.Membership()
	require.NoError(t, leader.Learn(published.Encoded))
	for _, live := range []*Live{leader, operator} {
		require.True(t, live.Config().Shared)
		require.Contains(t, live.Config().Nodes, moved)
	}
}

func TestARepairCountsNoProxysPortAsUsed(t *testing.T) {
	config := mustInit(t, Options{})
	spares, err := config.Add(config.NewSpare(loopback))
	require.NoError(t, err)
	want := config.Replaced(config.Nodes[0], spares[0]).PortsUsed
	config.Nodes[0].Addr = loopback + ":60000"
	require.Equal(t, want, config.Replaced(config.Nodes[0], spares[0]).PortsUsed)
}

// Each directory changes one setting, without having heard of the others' changes.
func TestASettingUndoesNoOther(t *testing.T) {
	first := withSpares(t)
	changed := func(change func(*Settings)) *Config {
		c := first.Clone()
		change(&c.Settings)
		c.recordChanges(first)
		return c
	}
	epoch := changed(func(s *Settings) { s.StagingEpoch = time.Hour })
	keep := changed(func(s *Settings) { s.LogKeep = 7 })
	byEarlierRelease := epoch.Clone()
	byEarlierRelease.Changed = map[string]uint64{settingsPart: 1}
	for _, one := range []*Config{epoch, byEarlierRelease} {
		for _, merged := range []*Config{one.Merge(keep), keep.Merge(one), keep.Merge(one.Merge(keep))} {
			require.Equal(t, []any{time.Hour, uint64(7)}, []any{merged.Settings.StagingEpoch, merged.Settings.LogKeep})
			require.NotEqual(t, keep.ChangesDigest(), merged.ChangesDigest())
		}
	}
}

func TestNoFlippedBitInAKeptMembershipIsBelieved(t *testing.T) {
	first := mustInit(t, Options{})
	moved := first.Clone()
	_, err := moved.Move("gateway-0", loopback)
	require.NoError(t, err)
	encoded, err := moved.Encode()
	require.NoError(t, err)
	recall := func(file []byte) *Config {
		live, dataDir := Fixed(first), t.TempDir()
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(dataDir, membershipFile), file, 0o600), live.RememberIn(dataDir)))
		return live.Config()
	}
	sound := withChecksum(encoded)
	require.Equal(t, moved.ChangesDigest(), recall(sound).ChangesDigest())
	for _, before := range []string{`"check`, `"checksum": "`, `"below": `, `"generation": `, `"addr": "127.0.0.`} {
		damaged := slices.Clone(sound)
		damaged[bytes.Index(sound, []byte(before))+len(before)] ^= 2
		require.Same(t, first, recall(damaged), before)
	}
}

func TestASpareIsNotRetiredFromADirectoryThatMayBeStale(t *testing.T) {
	dir := withSpares(t).Dir
	require.ErrorIs(t, Edit(t.Context(), dir, io.Discard, func(c *Config) error { return c.Retire(c.Spares[0]) }), errMayHavePlace)
}

func TestARepairKeepsTheRecordOfAReshape(t *testing.T) {
	config := withSpares(t)
	config.Nodes[0].Replaces = "index-1-0"
	require.Equal(t, "index-1-0", config.Replaced(config.Nodes[0], config.Spares[0]).Nodes[0].Replaces)
}

func TestAMoveDoesNotWorsenWhatARepairHasCrowded(t *testing.T) {
	three := []string{"a", "b", "c"}
	config := mustInit(t, Options{
		Hosts: Hosts{Permissions: three, Versions: three, Index: three, Gateway: three, Spare: {"s"}},
		Zones: Zones{"a": "east", "b": "west", "c": "north", "s": "east"},
	})
	config = config.Replaced(config.Nodes[2], config.Spares[0])
	_, err := config.Moved("permissions-1", "d=east")
	require.ErrorContains(t, err, "--accept-risk")
	_, err = config.Moved("permissions-1", "d=west")
	require.NoError(t, err)
}

func TestADamagedRevocationInAFileIsNotPassedOn(t *testing.T) {
	sound := withSpares(t)
	ca, err := sound.Authority()
	require.NoError(t, err)
	require.NoError(t, sound.Revoke(ca, 5, "gateway-0"))
	sound.Revoked = append(sound.Revoked, Revocation{Name: "gateway-1", Below: 3, Signature: []byte("an earlier CA's")})
	membership, err := sound.Encode()
	require.NoError(t, err)
	share := func(file *Config) (uint64, error) {
		live := Fixed(file)
		require.NoError(t, live.Learn(membership))
		err := live.ShareFile()
		known, _ := live.Membership()
		return revokedBelow(known.Revoked, "gateway-0"), err
	}

	file := sound.Clone()
	file.Revoked[0].Below ^= 2
	below, err := share(file)
	require.EqualValues(t, 5, below)
	require.ErrorContains(t, err, "is damaged")

	_, err = share(sound)
	require.NoError(t, err, "what the cluster has already needs no signature")
	require.NoError(t, file.Revoke(ca, 9, "gateway-0"))
	below, err = share(file)
	require.NoError(t, err)
	require.EqualValues(t, 9, below)
}
