// Command check plays both a tenant's backend and its subject: it asks for a challenge, lets the
// verifiers time a new key on this machine, and shows the verdict to a gate.
//
// Its settings are those that `regionlab demo --stay` prints.
package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/prover"
)

const (
	tenant, region, subject = "northline", "US-CO", "ann"
	// nearKm is what 99% of homes on broadband can prove.
	nearKm = 2500
)

func main() {
	lab := flag.Bool("lab", false, "accept verdicts from a slowed map")
	flag.Parse()
	service, err := client.New(client.Config{
		URLs: strings.Split(os.Getenv("REGIONCHECK_URL"), ","), APIKey: os.Getenv("REGIONCHECK_API_KEY"), CAFile: os.Getenv("REGIONCHECK_CA"),
	})
	if err != nil {
		log.Fatal(err)
	}
	// A real backend shares one client and one gate among all its checks.
	result, err := check(context.Background(), service, &evidence.Gate{Keys: service.Keys, Lab: *lab})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(result)
}

func check(ctx context.Context, service *client.Client, gate *evidence.Gate) (string, error) {
	// The subject keeps its private key, and the backend has the public one from its enrolment.
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	enrolled, wager := "ed25519:"+base64.RawURLEncoding.EncodeToString(public), rand.Text()

	// This stands for the device's own location check, which here always says Denver.
	device := &api.DevicePosition{Position: api.Point{Lat: 39.74, Lon: -104.99}, AccuracyKm: 0.05}
	ask := api.Ask{Region: region, Subject: subject, SubjectKey: enrolled, Context: wager, Device: device, NearKm: new(float64(nearKm))}
	challenge, err := service.Challenge(ctx, ask)
	if err != nil {
		return "", err
	}
	reports, err := prover.Measure(ctx, challenge, private) // on the subject's machine
	if err != nil {
		return "", err
	}
	verdict, err := service.Submit(ctx, api.Submission{Token: challenge.Token, Reports: reports})
	if err != nil {
		return "", err
	}

	// A backend that has the subject's request sets Address too, and one with an approved border RegionHash.
	want := evidence.Want{Tenant: tenant, Region: region, Subject: subject, Context: wager, SubjectKey: &enrolled}
	found, err := gate.Locate(ctx, verdict.Token, want, nearKm, nil) // It takes the ask's device from the verdict.
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s: %s", found.Result, cmp.Or(string(found.Doubt), "the device is inside "+region)), nil
}
