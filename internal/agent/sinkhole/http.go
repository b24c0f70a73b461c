package sinkhole

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	headerSizeLimit = 16 << 10
	// The body is empty, so that a script that runs the download does nothing.
	responseFormat = "HTTP/1.1 200 OK\r\nServer: nginx\r\nDate: %s\r\n" +
		"Content-Type: application/octet-stream\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
)

// serveHTTP answers one request. A failed write needs no handling, because the
// connection closes next.
func serveHTTP(input io.Reader, output io.Writer, report func(detail string)) {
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
	if _, err := io.Copy(io.Discard, request.Body); err == nil {
		fmt.Fprintf(output, responseFormat, time.Now().UTC().Format(http.TimeFormat))
	}
}
