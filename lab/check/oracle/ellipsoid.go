package oracle

import "math"

const (
	equatorKm  = 6378.137
	flattening = 1 / 298.257223563
	poleKm     = equatorKm * (1 - flattening)
)

// EllipsoidKm is the shortest distance to q over the WGS84 ellipsoid, by Vincenty's inverse
// method. The method fails between near antipodes, which get the longest of all such distances.
func (p Place) EllipsoidKm(q Place) float64 {
	const halfMeridianKm = 20003.9315
	sin1, cos1 := math.Sincos(math.Atan((1 - flattening) * math.Tan(p.Lat*degree)))
	sin2, cos2 := math.Sincos(math.Atan((1 - flattening) * math.Tan(q.Lat*degree)))
	apart := math.Remainder(q.Lon-p.Lon, 360) * degree
	lambda := apart
	for range 100 {
		sinLambda, cosLambda := math.Sincos(lambda)
		sinArc := math.Hypot(cos2*sinLambda, cos1*sin2-sin1*cos2*cosLambda)
		cosArc := sin1*sin2 + cos1*cos2*cosLambda
		if sinArc == 0 && cosArc > 0 {
			return 0
		}
		arc := math.Atan2(sinArc, cosArc)
		sinAzimuth := cos1 * cos2 * sinLambda / sinArc
		cosAzimuth2 := 1 - sinAzimuth*sinAzimuth
		var cosMid float64 // stays zero along the equator
		if cosAzimuth2 > 0 {
			cosMid = cosArc - 2*sin1*sin2/cosAzimuth2
		}
		c := flattening / 16 * cosAzimuth2 * (4 + flattening*(4-3*cosAzimuth2))
		before := lambda
		lambda = apart + (1-c)*flattening*sinAzimuth*(arc+c*sinArc*(cosMid+c*cosArc*(2*cosMid*cosMid-1)))
		if math.Abs(lambda-before) < 1e-13 {
			u := cosAzimuth2 * (equatorKm*equatorKm/(poleKm*poleKm) - 1)
			a := 1 + u/16384*(4096+u*(-768+u*(320-175*u)))
			b := u / 1024 * (256 + u*(-128+u*(74-47*u)))
			return poleKm * a * (arc - b*sinArc*(cosMid+b/4*(cosArc*(2*cosMid*cosMid-1)-
				b/6*cosMid*(4*sinArc*sinArc-3)*(4*cosMid*cosMid-3))))
		}
	}
	return halfMeridianKm
}
