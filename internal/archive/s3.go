package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"larkmoor.example/picket/internal/base/clock"
)

// s3Attempts is low because every caller either tries again or has an operator waiting.
const s3Attempts = 4

// A bucket keeps objects under a prefix in S3, or in any store that speaks its protocol.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
}

func newBucket(l Location, u *url.URL) (*bucket, error) {
	endpoint, err := url.Parse(l.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q is not https://HOST or http://HOST", l.Endpoint)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(l.AccessKey, l.SecretKey, l.SessionToken),
		Secure: endpoint.Scheme == "https", Region: l.Region, MaxRetries: s3Attempts,
	})
	return &bucket{client: client, name: u.Host, prefix: strings.TrimPrefix(u.Path+"/", "/")}, err
}

func (b *bucket) create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	for {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		// A conflict says only that another write was under way. That may have failed too, so only another try can tell.
		if minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" || !clock.Sleep(ctx, conflictPause) {
			return translate(err)
		}
	}
}

const conflictPause = 200 * time.Millisecond

func (b *bucket) read(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, translate(err)
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (b *bucket) list(ctx context.Context, folder, after string, most int) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + strings.TrimPrefix(folder+"/", "/"), Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		// Some servers list folders too.
		if name := strings.TrimPrefix(object.Key, b.prefix); name > after && !strings.HasSuffix(name, "/") {
			names = append(names, name)
		}
		if len(names) == most {
			break
		}
	}
	return names, context.Cause(ctx) // a listing that is cancelled just ends
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}

func translate(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.PreconditionFailed:
		return ErrExists
	case minio.NoSuchKey:
		return ErrMissing
	case minio.AccessDenied:
		return fmt.Errorf("%w (%w)", fs.ErrPermission, err)
	}
	return err
}
