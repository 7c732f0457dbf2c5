package upstream

import (
	"flag"
	"testing"
)

var trainedModelDirectory = flag.String("trained-model", "", "absolute path of a model for BenchmarkStockServer, such as bin/vllm/models/smollm2")

// Run it with -benchtime 1x -v. The scripted model computes almost nothing, so it shows Tandem's costs most.
func BenchmarkStockServer(b *testing.B) {
	b.Run("scripted model", func(b *testing.B) {
		c := startCluster(b, startStockServers(b, 1, ""))
		for _, sentenceCount := range []int{0, 30, 100} {
			body := c.newBenchmarkRequest(newLongQuestion(sentenceCount), 1)
			body["reasoning_effort"] = "none"
			c.measureFirstToken(body, false)
		}
		body := c.newBenchmarkRequest(newLongQuestion(0), 100)
		c.measureThroughput(body, 1, 4)
		c.measureThroughput(body, 8, 2)
	})
	b.Run("trained model", func(b *testing.B) {
		if *trainedModelDirectory == "" {
			b.Skip("needs -trained-model")
		}
		c := startCluster(b, startStockServers(b, 1, *trainedModelDirectory))
		for _, sentenceCount := range []int{0, 60} {
			body := c.newBenchmarkRequest(newLongQuestion(sentenceCount), 64)
			c.measureFirstToken(c.newBenchmarkRequest(newLongQuestion(sentenceCount), 1), false)
			c.measureThroughput(body, 1, 1)
			c.measureThroughput(body, 4, 1)
		}
	})
}
