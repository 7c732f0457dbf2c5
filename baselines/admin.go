package main

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/caldera-inference/tandem/internal/operations/admin"
)

// startAdminServer serves readiness, the resource use of process pid, and gauges,
// which have Tandem's names because "tandem bench" reads them.
func startAdminServer(address string, pid int, isReady func() bool, gauges map[string]func() float64) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{PidFn: func() (int, error) { return pid, nil }}))
	for name, getValue := range gauges {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name}, getValue))
	}
	server, err := admin.Listen(admin.Config{Address: address, Gatherer: registry, Logger: slog.Default()})
	if err != nil {
		return err
	}
	go func() { slog.Error("the admin server has stopped", "error", server.Serve(isReady)) }()
	return nil
}

func isAlwaysReady() bool { return true }
