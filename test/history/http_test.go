package history

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestTransportRecordsExchange(t *testing.T) {
	const body = "id: 8\ndata: a\n\n: keep-alive\nid: 9\ndata: b\n\nid: 1"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }))
	defer server.Close()
	recorder := NewRecorder(16, 1000)
	client := http.Client{Transport: &Transport{recorder, server.Client().Transport, map[string]string{server.URL: "gateway"}}}

	response, err := client.Post(server.URL+"/v1/sessions/s/turns", "application/json", strings.NewReader(`{"after":7,"input":"text","max_tokens":3}`))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if received, err := io.ReadAll(iotest.OneByteReader(response.Body)); err != nil || string(received) != body {
		t.Fatalf("received %q and error %v, expected %q", received, err, body)
	}

	expected := []*Exchange{{
		Gateway: "gateway", Operation: wire.OperationTurn, Request: Request{SessionID: "s", After: 7, Input: "text", MaxTokens: 3},
		Status: http.StatusOK, Events: []Event{{Text: "id: 8\ndata: a"}, {Text: "id: 9\ndata: b"}}, Remainder: []byte("id: 1"), Complete: true,
	}}
	ignoreTimes := cmp.Options{cmpopts.IgnoreFields(Exchange{}, "SentAt", "RespondedAt", "FinalWait"), cmpopts.IgnoreFields(Event{}, "Time", "Wait")}
	if difference := cmp.Diff(expected, recorder.TakeHistory().Exchanges, ignoreTimes); difference != "" {
		t.Error(difference)
	}
}
