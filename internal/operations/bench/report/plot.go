package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The image's size and the edges of its plot area, in pixels.
const (
	imageWidth, imageHeight = 960, 400
	plotLeft, plotRight     = 70.0, 940.0
	plotTop, plotBottom     = 70.0, 350.0
)

const (
	gapColor   = "#2563eb"
	stallColor = "#f59e0b"
	faultColor = "#dc2626"
)

// RenderPlot returns an SVG image with a bar for the longest token gap of each
// second, the generator's own stalls in front of it, and the injected faults.
func (r *Report) RenderPlot() []byte {
	firstSecond := r.Start.Unix()
	secondCount := float64(max(r.End.Unix()-firstSecond, 0) + 1)
	gapStep := chooseTickStep(float64(r.Summary.LongestPause))
	gapLimit := (math.Floor(float64(r.Summary.LongestPause)/gapStep) + 1) * gapStep
	secondWidth := (plotRight - plotLeft) / secondCount
	computeHeight := func(gap float64) float64 { return min(gap/gapLimit, 1) * (plotBottom - plotTop) }

	var svg bytes.Buffer
	writeLine := func(format string, arguments ...any) { fmt.Fprintf(&svg, format+"\n", arguments...) }
	writeLine(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#374151">`, imageWidth, imageHeight)
	writeLine(`<rect width="100%%" height="100%%" fill="white"/>`)
	writeLine(`<text x="%g" y="24" font-size="16" font-weight="bold">Longest gap between two tokens in each second, over %.0f streams</text>`, plotLeft, r.Summary.MeanStreams)
	writeLine(`<text x="%g" y="44"><tspan fill="%s">■</tspan> token gap <tspan dx="12" fill="%s">■</tspan> load generator's stall <tspan dx="12" fill="%s">▼</tspan> injected fault</text>`,
		plotLeft, gapColor, stallColor, faultColor)
	for gap := 0.0; gap <= gapLimit; gap += gapStep {
		y := plotBottom - computeHeight(gap)
		writeLine(`<path d="M%g %.1fH%g" stroke="#e5e7eb"/><text x="%g" y="%.1f" text-anchor="end">%.0f ms</text>`, plotLeft, y, plotRight, plotLeft-6, y+4, gap)
	}
	for second := 0.0; second <= secondCount; second += chooseTickStep(secondCount) {
		writeLine(`<text x="%.1f" y="%g" text-anchor="middle">%.0f s</text>`, plotLeft+second*secondWidth, plotBottom+18, second)
	}
	writeLine(`<text x="%g" y="%g">%s</text>`, plotLeft, plotBottom+40, html.EscapeString(r.Workload))
	for _, second := range r.selectMeasuredSeconds() {
		x := plotLeft + (float64(second.UnixTime-firstSecond)+0.5)*secondWidth
		const bar = `<path d="M%.1f %gv-%.1f" stroke="%s" stroke-width="%.1f"/>`
		writeLine(bar, x, plotBottom, computeHeight(float64(second.LongestGap)), gapColor, max(secondWidth*0.8, 1))
		writeLine(bar, x, plotBottom, computeHeight(float64(second.GeneratorStall)), stallColor, max(secondWidth*0.8, 1))
	}
	for _, fault := range r.Faults {
		x := plotLeft + (float64(fault.Time.UnixMilli())/1000-float64(firstSecond))*secondWidth
		writeLine(`<path d="M%.1f %gl-5 -9h10z" fill="%s"><title>%s</title></path>`, x, plotTop-3, faultColor, html.EscapeString(fmt.Sprint(fault.Kind, " ", fault.Victims)))
	}
	writeLine(`</svg>`)
	return svg.Bytes()
}

// chooseTickStep returns 1, 2 or 5 times a power of ten, for at most 8 ticks up to limit.
func chooseTickStep(limit float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if step := factor * magnitude; limit <= 8*step {
				return step
			}
		}
	}
}
