package httpstream

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// releaseTLSBuffers frees the consumed input buffers of conn, which must not be in use. crypto/tls
// has no call for this, and would keep up to 40 KiB for as long as the stream lasts. The next
// read allocates them again. See journal/gateway-cost.md.
func releaseTLSBuffers(conn *tls.Conn) {
	for _, field := range reflect.ValueOf(conn).Elem().Fields() {
		switch address := field.Addr().UnsafePointer(); field.Type() {
		case reflect.TypeFor[bytes.Buffer]():
			if buffer := (*bytes.Buffer)(address); buffer.Len() == 0 {
				*buffer = bytes.Buffer{}
			}
		case reflect.TypeFor[bytes.Reader]():
			if reader := (*bytes.Reader)(address); reader.Len() == 0 {
				reader.Reset(nil)
			}
		}
	}
}
