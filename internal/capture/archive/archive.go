// Package archive stores sealed segments in an S3-compatible bucket, as
// PREFIX/NODE/FILE with the names and formats of a node's directory. It never
// deletes an object, so its credentials need no permission to.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"decoysplice/internal/capture/store"
	"decoysplice/internal/cluster/config"
)

const (
	requestTimeout  = 20 * time.Second
	transferTimeout = 10 * time.Minute
	attemptCount    = 3
)

// Bucket implements store.Archive.
type Bucket struct {
	// client is replaced if the service redirects to the bucket's region.
	client   atomic.Pointer[minio.Client]
	keys     *credentials.Credentials
	settings config.Archive
}

// Open reads the credentials file, which is the only source of credentials. It
// sends no request.
func Open(settings config.Archive) (*Bucket, error) {
	keys := credentials.NewFileAWSCredentials(settings.CredentialsFile, "default")
	value, err := keys.GetWithContext(nil)
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		err = errors.New("profile [default] needs aws_access_key_id and aws_secret_access_key")
	}
	if err != nil {
		return nil, fmt.Errorf("archive credentials %s: %w", settings.CredentialsFile, err)
	}
	b := &Bucket{keys: keys, settings: settings}
	return b, b.setRegion(settings.Region)
}

func (b *Bucket) setRegion(region string) error {
	scheme, host, _ := strings.Cut(b.settings.Endpoint, "://")
	transport, err := minio.DefaultTransport(scheme == "https")
	if err != nil {
		return err
	}
	client, err := minio.New(host, &minio.Options{Creds: b.keys, Secure: scheme == "https", Region: region, MaxRetries: attemptCount, Transport: pageRejector{transport}})
	if err != nil {
		return fmt.Errorf("archive endpoint %s: %w", b.settings.Endpoint, err)
	}
	b.client.Store(client)
	return nil
}

func (b *Bucket) getKey(name string) string { return path.Join(b.settings.Prefix, name) }

func (b *Bucket) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	response := minio.ToErrorResponse(err)
	// Without the permission to read the bucket's location, the client assumes us-east-1.
	if response.StatusCode == http.StatusMovedPermanently && response.Region != "" && b.settings.Region == "" {
		err = errors.Join(err, b.setRegion(response.Region))
	}
	if response.Code == "InvalidObjectState" {
		err = store.ErrNotRestored
	}
	return &fs.PathError{Op: operation, Path: "s3://" + path.Join(b.settings.Bucket, b.getKey(name)), Err: err}
}

// confirmAbsence replaces the NoSuchKey of a read with fs.ErrNotExist if a listing lacks the object.
// The client reports every 404 as NoSuchKey, even that of a gateway which cannot reach the service.
func (b *Bucket) confirmAbsence(ctx context.Context, name string, err error) error {
	if minio.ToErrorResponse(err).Code != minio.NoSuchKey {
		return err
	}
	for object := range b.client.Load().ListObjectsIter(ctx, b.settings.Bucket, minio.ListObjectsOptions{Prefix: b.getKey(name), MaxKeys: 1}) {
		if object.Err != nil {
			return fmt.Errorf("the status is 404, but no listing confirms it: %w", object.Err)
		}
		if object.Key == b.getKey(name) {
			return errors.New("the status is 404, but a listing has the object")
		}
	}
	return cmp.Or(ctx.Err(), fs.ErrNotExist)
}

// pageRejector fails a successful response that is a web page, such as a gateway's notice of
// maintenance. It would otherwise be a corrupt object, or an empty listing.
type pageRejector struct{ http.RoundTripper }

func (r pageRejector) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices && response.ContentLength != 0 &&
		request.Method != http.MethodPut && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil, errors.Join(errors.New("the response is a web page, expected an object or a listing"), response.Body.Close())
	}
	return response, err
}

// WriteObject uses one request with a digest, which the service verifies.
func (b *Bucket) WriteObject(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Load().PutObject(ctx, b.settings.Bucket, b.getKey(name), bytes.NewReader(data), int64(len(data)), options)
	return b.wrapError("write", name, err)
}

// GetSize returns the length of an object.
func (b *Bucket) GetSize(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := b.client.Load().StatObject(ctx, b.settings.Bucket, b.getKey(name), minio.StatObjectOptions{})
	return info.Size, b.wrapError("stat", name, b.confirmAbsence(ctx, name, err))
}

// ReadRange fills buffer from offset.
func (b *Bucket) ReadRange(ctx context.Context, name string, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return b.wrapError("read", name, err)
	}
	body, _, _, err := minio.Core{Client: b.client.Load()}.GetObject(ctx, b.settings.Bucket, b.getKey(name), options)
	if err == nil {
		defer body.Close()
		_, err = io.ReadFull(body, buffer)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF // A closed connection is not the end of the segment.
	}
	return b.wrapError("read", name, b.confirmAbsence(ctx, name, err))
}

// ListDirectory returns the base names of the objects and subdirectories in
// directory, which is empty for the root.
func (b *Bucket) ListDirectory(ctx context.Context, directory string) (names []string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The timeout applies to each page, because a listing grows with the archive.
	pageTimer := time.AfterFunc(attemptCount*requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer pageTimer.Stop()
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(b.getKey(directory)+"/", "/")}
	for object := range b.client.Load().ListObjectsIter(ctx, b.settings.Bucket, options) {
		if object.Err != nil {
			return nil, b.wrapError("list", directory, object.Err)
		}
		pageTimer.Reset(attemptCount * requestTimeout)
		names = append(names, path.Base(object.Key))
	}
	return names, b.wrapError("list", directory, context.Cause(ctx))
}
