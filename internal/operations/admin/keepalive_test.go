package admin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyKeepAliveClientReusesConnections(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "[%q]\n", request.RemoteAddr)
	}))
	defer server.Close()
	original := NewClient(nil)
	for client, expected := range map[*Client]bool{original: false, original.WithKeepAlive(): true} {
		var addresses [2][1]string
		for index := range addresses {
			if err := client.GetJSON(t.Context(), server.URL, &addresses[index]); err != nil {
				t.Fatal(err)
			}
		}
		if isReused := addresses[0] == addresses[1]; isReused != expected {
			t.Errorf("requests came from %v, expected reuse: %v", addresses, expected)
		}
	}
}
