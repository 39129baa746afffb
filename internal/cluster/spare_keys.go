package cluster

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/schema/wire"
)

// A spare may become an index node, which isn't trusted. So its bundle lacks the gateways' secret and the admin key, and
// its API certificate, which passes for the load balancer, is encrypted under that secret. Another gateway sends the
// two keys once the membership has made the spare a gateway.

// encryptedAPIFile is in keys/NAME/. Its name ends with its format's number.
const encryptedAPIFile = "api.encrypted-1"

func apiCipher(secret []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, nil, "picket "+encryptedAPIFile, secretBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// encryptAPI uses the oldest secret, which every gateway has.
func (c *Config) encryptAPI(pair Pair) ([]byte, error) {
	secrets, err := c.GatewaySecrets()
	if err != nil {
		return nil, err
	}
	aead, err := apiCipher(secrets[0])
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, pair, nil), nil
}

// GatewayKeys reads what a gateway has and a spare lacks.
func (c *Config) GatewayKeys() (*wire.GatewayKeys, error) {
	secrets, secretsErr := c.GatewaySecrets()
	adminKey, adminErr := c.AdminKey()
	return &wire.GatewayKeys{Secrets: secrets, AdminKey: adminKey}, errors.Join(secretsErr, adminErr)
}

// TakeGatewayKeys gives a spare that has become a gateway the files that it lacks. It may be repeated.
func (c *Config) TakeGatewayKeys(self Node, keys *wire.GatewayKeys) error {
	if _, err := c.GatewayKeys(); err != nil {
		err := errors.Join(c.saveSecret(secretFile, encodeSecrets(keys.Secrets...)), c.saveSecret(adminKeyFile, keys.AdminKey+"\n"))
		if err != nil {
			return err
		}
	}
	if !self.SpeaksTLS() || c.hasOutsideAPICertificate(self) {
		return nil
	}
	err := c.decryptAPI(self) // at every start, since the bundle may be new
	if _, unusable := c.loadPair(c.keyPath(self.Holder, apiPair)); unusable != nil {
		return cmp.Or(err, unusable)
	}
	return nil
}

// decryptAPI writes the API certificate of a spare that is a gateway in the usual form.
func (c *Config) decryptAPI(gateway Node) error {
	path := c.keyPath(gateway.Holder, encryptedAPIFile)
	encrypted, readErr := c.readKey(path)
	secrets, secretsErr := c.GatewaySecrets()
	if err := errors.Join(readErr, secretsErr); err != nil {
		return err
	}
	for _, secret := range secrets {
		aead, err := apiCipher(secret)
		if err != nil {
			return err
		}
		if pair, err := aead.Open(nil, nil, encrypted, nil); err == nil {
			return c.writePair(c.keyPath(gateway.Holder, apiPair), pair)
		}
	}
	return fmt.Errorf("%s is damaged, or was made with another gateway.secret: give %s a new bundle", path, gateway.Holder)
}
