package backend

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
)

func openBucket(t *testing.T, location string) objectstore.Bucket {
	bucket, _, err := Open(t.Context(), location)
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func TestSeaweedFS(t *testing.T) {
	endpoint := buckettest.StartSeaweedFS(t)
	buckettest.Run(t, func(t *testing.T) objectstore.Bucket {
		return openBucket(t, buckettest.FormatS3URL(endpoint, rand.Text()))
	})
}

func TestNameIdentifiesTheStore(t *testing.T) {
	buckettest.SetStaticCredentials(t)
	root := t.TempDir() + "/with space"
	const endpoint = "endpoint=http://127.0.0.1:1" // Open sends no request.
	storesByName := map[string]int{}
	for index, locations := range [][]string{
		{root, "file://" + root}, {t.TempDir()}, {"s3://bucket?" + endpoint},
		{"s3://bucket/a?" + endpoint, "s3://bucket/a/?region=eu-west-1&" + endpoint, "s3://bucket?prefix=a/&" + endpoint},
	} {
		for _, location := range locations {
			_, name, err := Open(t.Context(), location)
			if storesByName[name] = index; err != nil || len(storesByName) != index+1 {
				t.Fatalf("%s has the name %q (error %v), and the names so far are %v", location, name, err, storesByName)
			}
		}
	}
}

func TestOpenNamesTheMistake(t *testing.T) {
	for location, expected := range map[string]string{
		"file://relative/path": "three slashes", "https://127.0.0.1/bucket": "must be file, s3, gs or azblob", "s3:///prefix": "no bucket",
		"s3://bucket?endpoint=http://127.0.0.1:1&zonal=true": "grpc and zonal",
	} {
		if _, _, err := Open(t.Context(), location); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", location, err, expected)
		}
	}
}

// answerWithError fails a request with the status and the code in its key, STATUS-CODE. It fails a write without a
// condition in another way.
func answerWithError(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	query := request.URL.Query()
	statusText, code, _ := strings.Cut(path.Base(request.URL.Path+"/"+query.Get("name")), "-")
	status, _ := strconv.Atoi(statusText)
	if status == 0 || request.Method != http.MethodGet && request.Header.Get("If-None-Match") != "*" && query.Get("ifGenerationMatch") != "0" {
		status, code = http.StatusBadRequest, "Unexpected"
	}
	writer.Header().Set("X-Ms-Error-Code", code)
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func TestOnlyProofIsAbsenceOrConflict(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(answerWithError))
	defer server.Close()
	buckettest.SetStaticCredentials(t)
	t.Setenv("STORAGE_EMULATOR_HOST", server.Listener.Addr().String()) // Google's SDK then looks for no credentials.
	t.Setenv("GCE_METADATA_HOST", server.Listener.Addr().String())
	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", "AccountName=test;AccountKey=dGVzdA==;BlobEndpoint="+server.URL+"/test")
	s3URL := buckettest.FormatS3URL(server.URL, "prefix")
	getObject := func(bucket objectstore.Bucket, ctx context.Context, key string, _ []byte) error {
		_, err := bucket.Get(ctx, key)
		return err
	}
	for _, test := range []struct {
		location, key string
		call          func(objectstore.Bucket, context.Context, string, []byte) error
		expected      error // nil for any other error
	}{
		{s3URL, "404-NoSuchKey", getObject, objectstore.ErrNotFound},
		{s3URL, "404-NoSuchBucket", getObject, nil},
		{s3URL, "412-PreconditionFailed", objectstore.Bucket.Create, objectstore.ErrExists},
		{s3URL, "409-ConditionalRequestConflict", objectstore.Bucket.Create, nil},
		{"gs://tandem", "404-NoSuchKey", getObject, objectstore.ErrNotFound},
		{"gs://tandem", "403-AccessDenied", getObject, nil},
		{"gs://tandem", "412-PreconditionFailed", objectstore.Bucket.Create, objectstore.ErrExists},
		{"azblob://tandem", "404-BlobNotFound", getObject, objectstore.ErrNotFound},
		{"azblob://tandem", "404-ContainerNotFound", getObject, nil},
		{"azblob://tandem", "409-BlobAlreadyExists", objectstore.Bucket.Create, objectstore.ErrExists},
	} {
		err := test.call(openBucket(t, test.location), t.Context(), test.key, []byte("data"))
		isClassified := errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrExists)
		if err == nil || isClassified != (test.expected != nil) || isClassified && !errors.Is(err, test.expected) {
			t.Errorf("%s, %s: error is %v, expected %v", test.location, test.key, err, test.expected)
		}
	}
}

func TestConcurrentWriteIsRepeated(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 2 {
			answerWithError(writer, request)
		}
	}))
	defer server.Close()
	buckettest.SetStaticCredentials(t)
	if err := openBucket(t, buckettest.FormatS3URL(server.URL, "prefix")).Create(t.Context(), "409-ConditionalRequestConflict", []byte("data")); err != nil {
		t.Errorf("the write fails after %d requests: %v", requestCount.Load(), err)
	}
}
