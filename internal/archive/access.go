package archive

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"larkmoor.example/picket/internal/base/durable"
)

// A Location says where an archive is, and how to be let in.
type Location struct {
	// URL is s3://BUCKET/PREFIX or file:///DIRECTORY. It has no secret, so it may be shown.
	URL string `json:"url"`

	// The rest are only for S3.
	Endpoint     string `json:"endpoint,omitempty"`
	Region       string `json:"region,omitempty"`
	AccessKey    string `json:"access_key,omitempty"`
	SecretKey    string `json:"secret_key,omitempty"`
	SessionToken string `json:"session_token,omitempty"`
}

// An Access is all that it takes to read and write an archive.
type Access struct {
	Location
	Key string `json:"key"`
	// ID tells the archive from any other. It is empty until the archive has been opened.
	ID string `json:"id"`
}

// IsURL reports whether an argument names an archive, and not a backup's directory.
func IsURL(argument string) bool { return strings.Contains(argument, "://") }

// Locate reads a URL. For S3 it adds the endpoint, region and credentials that AWS's own tools would take from the
// environment or from ~/.aws/credentials. It never asks an instance's metadata service.
func Locate(rawURL string) (Location, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return Location{}, errors.New("an archive's URL is s3://BUCKET/PREFIX or file:///DIRECTORY, with no credentials or query")
	}
	u.Path = strings.TrimSuffix(path.Clean("/"+u.Path), "/")
	l := Location{URL: u.String()}
	if u.Scheme == "file" && u.Host == "" && u.Path != "" {
		return l, nil
	}
	if u.Scheme != "s3" || u.Host == "" {
		return l, fmt.Errorf("%s is neither s3://BUCKET/PREFIX nor file:///DIRECTORY, with three slashes", rawURL)
	}
	l.Endpoint = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	l.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	found, err := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}).GetWithContext(nil)
	if err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return l, fmt.Errorf("%s needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE", l.URL)
	}
	l.AccessKey, l.SecretKey, l.SessionToken = found.AccessKeyID, found.SecretAccessKey, found.SessionToken
	return l, nil
}

func (l Location) connect() (objects, error) {
	u, err := url.Parse(l.URL)
	if err != nil {
		return nil, err
	}
	if u.Scheme == "file" {
		return directory(u.Path), nil
	}
	return newBucket(l, u)
}

// Contains reports whether a file of this host lies inside the archive.
func (l Location) Contains(file string) bool {
	place, _ := l.connect()
	dir, isDirectory := place.(directory)
	absolute, _ := filepath.Abs(file)
	return isDirectory && strings.HasPrefix(absolute, string(dir)+string(filepath.Separator))
}

// ReadKey reads a key file, which is an age identity as age-keygen writes it.
func ReadKey(file string) (string, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return "", fmt.Errorf("reading the archive's key: %w", err)
	}
	// The parser's error may quote the file.
	if found, _ := age.ParseIdentities(strings.NewReader(string(text))); len(found) == 1 {
		if key, ok := found[0].(*age.X25519Identity); ok {
			return key.String(), nil
		}
	}
	return "", fmt.Errorf("%s is not an archive's key file, which has one line that begins AGE-SECRET-KEY-1", file)
}

// MakeKey writes a new key to a file that doesn't exist yet.
func MakeKey(file string) error {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	text := "# The key of a Picket archive. Keep a copy away from the cluster's site.\n" + key.String() + "\n"
	if err := durable.MakeDir(filepath.Dir(file)); err != nil {
		return err
	}
	return createFile(file, filepath.Dir(file), []byte(text), nil)
}

// Seal encrypts an access under a secret of the gateways, for a record that index nodes can read too.
func (a Access) Seal(secret []byte) ([]byte, error) {
	to, err := age.NewScryptRecipient(hex.EncodeToString(secret))
	if err != nil {
		return nil, err
	}
	to.SetWorkFactor(1)         // the secret is random, so there is no guessing to slow down
	plain, _ := json.Marshal(a) // strings always encode
	return encrypt(plain, to)
}

// OpenSealed is Open for a sealed access, with whichever of the secrets fits.
func OpenSealed(ctx context.Context, sealed []byte, secrets [][]byte) (*Archive, error) {
	access, err := Unseal(sealed, secrets)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return Open(ctx, access)
}

// OpenSealedOrRenew is OpenSealed for a command, which may have newer credentials in its environment. The place stays as it is.
func OpenSealedOrRenew(ctx context.Context, sealed []byte, secrets [][]byte) (*Archive, error) {
	opened, err := OpenSealed(ctx, sealed, secrets)
	access, _ := Unseal(sealed, secrets) // its error is the first
	if err == nil || access.AccessKey == "" {
		return opened, err
	}
	if now, _ := Locate(access.URL); now.AccessKey != "" && now.Endpoint == access.Endpoint {
		access.AccessKey, access.SecretKey, access.SessionToken = now.AccessKey, now.SecretKey, now.SessionToken
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		return Open(ctx, access)
	}
	return nil, err
}

// Unseal undoes Seal, with whichever of the secrets fits.
func Unseal(sealed []byte, secrets [][]byte) (a Access, _ error) {
	var candidates []age.Identity
	for _, secret := range secrets {
		key, err := age.NewScryptIdentity(hex.EncodeToString(secret))
		if err != nil {
			return a, err
		}
		candidates = append(candidates, key)
	}
	plain, err := decrypt(sealed, candidates...)
	if err != nil {
		return a, fmt.Errorf("keys/gateway.secret on this host doesn't open the archive's key: %w", err)
	}
	err = json.Unmarshal(plain, &a)
	return a, err
}
