//go:build failpoints

package failpoint

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"
)

var executablePath, _ = os.Executable()

// readSetting prefers the file of a key to that of the whole failpoint.
func readSetting(name string, keys []any) (setting string, isSet bool) {
	path := filepath.Join(filepath.Dir(executablePath), "failpoints", name)
	for _, key := range keys {
		if content, err := os.ReadFile(fmt.Sprint(path, "=", key)); err == nil {
			return string(content), true
		}
	}
	content, err := os.ReadFile(path)
	return string(content), err == nil
}

func requireValid[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// IsSet is documented in disabled.go, like the other functions.
func IsSet(name string, keys ...any) bool {
	_, isSet := readSetting(name, keys)
	return isSet
}

// Reach logs its arrival, for which a test can wait.
func Reach(name string, keys ...any) {
	setting, isSet := readSetting(name, keys)
	if !isSet {
		return
	}
	slog.Info("reached the failpoint " + name)
	if setting != "" {
		time.Sleep(requireValid(time.ParseDuration(setting)))
		return
	}
	for IsSet(name, keys...) {
		time.Sleep(5 * time.Millisecond)
	}
}

// Override takes a duration in nanoseconds.
func Override[T ~int | ~int64](name string, value T, keys ...any) T {
	if setting, isSet := readSetting(name, keys); isSet {
		return T(requireValid(strconv.ParseInt(setting, 10, 64)))
	}
	return value
}

var histories sync.Map

// Trace separates the steps by spaces.
func Trace(name, key string, subject, step any) {
	text, isString := step.(string)
	if !isString {
		text = fmt.Sprintf("%T", step)
	}
	previous, _ := histories.LoadOrStore(subject, "")
	history := previous.(string) + " " + text
	histories.Store(subject, history)
	if pattern, isSet := readSetting(name, []any{key}); isSet && regexp.MustCompile(pattern).MatchString(history) {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}
