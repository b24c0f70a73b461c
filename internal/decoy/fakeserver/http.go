package fakeserver

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"
	"time"
)

const (
	headerSizeLimit    = 16 << 10
	headerFormat       = "HTTP/1.1 %s\r\nServer: %s\r\nDate: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n"
	defaultContentType = "application/octet-stream"
)

// contentTypes is fixed, so that the answer does not depend on the host's /etc/mime.types.
var contentTypes = map[string]string{".html": "text/html", ".txt": "text/plain", ".json": "application/json"}

var (
	requestLineSuffix = regexp.MustCompile(`( HTTP/\S*)?\r?$`)
	hostField         = regexp.MustCompile(`(?im)^host:[ \t]*(\S+)`)
)

// startsRequest reports whether input starts with a method and the start of a target. It waits only while that is undecided.
func startsRequest(input *bufio.Reader) bool {
	const shortestMethod, longestMethod = len("GET"), len("PROPPATCH")
	for length := 0; length <= longestMethod; length++ {
		prefix, err := input.Peek(length + 1)
		switch {
		case err != nil:
			return false
		case prefix[length] == ' ' && length >= shortestMethod:
			prefix, err = input.Peek(length + 2)
			return err == nil && (strings.ContainsRune("/*h", rune(prefix[length+1])) || string(prefix[:length]) == http.MethodConnect)
		case prefix[length] < 'A' || prefix[length] > 'Z':
			return false
		}
	}
	return false
}

// FindDate returns the range of the current time, without its zone, in the data of one write of Serve. The length is 0 if it has none.
func FindDate(data []byte) (offset, length int) {
	const datePrefix = "\r\nDate: "
	index := bytes.Index(data, []byte(datePrefix))
	if index < 0 || !bytes.HasPrefix(data, []byte("HTTP/1.1 ")) || !bytes.HasSuffix(data, []byte("\r\nConnection: close\r\n\r\n")) {
		return 0, 0
	}
	return index + len(datePrefix), min(len(http.TimeFormat)-len(" GMT"), len(data)-index-len(datePrefix))
}

func (c Connection) writeHeader(status, contentType string, contentSize int64) {
	server := selectVariant(c, "web", "nginx", "nginx/1.18.0 (Ubuntu)", "nginx/1.22.1", "Apache", "Apache/2.4.52 (Ubuntu)", "Apache/2.4.62 (Debian)", "lighttpd/1.4.69")
	fmt.Fprintf(c.Output, headerFormat, status, server, time.Now().UTC().Format(http.TimeFormat), contentType, contentSize)
}

// readHeader returns the lines of a request up to the empty one, the end of input or headerSizeLimit.
// A request without a version has only one line.
func readHeader(input *bufio.Reader) (header []byte) {
	for len(header) < headerSizeLimit {
		character, err := input.ReadByte()
		if err != nil {
			break
		}
		header = append(header, character)
		if character == '\n' && (bytes.HasSuffix(header, []byte("\n\r\n")) || bytes.HasSuffix(header, []byte("\n\n")) || !bytes.Contains(header, []byte(" HTTP/"))) {
			break
		}
	}
	return header
}

// describeRequest returns the method and URL in header, which need not be valid.
func (c Connection) describeRequest(header []byte, scheme string) string {
	line, fields, _ := strings.Cut(string(header), "\n")
	method, url, _ := strings.Cut(requestLineSuffix.ReplaceAllString(line, ""), " ")
	if host := c.Destination.String(); strings.HasPrefix(url, "/") {
		if match := hostField.FindStringSubmatch(fields); match != nil {
			host = match[1]
		}
		url = scheme + "://" + host + url
	}
	return method + " " + url
}

// serveHTTP answers one request. A failed write needs no handling, because the
// connection closes next.
func (c Connection) serveHTTP(input *bufio.Reader, scheme string) {
	header := readHeader(input)
	c.Report(HTTP, c.describeRequest(header, scheme))
	limited := &io.LimitedReader{R: io.MultiReader(bytes.NewReader(header), input), N: int64(len(header))}
	request, err := http.ReadRequest(bufio.NewReader(limited))
	if err != nil {
		c.writeHeader("400 Bad Request", "text/html", 0)
		return
	}
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		fmt.Fprint(c.Output, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	limited.N = InputSizeLimit
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		return
	}
	file, info := openFile(c.Directory, request)
	if file == nil {
		// The body is empty, so that a script that runs the download does nothing.
		c.writeHeader("200 OK", defaultContentType, 0)
		return
	}
	defer file.Close()
	c.writeHeader("200 OK", cmp.Or(contentTypes[path.Ext(info.Name())], defaultContentType), info.Size())
	if request.Method != http.MethodHead {
		_, _ = io.CopyN(c.Output, file, info.Size())
	}
}
