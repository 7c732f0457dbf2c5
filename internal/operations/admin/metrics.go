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
		var key strings.Builder
		for _, label := range metric.Label {
			key.WriteString(label.GetValue() + "\xff")
		}
		if total := totals[key.String()]; total != nil {
			addSeries(total, metric)
		} else {
			totals[key.String()] = metric
			merged = append(merged, metric)
		}
	}
	return merged
}

func addSeries(total, metric *dto.Metric) {
	switch {
	case total.Counter != nil:
		*total.Counter.Value += metric.Counter.GetValue()
	case total.Gauge != nil:
		*total.Gauge.Value += metric.Gauge.GetValue()
	case total.Histogram != nil:
		*total.Histogram.SampleCount += metric.Histogram.GetSampleCount()
		*total.Histogram.SampleSum += metric.Histogram.GetSampleSum()
		for index, bucket := range metric.Histogram.Bucket {
			*total.Histogram.Bucket[index].CumulativeCount += bucket.GetCumulativeCount()
		}
	}
}
