package completion

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func writeAfterDelay(writer http.ResponseWriter, delay time.Duration, err *api.Error) *api.Error {
	return WriteWhenReady(writer, (*api.Error).AppendJSON, func() (any, *api.Error) {
		time.Sleep(delay)
		return "result", err
	})
}

func TestSlowResultIsPadded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		err := writeAfterDelay(recorder, 70*time.Second, nil)
		if body := recorder.Body.String(); err != nil || body != "   \"result\"\n" || recorder.Result().ContentLength != -1 {
			t.Errorf("error %v, body %q, headers %v", err, body, recorder.Result().Header)
		}
	})
}

func TestEarlyFailureKeepsItsStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, expected := httptest.NewRecorder(), api.NewError(wire.CodeSessionLost, "")
		if err := writeAfterDelay(recorder, 19*time.Second, expected); err != expected || recorder.Flushed {
			t.Errorf("error %v, body %q", err, recorder.Body)
		}
	})
}

func TestLateFailureIsNotValidJSON(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		defer func() {
			if cause := recover(); cause != any(http.ErrAbortHandler) || json.Valid(recorder.Body.Bytes()) || !strings.Contains(recorder.Body.String(), "session_lost") {
				t.Errorf("panic %v, body %q", cause, recorder.Body)
			}
		}()
		_ = writeAfterDelay(recorder, 21*time.Second, api.NewError(wire.CodeSessionLost, ""))
	})
}
