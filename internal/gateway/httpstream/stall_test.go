package httpstream

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestSteadyReaderOutlastsStallTimeout(t *testing.T) {
	const partSize, partCount, readInterval = 4096, 7, stallTimeout / 2
	text := "/" + strings.Repeat("x", partSize*partCount-1)
	for name, request := range map[string]string{"stream": streamRequest, "ordinary response": "GET " + text + " HTTP/1.1\r\nHost: test\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			expectDuration(t, partCount*readInterval, func(t *testing.T, client *testClient, sources <-chan *testSource) {
				client.sendText(request)
				body := client.readResponse().Body
				if request == streamRequest {
					(<-sources).sendText(text, true)
				}
				for index := range partCount {
					time.Sleep(readInterval)
					if _, err := io.CopyN(io.Discard, body, partSize); err != nil {
						t.Fatalf("part %d: %v", index, err)
					}
				}
				if rest, err := io.ReadAll(body); len(rest) > 0 || err != nil {
					t.Errorf("the body ends with %q and error %v", rest, err)
				}
			})
		})
	}
}
