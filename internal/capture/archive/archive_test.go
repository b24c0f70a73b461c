package archive_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
