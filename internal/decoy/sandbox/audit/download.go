package audit

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	downloaderNames = []string{"wget", "curl", "busybox"}
	// urlArgument takes an address without a scheme only if it has a path, since it could be a file's name.
	urlArgument = regexp.MustCompile(`^(?:(?i:https?|t?ftp)://\S|[\w-]+(?:\.[\w-]+)+(?::\d+)?/)`)
)

// listDownloadURLs returns the URLs in the arguments of a downloader.
func listDownloadURLs(executablePath string, arguments []string) (urls []string) {
	if !slices.Contains(downloaderNames, path.Base(executablePath)) {
		return nil
	}
	for index, argument := range arguments {
		if index == 0 || !urlArgument.MatchString(argument) || slices.Contains([]string{"-e", "--referer", "-x", "--proxy"}, arguments[index-1]) {
			continue
		}
		if !strings.Contains(argument, "://") {
			argument = "http://" + argument
		}
		urls = append(urls, argument)
	}
	return urls
}

// selectURL returns the member of urls from which the file at filePath has come, or "" if that is ambiguous.
func selectURL(urls []string, filePath string) string {
	for _, url := range urls {
		if len(urls) == 1 || path.Base(url) == path.Base(filePath) {
			return url
		}
	}
	return ""
}
