package visit

import (
	"reflect"
	"testing"
)

func TestRequestLogKeepsABoundedPrefixWithoutDuplicates(t *testing.T) {
	expected := []LoggedRequest{{"a", 1, []byte{0xff, 0}}, {"b", 1, []byte("x")}, {"a", 2, []byte("x")}}
	log := RequestLog{}.appendRequests(expected[:2]).appendRequests(expected)
	log = log.appendRequests([]LoggedRequest{{"a", 3, make([]byte, RequestLogSizeLimit)}})
	log = log.appendRequests([]LoggedRequest{{"a", 4, []byte("x")}})
	if actual := log.ListRequests(); !log.IsFull || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ListRequests() = %v with IsFull = %t, expected %v and true", actual, log.IsFull, expected)
	}
}
