package cluster

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
)

// Up to release 0.3.1 a spare's API certificate passed for the load balancer, and so was encrypted under the gateways' secret.
// A spare has that file until its certificates are rotated.

// encryptedAPIFile is in keys/NAME/. Its name ends with its format's number.
const encryptedAPIFile = "api.encrypted-1"

// hasOnlyEncryptedAPI reports whether a spare has no API certificate in the usual form.
func (c *Config) hasOnlyEncryptedAPI(spare Node) bool {
	_, err := c.readKey(c.keyPath(spare.ProcessName(), apiPair+keyExtension))
	return spare.certifiedRole() == Spare && errors.Is(err, fs.ErrNotExist)
}

// decryptAPI writes the API certificate of a spare that is a gateway in the usual form.
func (c *Config) decryptAPI(gateway Node) error {
	path := c.keyPath(gateway.Holder, encryptedAPIFile)
	encrypted, readErr := c.readKey(path)
	secrets, secretsErr := c.GatewaySecrets()
	if err := errors.Join(readErr, secretsErr); err != nil {
		return err
	}
	if len(parseCertificates(encrypted)) > 0 { // a newer release's rotation reached the spare before its upgrade
		return c.writePair(c.keyPath(gateway.Holder, apiPair), encrypted)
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
