package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func fileOf(t *testing.T, dir string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, configFile))
	require.NoError(t, err)
	return data
}

func TestNoFlippedBitInAnOperatorsFileChangesTheMembership(t *testing.T) {
	sound := withSpares(t)
	sound = sound.Replaced(sound.Nodes[0], sound.Spares[0])
	require.NoError(t, sound.Save())
	sound, err := Load(sound.Dir)
	require.NoError(t, err)
	membership, err := sound.Encode()
	require.NoError(t, err)
	file := fileOf(t, sound.Dir)
	for at := range file {
		flipped := bytes.Clone(file)
		flipped[at] ^= 1 << (at % 3)
		if damaged, err := parse(sound.Dir, flipped); err == nil {
			merged, _ := sound.Merge(damaged).Encode()
			require.Equal(t, string(membership), string(merged))
		}
	}

	_, err = parse(sound.Dir, bytes.ReplaceAll(file, []byte(sound.Nodes[1].Addr), []byte("proxy.example:443")))
	require.NoError(t, err, "an address may be edited by hand")
}

func TestNoFlippedBitInAHostsFileChangesTheMembership(t *testing.T) {
	sound := withSpares(t)
	sound = sound.Replaced(sound.Nodes[0], sound.Spares[0])
	sound.CAs = sound.everyCA()
	membership, err := sound.Encode()
	require.NoError(t, err)
	copied, err := sound.encodeAsMembership()
	require.NoError(t, err)
	require.Contains(t, string(copied), "changes_checksum")
	for _, file := range [][]byte{membership, copied} { // a bundle of 0.3.0 has no checksum
		for at := range file {
			flipped := bytes.Clone(file)
			flipped[at] ^= 1 << (at % 3)
			damaged, err := parse(sound.Dir, flipped)
			if err != nil {
				continue
			}
			host := Fixed(damaged)
			if host.Learn(membership) == nil && host.ShareHostsFile() == nil {
				known, _ := host.Membership()
				known = known.Clone()
				known.CAs = sound.CAs // a fingerprint of no CA does no harm
				shared, _ := known.Encode()
				require.Equal(t, string(membership), string(shared))
			}
		}
	}
}

func TestAFileGetsItsChecksumOnlyWhenItIsGuarded(t *testing.T) {
	config := mustInit(t, Options{})
	earlier, err := config.Encode()
	require.NoError(t, err)
	config, err = parse(config.Dir, earlier)
	require.NoError(t, err)
	require.NoError(t, config.Save())
	require.NotContains(t, string(fileOf(t, config.Dir)), "checksum")

	require.NoError(t, config.Guard())
	config, err = Load(config.Dir)
	require.NoError(t, err)
	bundle := t.TempDir()
	require.NoError(t, config.Bundle(bundle, nil, true))
	require.Contains(t, string(fileOf(t, bundle)), "checksum")
}
