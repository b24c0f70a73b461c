package flowtable

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func buildReadyTable(weights ...int) (Table, map[string]Health) {
	var table Table
	health := map[string]Health{}
	for index, weight := range weights {
		name := fmt.Sprint("proxy-", index+1)
		table.Proxies, health[name] = append(table.Proxies, Proxy{Name: name, Weight: weight}), Ready
	}
	return table, health
}

func countBuckets(buckets []Proxy) map[string]int {
	counts := map[string]int{}
	for _, proxy := range buckets {
		counts[proxy.Name]++
	}
	return counts
}

func TestBucketsFollowWeights(t *testing.T) {
	table, health := buildReadyTable(1, 2, 5)
	expected := map[string]int{"proxy-1": 256, "proxy-2": 512, "proxy-3": 1280}
	if actual := countBuckets(table.AssignBuckets(health)); !maps.Equal(actual, expected) {
		t.Errorf("bucket counts = %v, expected %v", actual, expected)
	}
}

func TestLosingOneProxyMovesFewOtherBuckets(t *testing.T) {
	for _, proxyCount := range []int{3, 10, 100} {
		table, health := buildReadyTable(slices.Repeat([]int{1}, proxyCount)...)
		before := table.AssignBuckets(health)
		health["proxy-1"] = Dead
		movedCount := 0
		for bucket, proxy := range table.AssignBuckets(health) {
			if before[bucket].Name != "proxy-1" && before[bucket] != proxy {
				movedCount++
			}
		}
		counts := slices.Collect(maps.Values(countBuckets(before)))
		t.Logf("%d proxies: %d to %d buckets each, %d moved between survivors", proxyCount, slices.Min(counts), slices.Max(counts), movedCount)
		if movedCount > BucketCount/10 || slices.Max(counts) > BucketCount/proxyCount+1 {
			t.Error("expected at most 10% moved and at most 1 bucket above the share")
		}
	}
}

func TestNewFlowsGoToBestRemainingProxy(t *testing.T) {
	table := Table{Proxies: []Proxy{
		{Name: "unready", Weight: 1, Registered: true},
		{Name: "drained", Weight: 1, Registered: true, Drained: true},
		{Name: "busy", Weight: 1, Registered: true},
		{Name: "unregistered", Weight: 1},
	}}
	health := map[string]Health{"unready": Unready, "drained": Ready, "busy": Silent, "unregistered": Ready}
	for _, expected := range []string{"unregistered", "busy", "drained", "unready"} {
		if counts := countBuckets(table.AssignBuckets(health)); counts[expected] != BucketCount {
			t.Errorf("bucket counts = %v, expected all on %q", counts, expected)
		}
		health[expected] = Dead
	}
	if buckets := table.AssignBuckets(health); buckets != nil {
		t.Errorf("dead proxies got %d buckets", len(buckets))
	}
}
