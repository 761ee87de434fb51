package decision

// The rule of travel, since api.ItemisedRule:
//
//	A check is impossible if the subject cannot have come to one of its places from a place of ANY earlier check in its chain.
//
// A check's places are its timed circle, and its device's circle if that was believed. No outcome or decision gives a check
// the power to remove a place, so checking again can only add to what is ruled out. Only time clears a doubt.
//
// A token cannot hold every check, so one is left out once another implies it: whatever the subject can reach from the other,
// it can reach from this one too. That changes no answer. It leaves most subjects with one origin, their last check.
//
// The overlap of many circles has no short description, so a chain can need more than api.MaxOrigins. Then one is left out that
// is not implied, which can only spare a doubt. How far that lets a cheater go is bounded: see landmarks.

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
)

// OriginsOf returns what a challenge that is issued at that time, in Unix seconds, keeps of the previous verdict and of those
// before it, the newest first.
func OriginsOf(previous *api.Claims, issuedAt int64) []api.Origin {
	all := []api.Origin{ownOrigin(previous)}
	if travel := previous.Travel; travel != nil {
		if travel.Impossible { // One wild fix must not keep its subject from passing where it was before. Timing is proof, and stays.
			all[0].Device, all[0].DeviceAgeSeconds = nil, 0
		}
		all = append(all, travel.Origins()...)
	}
	for i := range all {
		all[i] = withinEarth(withoutFalseDevice(all[i]))
	}
	all = slices.DeleteFunc(all, func(from api.Origin) bool { return rulesNothingOut(from, issuedAt) })
	slices.SortStableFunc(all, func(a, b api.Origin) int { return cmp.Compare(b.IssuedAt, a.IssuedAt) })
	all = withoutImplied(all)
	for len(all) > api.MaxOrigins {
		all = withoutOne(all)
	}
	return all
}

// withoutImplied goes from the oldest, and deletes each at once, so that the newer of two that imply each other stays.
func withoutImplied(all []api.Origin) []api.Origin {
	for i := range slices.Backward(all) {
		for other := range all {
			if other != i && narrows(&all[other], &all[i], 1) {
				all = slices.Delete(all, i, i+1)
				break
			}
		}
	}
	return all
}

// landmarks are the corners of an icosahedron. For each of them, the origin that holds the subject nearest to it always stays.
// So no chain takes a subject away from any landmark faster than api.TravelKmh, however many origins are left out.
// Every journey leads away from one of them by at least 0.85 of its length, or by 0.58 if it is over 5,000 km long.
var landmarks = func() (corners [api.MaxOrigins]api.Circle) {
	const lat = 26.565
	corners[0].Centre.Lat, corners[1].Centre.Lat = 90, -90
	for i := range 10 {
		corners[2+i].Centre = api.Point{Lat: lat * float64(1-i%2*2), Lon: float64(36*i - 180)}
	}
	return corners
}()

// withoutOne takes more origins than there are landmarks, and deletes the newest that none needs. It is against the older that
// a subject who goes too fast has used up its slack.
func withoutOne(all []api.Origin) []api.Origin {
	needed := make([]bool, len(all))
	for i := range landmarks {
		nearest := 0
		for other := range all {
			if farthestKm(&all[other], &landmarks[i]) < farthestKm(&all[nearest], &landmarks[i]) {
				nearest = other
			}
		}
		needed[nearest] = true
	}
	spare := slices.Index(needed, false)
	return slices.Delete(all, spare, spare+1)
}

// farthestKm is how far from a landmark an origin lets the subject be at any later time, less the reach from 1970 until then.
func farthestKm(from *api.Origin, landmark *api.Circle) float64 {
	km := math.Inf(1)
	for _, was := range placesOf(from) {
		if was.Circle != nil {
			km = min(km, kmApart(landmark, was.Circle)+was.RadiusKm-reachKm(was.earliest()))
		}
	}
	return km
}

// TravelFromEach gives the travel from the origin that takes the greatest speed, or from the first if none takes any. It returns
// nil if there is no origin.
func TravelFromEach(origins []api.Origin, to *api.Finding, issuedAt int64) *api.Travel {
	var fastest *api.Travel
	var chosen int
	var clearsAt int64
	for i := range origins {
		travel := TravelOf(&origins[i], to, issuedAt)
		clearsAt = max(clearsAt, travel.ClearsAt)
		if fastest == nil || travel.Km*float64(fastest.Seconds) > fastest.Km*float64(travel.Seconds) {
			fastest, chosen = travel, i
		}
	}
	if len(origins) > 1 {
		fastest.Others = slices.Concat(origins[:chosen], origins[chosen+1:])
		fastest.ClearsAt = clearsAt
	}
	return fastest
}
