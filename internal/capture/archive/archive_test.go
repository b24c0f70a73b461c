package archive_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/capturetest"
)

func TestRegionIsDiscoveredWithoutPermissionToReadTheLocation(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Query().Has("location"):
			http.Error(response, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/"):
			response.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
			http.Error(response, "<Error><Code>PermanentRedirect</Code></Error>", http.StatusMovedPermanently)
		default:
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	defer service.Close()
	settings := capturetest.StartBucket(t, nil).Settings
	settings.Endpoint, settings.Region = service.URL, ""
	bucket, err := archive.Open(settings)
	testenv.RequireNoError(t, err)
	if _, err = bucket.ListDirectory(t.Context(), ""); err != nil { // A node repeats each failed pass.
		_, err = bucket.ListDirectory(t.Context(), "")
	}
	testenv.RequireNoError(t, err)
}

func TestOnlyAListingProvesThatAnObjectIsGone(t *testing.T) {
	settings := capturetest.StartBucket(t, nil).Settings
	bucket, err := archive.Open(settings)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, bucket.WriteObject(t.Context(), "node/object", []byte("content")))
	listErrors := func(bucket *archive.Bucket, name string) []error {
		_, err := bucket.GetSize(t.Context(), name)
		return []error{err, bucket.ReadRange(t.Context(), name, make([]byte, 1), 0)}
	}
	for _, err := range listErrors(bucket, "node/obj") {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a missing object has the error %v, expected fs.ErrNotExist", err)
		}
	}
	service, err := url.Parse(settings.Endpoint)
	testenv.RequireNoError(t, err)
	for name, serve := range map[string]http.HandlerFunc{
		"404 for all": http.NotFound,
		"404 for objects": func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("prefix") {
				httputil.NewSingleHostReverseProxy(service).ServeHTTP(response, request)
			} else {
				http.NotFound(response, request)
			}
		},
		"web page": func(response http.ResponseWriter, request *http.Request) {
			http.ServeContent(response, request, "index.html", time.Unix(1, 0), strings.NewReader("<html>Back soon</html>"))
		},
	} {
		gateway := httptest.NewServer(serve)
		defer gateway.Close()
		settings.Endpoint = gateway.URL
		bucket, err := archive.Open(settings)
		testenv.RequireNoError(t, err)
		for _, err := range listErrors(bucket, "node/object") {
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s: the error is %v, expected an outage", name, err)
			}
		}
	}
}
