# No alert saw the streams of a reloaded gateway

**Found by** an independent model-run check of the operator's tools.

**Symptom.** After a reload, 8 streams ended with `session_lost`, and every series of `TandemSessionsFailed` stayed 0.

**Cause.** The predecessor counted them, but on a random port that Prometheus does not scrape.

**Fix.** Every second and at its exit, the predecessor posts the increases of its counters and histograms to its former admin address. The gateway there adds them to its own series.

**Rejected.** If the successor scraped the predecessor, it would miss the errors that end the last streams, because the predecessor exits at once.

**Cost.** An increase whose response is lost counts twice. Gauges are not forwarded.

**Test.** `TestSuccessorExportsErrorsOfExitedPredecessor`.
