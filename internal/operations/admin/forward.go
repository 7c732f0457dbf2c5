package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"google.golang.org/protobuf/proto"
)

const (
	increasesPath   = "/v1/metrics/increases"
	forwardInterval = time.Second
	// forwardedPrefix excludes the metrics of the Go runtime and the process.
	forwardedPrefix = "tandem_"
)

var increasesFormat = expfmt.NewFormat(expfmt.TypeProtoDelim)

// familySet holds metric families by name.
type familySet map[string]*dto.MetricFamily

func newFamilySet(families []*dto.MetricFamily) familySet {
	set := familySet{}
	for _, family := range families {
		set[family.GetName()] = family
	}
	return set
}

// addFamily adds sign times each series of family, which it neither retains nor modifies.
// If sign is -1, s must have all those series.
func (s familySet) addFamily(family *dto.MetricFamily, sign int) {
	total := s[family.GetName()]
	if total == nil {
		s[family.GetName()] = proto.CloneOf(family)
		return
	}
	series := map[string]*dto.Metric{}
	for _, metric := range total.Metric {
		series[formatSeriesKey(metric)] = metric
	}
	for _, metric := range family.Metric {
		if existing := series[formatSeriesKey(metric)]; existing != nil {
			addSeries(existing, metric, sign)
		} else if total.GetType() == family.GetType() {
			total.Metric = append(total.Metric, proto.CloneOf(metric))
		}
	}
}

// inheritingGatherer adds the increases that a gateway's predecessors have forwarded to its own series.
type inheritingGatherer struct {
	own       prometheus.Gatherer
	mutex     sync.Mutex
	increases familySet
}

func (g *inheritingGatherer) Gather() ([]*dto.MetricFamily, error) {
	families, err := g.own.Gather()
	total := newFamilySet(families)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, family := range g.increases {
		total.addFamily(family, 1)
	}
	return slices.SortedFunc(maps.Values(total), func(a, b *dto.MetricFamily) int { return strings.Compare(a.GetName(), b.GetName()) }), err
}

// ServeHTTP takes the increases in a request of ForwardMetrics, all or none.
func (g *inheritingGatherer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var families []*dto.MetricFamily
	for decoder := expfmt.NewDecoder(http.MaxBytesReader(writer, request.Body, maxResponseSize), increasesFormat); ; {
		family := new(dto.MetricFamily)
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		families = append(families, family)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, family := range families {
		g.increases.addFamily(family, 1)
	}
}

// ForwardMetrics sends the increases of gatherer's counters and histograms to the member at
// adminURL, which has taken over the address that Prometheus scrapes. stop sends the last ones.
func (c *Client) ForwardMetrics(gatherer prometheus.Gatherer, adminURL string) (stop func()) {
	forwarded := gatherTotals(gatherer)
	stopping := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for isLast := false; !isLast; {
			select {
			case <-stopping:
				isLast = true
			case <-time.After(forwardInterval):
			}
			// After an error, the next request includes these increases.
			if current := gatherTotals(gatherer); c.sendIncreases(adminURL, forwarded, current) == nil {
				forwarded = current
			}
		}
	})
	return func() { close(stopping); group.Wait() }
}

func gatherTotals(gatherer prometheus.Gatherer) []*dto.MetricFamily {
	families, _ := gatherer.Gather() // It returns the other families beside an error.
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		isTotal := family.GetType() == dto.MetricType_COUNTER || family.GetType() == dto.MetricType_HISTOGRAM
		return !isTotal || !strings.HasPrefix(family.GetName(), forwardedPrefix)
	})
}

func (c *Client) sendIncreases(adminURL string, previous, current []*dto.MetricFamily) error {
	increases := familySet{}
	for _, family := range current {
		increases.addFamily(family, 1)
	}
	for _, family := range previous {
		increases.addFamily(family, -1)
	}
	var body bytes.Buffer
	encoder := expfmt.NewEncoder(&body, increasesFormat)
	for _, family := range increases {
		if err := encoder.Encode(family); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	response, err := c.sendBody(ctx, http.MethodPost, adminURL+increasesPath, &body)
	if err != nil {
		return err
	}
	return response.Close()
}
