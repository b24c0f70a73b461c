package console

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
)

const listingSize = 50

func (s *server) parseListing(request *http.Request, defaultOrder index.Order) (index.Filter, index.Listing, error) {
	query := request.URL.Query()
	listing, listingErr := index.ParseListing(query.Get("new"), query.Get("order"), defaultOrder)
	filter, err := s.parseFilter(request, "new", "order", "offset")
	if err := cmp.Or(listingErr, err); err != nil {
		return filter, listing, requestError{err}
	}
	offset, err := strconv.ParseUint(cmp.Or(query.Get("offset"), "0"), 10, 31)
	if err != nil {
		return filter, listing, requestError{fmt.Errorf("offset is %.80q, expected a number of rows", query.Get("offset"))}
	}
	listing.Offset, listing.Limit = int(offset), listingSize
	return filter, listing, nil
}

func escapeContent(content *index.Content) {
	content.Name, content.Type, content.SHA256 = sanitize.Escape(content.Name), sanitize.Escape(content.Type), sanitize.Escape(content.SHA256)
}

func (s *server) listCampaigns(request *http.Request) (any, error) {
	freshness := s.Index.GetFreshness()
	filter, listing, err := s.parseListing(request, index.OrderLargest)
	if err != nil {
		return nil, err
	}
	campaigns, totalCount, err := s.Index.ListCampaigns(request.Context(), filter, listing)
	for _, campaign := range campaigns {
		for position, command := range campaign.Commands {
			campaign.Commands[position] = sanitize.Escape(command)
		}
		for position := range campaign.Payloads {
			escapeContent(&campaign.Payloads[position].Content)
		}
	}
	return map[string]any{"rows": campaigns, "total_count": totalCount, "page_size": listingSize, "freshness": freshness}, err
}

func (s *server) listPayloads(request *http.Request) (any, error) {
	freshness := s.Index.GetFreshness()
	filter, listing, err := s.parseListing(request, index.OrderNewest)
	if err != nil {
		return nil, err
	}
	payloads, totalCount, err := s.Index.ListPayloads(request.Context(), filter, listing)
	for position := range payloads {
		escapeContent(&payloads[position].Content)
	}
	return map[string]any{"rows": payloads, "total_count": totalCount, "page_size": listingSize, "freshness": freshness}, err
}
