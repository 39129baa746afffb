package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestADepositKeepsTheNewestKeys(t *testing.T) {
	deposit, first, second := Deposit{t.TempDir()}, NewGatewaySecret(), NewGatewaySecret()
	keep := func(adminKey string, secrets ...[]byte) *wire.GatewayKeys {
		require.NoError(t, deposit.Keep(&wire.GatewayKeys{Secrets: secrets, AdminKeyHash: HashKey(adminKey)}))
		kept, err := deposit.Read()
		require.NoError(t, err)
		return kept
	}
	require.Len(t, keep("a", first).Secrets, 1)
	require.Len(t, keep("a", first, second).Secrets, 2)
	require.Len(t, keep("a", first).Secrets, 2, "that gateway has missed a rotation")
	require.Equal(t, HashKey("b"), keep("b", first, second).AdminKeyHash)
	require.Equal(t, [][]byte{second}, keep("b", second).Secrets, "the disk was another cluster's")

	path := filepath.Join(deposit.DataDir, depositFile)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)-1]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, err = deposit.Read()
	require.Error(t, err)
	require.Len(t, keep("b", second).Secrets, 1)
}

// Its bundle has only an encrypted API certificate, and the other gateway sends the admin key itself.
func TestASpareOfTheLastReleaseBecomesAGateway(t *testing.T) {
	config := mustInit(t, Options{TLS: true})
	secrets, err := config.GatewaySecrets()
	require.NoError(t, err)
	pair, err := os.ReadFile(config.keyPath("gateway-0", apiPair+keyExtension))
	require.NoError(t, err)
	aead, err := apiCipher(secrets[0])
	require.NoError(t, err)
	bundle, self := &Config{Dir: t.TempDir()}, config.ByRole(Gateway)[0]
	self.Holder = "spare-0"
	require.NoError(t, writeSecret(bundle.keyPath("spare-0", encryptedAPIFile), aead.Seal(nil, nil, pair, nil)))

	require.NoError(t, bundle.TakeGatewayKeys(self, &wire.GatewayKeys{Secrets: secrets, AdminKey: "the key"}))
	_, err = bundle.loadPair(bundle.keyPath("spare-0", apiPair))
	require.NoError(t, err)
	hash, err := bundle.AdminKeyHash()
	require.NoError(t, err)
	require.Equal(t, HashKey("the key"), hash)
	require.Nil(t, bundle.StrayAdminKey())
}
