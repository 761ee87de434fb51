package report

import (
	"bytes"
	"fmt"
	"math"
)

// The plot's frame, in pixels.
const (
	plotWidth, plotHeight = 760, 420
	plotLeft, plotRight   = 70, 600
	plotTop, plotBottom   = 45, 365
	// lowestMs is the foot of the logarithmic axis. Anything less is drawn there.
	lowestMs = 0.001
)

// Plot draws the measured less the injected round trip against load, as SVG.
func (r *Report) Plot() []byte {
	levels := r.Inflation.ByLoad
	most, decades := 1.0, 3.0
	for _, level := range levels {
		most = max(most, level.Due)
		decades = max(decades, math.Ceil(math.Log10(max(float64(level.Total.P99), float64(level.Lab.P99), lowestMs)/lowestMs)))
	}
	step := math.Pow(10, math.Floor(math.Log10(most)))
	if most/step < 3 {
		step /= 2
	}
	most = math.Ceil(most/step) * step
	x := func(due float64) float64 { return plotLeft + (plotRight-plotLeft)*due/most }
	y := func(ms Ms) float64 {
		return plotBottom - (plotBottom-plotTop)*math.Log10(max(float64(ms), lowestMs)/lowestMs)/decades
	}

	var svg bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, plotWidth, plotHeight)
	draw(`<rect width="100%%" height="100%%" fill="white"/>`)
	draw(`<text x="%d" y="24" font-size="15">Measured less injected round trip, in ms, against load</text>`, plotLeft)
	for decade := 0.0; decade <= decades; decade++ {
		ms := Ms(lowestMs * math.Pow(10, decade))
		draw(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, plotLeft, y(ms), plotRight)
		draw(`<text x="%d" y="%.1f" text-anchor="end">%.4g</text>`, plotLeft-8, y(ms)+4, float64(ms))
	}
	for due := 0.0; due <= most; due += step {
		draw(`<text x="%.1f" y="%d" text-anchor="middle">%g</text>`, x(due), plotBottom+20, due)
	}
	draw(`<text x="%d" y="%d" text-anchor="middle">checks due a second</text>`, (plotLeft+plotRight)/2, plotBottom+42)

	for i, line := range []struct {
		name, colour, dashes string
		width                float64
		value                func(Excess) Ms
	}{
		{"total p99", "#bbb", "none", 6, func(e Excess) Ms { return e.Total.P99 }},
		{"total p50", "#bbb", "5 4", 6, func(e Excess) Ms { return e.Total.P50 }},
		{"lab p99", "#d55e00", "none", 1.5, func(e Excess) Ms { return e.Lab.P99 }},
		{"lab p50", "#d55e00", "5 4", 1.5, func(e Excess) Ms { return e.Lab.P50 }},
		{"product p99", "#0072b2", "none", 1.5, func(e Excess) Ms { return e.Product.P99 }},
		{"product p50", "#0072b2", "5 4", 1.5, func(e Excess) Ms { return e.Product.P50 }},
	} {
		legend := plotTop + 10 + 22*i
		path, command := fmt.Appendf(nil, "M%d %dh28", plotRight+20, legend), 'M'
		for _, level := range levels {
			px, py := x(level.Due), y(line.value(level.Excess))
			path, command = fmt.Appendf(path, "%c%.1f %.1f", command, px, py), 'L'
			draw(`<circle cx="%.1f" cy="%.1f" r="%g" fill="%s"/>`, px, py, line.width/2+2, line.colour)
		}
		draw(`<path d="%s" fill="none" stroke="%s" stroke-width="%g" stroke-dasharray="%s"/>`, path, line.colour, line.width, line.dashes)
		draw(`<text x="%d" y="%d">%s</text>`, plotRight+56, legend+4, line.name)
	}
	draw(`</svg>`)
	return svg.Bytes()
}
