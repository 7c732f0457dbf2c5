package admin

import (
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// tenantLabel is shown only to callers that may use the restricted endpoints.
const tenantLabel = "tenant"

// newMetricsHandler gives other callers each metric's sum over all tenants.
func (s *Server) newMetricsHandler(gatherer prometheus.Gatherer) http.HandlerFunc {
	options := promhttp.HandlerOpts{DisableCompression: true}
	restricted := promhttp.HandlerFor(gatherer, options)
	public := promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := gatherer.Gather()
		for _, family := range families {
			family.Metric = mergeTenants(family.Metric)
		}
		return families, err
	}), options)
	return func(writer http.ResponseWriter, request *http.Request) {
		if s.authorizeRequest(request) == nil {
			restricted.ServeHTTP(writer, request)
		} else {
			public.ServeHTTP(writer, request)
		}
	}
}

// mergeTenants removes tenantLabel, and sums the series that differed only in it.
func mergeTenants(series []*dto.Metric) (merged []*dto.Metric) {
	totals := map[string]*dto.Metric{}
	for _, metric := range series {
		// The collector still owns the slice of labels.
		metric.Label = slices.DeleteFunc(slices.Clone(metric.Label), func(label *dto.LabelPair) bool { return label.GetName() == tenantLabel })
		key := formatSeriesKey(metric)
		if total := totals[key]; total != nil {
			addSeries(total, metric, 1)
		} else {
			totals[key] = metric
			merged = append(merged, metric)
		}
	}
	return merged
}

// formatSeriesKey identifies metric within its family.
func formatSeriesKey(metric *dto.Metric) string {
	var key strings.Builder
	for _, label := range metric.Label {
		key.WriteString(label.GetValue() + "\xff")
	}
	return key.String()
}

// addSeries adds metric to total, or subtracts it if sign is -1. It ignores a histogram with other buckets.
func addSeries(total, metric *dto.Metric, sign int) {
	hasSameBound := func(a, b *dto.Bucket) bool { return a.GetUpperBound() == b.GetUpperBound() }
	switch {
	case total.Counter != nil:
		*total.Counter.Value += float64(sign) * metric.Counter.GetValue()
	case total.Gauge != nil:
		*total.Gauge.Value += float64(sign) * metric.Gauge.GetValue()
	case total.Histogram != nil && slices.EqualFunc(total.Histogram.Bucket, metric.Histogram.GetBucket(), hasSameBound):
		*total.Histogram.SampleCount += uint64(sign) * metric.Histogram.GetSampleCount()
		*total.Histogram.SampleSum += float64(sign) * metric.Histogram.GetSampleSum()
		for index, bucket := range metric.Histogram.GetBucket() {
			*total.Histogram.Bucket[index].CumulativeCount += uint64(sign) * bucket.GetCumulativeCount()
		}
	}
}
