package backend

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLargeObjectIsOneRequest(t *testing.T) {
	const size = 17 << 20 // AWS's SDK by default splits objects from 16 MiB on.
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		receivedSize, _ := io.Copy(io.Discard, request.Body)
		if request.Method != http.MethodPut || receivedSize < size || request.Header.Get("If-None-Match") != "*" {
			t.Errorf("the store gets %s %s with %d bytes, expected one conditional PUT of the whole object", request.Method, request.URL, receivedSize)
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	bucket, err := OpenExisting(t.Context(), "s3://bucket/prefix?region=test&use_path_style=true&endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer bucket.Close()
	if err := bucket.Create(t.Context(), "large", make([]byte, size)); err != nil {
		t.Error(err)
	}
}
