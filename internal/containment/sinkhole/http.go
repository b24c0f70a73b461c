package sinkhole

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"
)

const (
	headerSizeLimit    = 16 << 10
	headerFormat       = "HTTP/1.1 200 OK\r\nServer: nginx\r\nDate: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n"
	defaultContentType = "application/octet-stream"
)

// contentTypes is fixed, so that the answer does not depend on the host's /etc/mime.types.
var contentTypes = map[string]string{".html": "text/html", ".txt": "text/plain", ".json": "application/json"}

// serveHTTP answers one request. A failed write needs no handling, because the
// connection closes next.
func serveHTTP(input io.Reader, output io.Writer, directory string, report func(detail string)) {
	limited := &io.LimitedReader{R: input, N: headerSizeLimit}
	request, err := http.ReadRequest(bufio.NewReader(limited))
	if err != nil {
		report("malformed request")
		return
	}
	url := request.RequestURI
	if strings.HasPrefix(url, "/") {
		url = "http://" + request.Host + url
	}
	report(request.Method + " " + url)
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		fmt.Fprint(output, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	// Closing with unread input would reset the connection.
	limited.N = inputSizeLimit
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		return
	}
	date := time.Now().UTC().Format(http.TimeFormat)
	file, info := openFile(directory, request)
	if file == nil {
		// The body is empty, so that a script that runs the download does nothing.
		fmt.Fprintf(output, headerFormat, date, defaultContentType, 0)
		return
	}
	defer file.Close()
	fmt.Fprintf(output, headerFormat, date, cmp.Or(contentTypes[path.Ext(info.Name())], defaultContentType), info.Size())
	if request.Method != http.MethodHead {
		_, _ = io.CopyN(output, file, info.Size())
	}
}
