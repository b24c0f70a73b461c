package index

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/capture/record"
)

// Order is that of campaigns or payloads. Of two with the same rank, the one that first appeared later leads.
type Order string

// Values of Order.
const (
	OrderRarest  Order = "rarest"
	OrderLargest Order = "largest"
	OrderNewest  Order = "newest"
)

// Listing selects and orders campaigns or payloads.
type Listing struct {
	// NewSince, unless zero, omits those that the index has seen before that time.
	NewSince time.Time
	Order    Order
	// Offset is the number of results that are skipped, and Limit the greatest number after those, or 0 for all.
	Offset, Limit int
}

// Occurrence says how often and when a campaign or a payload was seen.
type Occurrence struct {
	SessionCount int       `json:"session_count"`
	FirstTime    time.Time `json:"first_time"`
	// LastTime is the start of Example, the newest session.
	LastTime time.Time        `json:"last_time"`
	Example  record.SessionID `json:"example"`
}

// ParseListing accepts empty values. Then order is OrderRarest with newSince, and otherwise defaultOrder.
func ParseListing(newSince, order string, defaultOrder Order) (listing Listing, err error) {
	if newSince != "" {
		if listing.NewSince, err = ParseTime(strings.TrimSpace(newSince)); err != nil {
			return Listing{}, fmt.Errorf("new %.80q: %w", newSince, err)
		}
		defaultOrder = OrderRarest
	}
	if listing.Order = cmp.Or(Order(order), defaultOrder); !slices.Contains([]Order{OrderRarest, OrderLargest, OrderNewest}, listing.Order) {
		return Listing{}, fmt.Errorf("order %.80q: expected %s, %s or %s", order, OrderRarest, OrderLargest, OrderNewest)
	}
	return listing, nil
}

func (l Listing) compareCounts(a, b int) int {
	switch l.Order {
	case OrderRarest:
		return a - b
	case OrderLargest:
		return b - a
	}
	return 0
}

func selectPage[Element any](sorted []Element, listing Listing) []Element {
	return applyLimit(sorted[min(len(sorted), listing.Offset):], listing.Limit)
}

func applyLimit[Element any](sorted []Element, limit int) []Element {
	return sorted[:min(len(sorted), cmp.Or(limit, len(sorted)))]
}

// insertLimited adds an element to sorted, and keeps the first limit ones.
func insertLimited[Element any](sorted []Element, added Element, limit int, compare func(a, b Element) int) []Element {
	if len(sorted) >= limit && (limit == 0 || compare(added, sorted[limit-1]) >= 0) {
		return sorted
	}
	index, _ := slices.BinarySearchFunc(sorted, added, compare)
	return slices.Insert(sorted, index, added)[:min(len(sorted)+1, limit)]
}
