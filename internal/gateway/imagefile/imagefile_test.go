package imagefile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	"image/gif"
	"image/jpeg"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/testtools/testimage"
)

// expectError requires no error if expected is empty.
func expectError(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("%s: error is %v, expected %q", name, err, expected)
	}
}

func TestDecodeDataURL(t *testing.T) {
	file := testimage.NewPNG(20, 0)
	text := base64.StdEncoding.EncodeToString(file)
	for _, address := range []string{
		FormatDataURL(file),
		"DATA:image/jpg;charset=utf-8;BASE64, " + text + "\n",
		"data:;base64," + text[:76] + "\r\n" + text[76:],
		"data:image/png;base64," + base64.RawURLEncoding.EncodeToString(file),
	} {
		if actual, err := DecodeDataURL(address); err != nil || !bytes.Equal(actual, file) || !IsDataURL(address) {
			t.Errorf("%.48q gives %d bytes and error %v, expected the file's %d", address, len(actual), err, len(file))
		}
	}
	for address, expected := range map[string]string{"data:image/png," + text: "of the form", "data:image/png;base64,b'" + text + "'": "illegal base64 data at input byte 1"} {
		_, err := DecodeDataURL(address)
		expectError(t, address[:24], err, expected)
	}
}

func TestCheckFile(t *testing.T) {
	var jpegFile, gifFile bytes.Buffer
	picture := image.NewGray(image.Rect(0, 0, 3, 2))
	if err := errors.Join(jpeg.Encode(&jpegFile, picture, nil), gif.Encode(&gifFile, picture, nil)); err != nil {
		t.Fatal(err)
	}
	pngFile := string(testimage.NewPNG(4, 0))
	for name, test := range map[string]struct{ file, expected string }{
		"PNG":            {pngFile, ""},
		"JPEG":           {jpegFile.String(), ""},
		"GIF":            {gifFile.String(), ""},
		"WebP":           {"RIFF\x1a\x00\x00\x00WEBPVP8L\x0d\x00\x00\x00/\x00\x00\x00\x10\x07\x10\x11\x11\x88\x88\xfe\x07\x00", ""},
		"largest file":   {pngFile + strings.Repeat(" ", engine.MaxImageSize-len(pngFile)), ""},
		"larger file":    {pngFile + strings.Repeat(" ", engine.MaxImageSize-len(pngFile)+1), "20971520 bytes"},
		"most pixels":    {"GIF89a\x00\x20\x00\x20\x00\x00\x00", ""},
		"more pixels":    {"GIF89a\x01\x20\x00\x20\x00\x00\x00", "got 8193 x 8192"},
		"SVG":            {"<svg></svg>", `start with "<svg>`},
		"empty":          {"", "must be a PNG"},
		"damaged header": {pngFile[:20], "unreadable PNG header"},
	} {
		expectError(t, name, CheckFile([]byte(test.file)), test.expected)
	}
}

// TestCheckURL sends no request.
func TestCheckURL(t *testing.T) {
	hosts := Hosts{"Files.example", "*.cdn.example", "127.0.0.1:9000", "[::1]"}
	expectError(t, "Validate", hosts.Validate(), "")
	for _, invalid := range []string{"*", "*example", "https://files.example", "files.example/a", ""} {
		expectError(t, invalid, Hosts{invalid}.Validate(), "must be a host name")
	}
	for address, expected := range map[string]string{
		"https://FILES.example/a.png": "", "http://files.example:80/": "", "https://a.b.cdn.example/": "", "http://127.0.0.1:9000/": "", "http://[::1]/": "",
		"http://files.example:8080/": "does not allow", "https://a.files.example/": "does not allow", "https://acdn.example/": "does not allow",
		"https://files.example@other.example/": "does not allow", "https://files.example.other.example/": "does not allow", "http://127.0.0.1/": "does not allow",
		"ftp://files.example/": "HTTP(S) URL", "file:///a.png": "HTTP(S) URL", "iVBORw0KGgo": "HTTP(S) URL",
	} {
		expectError(t, address, hosts.CheckURL(address), expected)
	}
}

func TestFetch(t *testing.T) {
	forbidden := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a host that is not allowed got a request") }))
	defer forbidden.Close()
	mux := http.NewServeMux()
	mux.HandleFunc("/file", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") })
	mux.HandleFunc("/endless", func(writer http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil; {
			_, err = writer.Write(make([]byte, 1<<16))
		}
	})
	for path, target := range map[string]string{"/moved": "/file", "/away": forbidden.URL, "/loop": "/loop"} {
		mux.Handle(path, http.RedirectHandler(target, http.StatusFound))
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	hosts := Hosts{server.Listener.Addr().String()}
	chargedSize := 0
	charge := func(size int) error {
		chargedSize += size
		return nil
	}

	if data, err := hosts.Fetch(t.Context(), server.URL+"/moved", charge); err != nil || string(data) != "content" || chargedSize != len(data) {
		t.Errorf("Fetch returned %q and error %v, and charged %d bytes", data, err, chargedSize)
	}
	for address, expected := range map[string]string{
		forbidden.URL: "does not allow", server.URL + "/away": "redirect is on the host", server.URL + "/loop": "more than 5 redirects", server.URL + "/absent": "status 404",
	} {
		_, err := hosts.Fetch(t.Context(), address, charge)
		expectError(t, address, err, expected)
	}
	data, err := hosts.Fetch(t.Context(), server.URL+"/endless", charge)
	expectError(t, "endless file", errors.Join(err, CheckFile(data)), ErrTooLarge.Error())
	_, err = hosts.Fetch(t.Context(), server.URL+"/endless", func(int) error { return errors.New("no memory") })
	expectError(t, "refused charge", err, "no memory")
}
