// Package archive keeps named objects, compressed and encrypted, in S3 or in a directory.
//
// An object is written once and never changed. Writing a name that exists fails, so writers that race for a name
// need no other agreement. Each object is an age file (https://age-encryption.org) of one zstd frame, which has a line
// with the format and the object's name, and then its data. So a cut, altered or renamed object never passes for sound.
// The key's public half is kept as secret as the key, since whoever has it could make objects.
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"larkmoor.example/picket/internal/base/clock"
)

const (
	heading = "picket archive 1 "
	// markerName holds the archive's id. Reading it tests the key.
	markerName = "picket-archive"
	// largestObject is far above the largest record or document.
	largestObject = 1 << 30
	// A write may take writeTimeout, and as long as its bytes need at slowestLink a second. Other calls may take callTimeout.
	writeTimeout, callTimeout = 15 * time.Second, 5 * time.Minute
	slowestLink               = 64 << 10
	// rivalCheck is how long a write goes unanswered before it looks whether another has taken its name.
	rivalCheck = 2 * time.Second
)

// The errors that say what is wrong with an object. Any other may pass.
var (
	ErrExists  = errors.New("it exists already")
	ErrMissing = errors.New("it is missing")
	ErrDamaged = errors.New("it is damaged or cut short")
)

// ErrNoArchive says that nothing is at a location.
var ErrNoArchive = errors.New("there is no archive")

// objects is a place for bytes. Its errors wrap ErrExists and ErrMissing.
type objects interface {
	// create returns once the object is durable. No reader sees a part of it.
	create(ctx context.Context, name string, data []byte) error
	read(ctx context.Context, name string) ([]byte, error)
	// list returns, in order, the names under a folder that sort after a name, up to a number of them.
	list(ctx context.Context, folder, after string, most int) ([]string, error)
	// remove succeeds if the object is absent.
	remove(ctx context.Context, name string) error
}

// The options are valid, so these can't fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(3))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestObject))
		return decoder
	})
)

// An Archive is safe for concurrent use.
type Archive struct {
	Access
	objects objects
	key     *age.X25519Identity
}

func connect(access Access) (a *Archive, err error) {
	a = &Archive{Access: access}
	if a.key, err = age.ParseX25519Identity(access.Key); err != nil {
		return nil, errors.New("the archive's key is malformed")
	}
	a.objects, err = access.connect()
	return a, err
}

// Open checks that the archive is there, that the key is its own, and that it has the access's id, if that is set.
func Open(ctx context.Context, access Access) (*Archive, error) {
	a, err := connect(access)
	if err != nil {
		return nil, err
	}
	id, err := a.Get(ctx, markerName)
	_, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err)
	switch {
	case errors.Is(err, ErrMissing):
		return nil, fmt.Errorf("%w at %s: it has no object %s", ErrNoArchive, a.URL, markerName)
	case isWrongKey:
		return nil, fmt.Errorf("wrong key: the archive at %s was made with another", a.URL)
	case err != nil:
		return nil, err
	case a.ID != "" && a.ID != string(id):
		return nil, fmt.Errorf("the archive at %s has been replaced by another", a.URL)
	}
	a.ID = string(id)
	return a, nil
}

// IsEmpty reports whether a location has no objects.
func (l Location) IsEmpty(ctx context.Context) (bool, error) {
	place, err := l.connect()
	if err != nil {
		return false, err
	}
	if _, err := place.read(ctx, markerName); !errors.Is(err, ErrMissing) {
		return false, l.describe("reading", markerName, err)
	}
	names, err := place.list(ctx, "", "", 1)
	if errors.Is(err, ErrNoArchive) {
		return true, nil
	}
	return len(names) == 0, l.describe("listing", "", err)
}

// Create makes an archive at an empty location.
func Create(ctx context.Context, access Access) (*Archive, error) {
	a, err := connect(access)
	if err != nil {
		return nil, err
	}
	if dir, ok := a.objects.(directory); ok {
		if err := dir.make(); err != nil {
			return nil, err
		}
	}
	a.ID = rand.Text()
	if err := a.Put(ctx, markerName, []byte(a.ID)); err != nil {
		return nil, err
	}
	if err := a.TestWrites(ctx); err != nil {
		return nil, errors.Join(err, a.Delete(ctx, markerName))
	}
	return a, nil
}

// TestWrites returns an error unless the place refuses to overwrite an object. It writes only what is there already.
func (a *Archive) TestWrites(ctx context.Context) error {
	encrypted, err := a.encode(markerName, []byte(a.ID))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	switch err := a.objects.create(ctx, markerName, encrypted); {
	case errors.Is(err, ErrExists):
		return nil
	case err != nil:
		return a.describe("writing", markerName, err)
	}
	return fmt.Errorf("%s did not refuse to overwrite an object: an archive needs conditional writes (If-None-Match)", a.URL)
}

