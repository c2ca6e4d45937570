package client

import (
	"context"
	"fmt"
	"net/url"
)

// encodeParameters returns a query with parameters and the nonzero options.
func encodeParameters(parameters url.Values, options AnalysisOptions) string {
	values := map[string]any{"seed": options.Seed, "source_count": options.SourceCount, "trial_count": options.TrialCount, "random_graph_count": options.RandomGraphCount}
	for name, value := range values {
		if text := fmt.Sprint(value); text != "0" {
			parameters.Set(name, text)
		}
	}
	return "?" + parameters.Encode()
}

// GetAnalysis returns the robustness metrics of a snapshot.
func (c *Client) GetAnalysis(ctx context.Context, number uint64, options AnalysisOptions) (*Analysis, error) {
	return fetchComputed[*Analysis](ctx, c, number, "/analysis"+encodeParameters(url.Values{}, options))
}

// GetWhatIf compares a snapshot with and without the peers of removed. options.TrialCount and options.RandomGraphCount must be 0.
func (c *Client) GetWhatIf(ctx context.Context, number uint64, removed Selection, options AnalysisOptions) (*WhatIf, error) {
	parameters := url.Values{"peer": removed.Peers, "attribute": removed.Attributes}
	return fetchComputed[*WhatIf](ctx, c, number, "/what-if"+encodeParameters(parameters, options))
}

// GetRanking ranks the values of an attribute by the damage of removing their peers. options.TrialCount and options.RandomGraphCount must be 0.
func (c *Client) GetRanking(ctx context.Context, number uint64, attribute string, options AnalysisOptions) (*Ranking, error) {
	return fetchComputed[*Ranking](ctx, c, number, "/ranking"+encodeParameters(url.Values{"by": {attribute}}, options))
}

// GetCut returns the minimum cuts between two disjoint selections.
func (c *Client) GetCut(ctx context.Context, number uint64, from, to Selection) (*Cut, error) {
	parameters := url.Values{"from_peer": from.Peers, "from_attribute": from.Attributes, "to_peer": to.Peers, "to_attribute": to.Attributes}
	return fetchComputed[*Cut](ctx, c, number, "/cut?"+parameters.Encode())
}

// GetTrend returns the metric series, churn and link lifetimes of the snapshots from first to last. options.RandomGraphCount must be 0.
func (c *Client) GetTrend(ctx context.Context, first, last uint64, options AnalysisOptions) (*Trend, error) {
	r, err := c.prepareSlowRequest(ctx, first, "/trend/"+formatNumber(last)+encodeParameters(url.Values{}, options))
	if err != nil {
		return nil, err
	}
	r.minTimeout = trendTimeout
	return fetchJSON[*Trend](ctx, c, r)
}