func (a *Archive) encode(name string, data []byte) ([]byte, error) {
	plain := append([]byte(heading+name+"\n"), data...)
	return encrypt(compressor().EncodeAll(plain, nil), a.key.Recipient())
}

// Put writes a new object, or returns ErrExists.
func (a *Archive) Put(ctx context.Context, name string, data []byte) error {
	if err := a.checkMounted(ctx, name); err != nil {
		return err
	}
	encrypted, err := a.encode(name, data)
	if err != nil {
		return err
	}
	sending := time.Duration(len(encrypted)/slowestLink) * time.Second
	ctx, cancel := context.WithTimeout(ctx, writeTimeout+sending)
	defer cancel()
	return a.describe("writing", name, a.create(ctx, name, encrypted, rivalCheck+sending))
}

// create reads the object back where the write's own answer is late or in doubt. No two writes have the same bytes.
// Some stores let the losers of a race wait for seconds each, and a write whose answer was lost meets its own object.
func (a *Archive) create(ctx context.Context, name string, encrypted []byte, patience time.Duration) error {
	done := make(chan error, 2)
	go func() { done <- a.objects.create(ctx, name, encrypted) }()
	go func() {
		for clock.Sleep(ctx, patience) {
			if stored, err := a.objects.read(ctx, name); err == nil && !bytes.Equal(stored, encrypted) {
				done <- ErrExists
				return
			}
		}
	}()
	err := <-done
	if errors.Is(err, ErrExists) {
		if stored, _ := a.objects.read(ctx, name); bytes.Equal(stored, encrypted) {
			return nil
		}
	}
	return err
}

// Get returns an object's data, having checked all of it.
func (a *Archive) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := a.objects.read(ctx, name)
	if err != nil {
		return nil, a.describe("reading", name, err)
	}
	if data, err = decrypt(data, a.key); err == nil {
		data, err = decompressor().DecodeAll(data, nil)
	}
	data, isNamed := bytes.CutPrefix(data, []byte(heading+name+"\n"))
	if err == nil && !isNamed {
		err = errors.New("it was written under another name, or by a later release")
	}
	if err != nil {
		return nil, a.describe("reading", name, fmt.Errorf("%w (%w)", ErrDamaged, err))
	}
	return data, nil
}

// List returns, in order, the names in a folder and below it that sort after a name, which may be empty.
func (a *Archive) List(ctx context.Context, folder, after string) ([]string, error) {
	return a.list(ctx, folder, after, math.MaxInt)
}

// PageNames is as many as S3 lists in one call.
const PageNames = 1000

// Page is List for the first PageNames names.
func (a *Archive) Page(ctx context.Context, folder, after string) ([]string, error) {
	return a.list(ctx, folder, after, PageNames)
}

func (a *Archive) list(ctx context.Context, folder, after string, most int) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	names, err := a.objects.list(ctx, folder, after, most)
	if err == nil && len(names) == 0 {
		return nil, a.checkMounted(ctx, folder)
	}
	return names, a.describe("listing", folder, err)
}

// Delete removes an object, if it is there.
func (a *Archive) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := a.checkMounted(ctx, name); err != nil {
		return err
	}
	return a.describe("deleting", name, a.objects.remove(ctx, name))
}

// checkMounted fails if a directory has lost its marker, as the mount point has once its volume is unmounted. Whatever
// was written there would be out of sight when the volume came back.
func (a *Archive) checkMounted(ctx context.Context, name string) error {
	if _, isDirectory := a.objects.(directory); !isDirectory || name == markerName {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := a.objects.read(ctx, markerName)
	if errors.Is(err, ErrMissing) {
		return fmt.Errorf("%w at %s: this host has no directory there, or one without the object %s, as when its volume is not mounted",
			ErrNoArchive, a.URL, markerName)
	}
	return a.describe("reading", markerName, err)
}

func (l Location) describe(doing, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s/%s: %w", doing, l.URL, name, err)
}

func encrypt(plain []byte, to age.Recipient) ([]byte, error) {
	const overhead = 1024
	out := bytes.NewBuffer(make([]byte, 0, len(plain)+len(plain)/overhead+overhead))
	w, err := age.Encrypt(out, to)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

func decrypt(encrypted []byte, keys ...age.Identity) ([]byte, error) {
	r, err := age.Decrypt(bytes.NewReader(encrypted), keys...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
