// Command steady is a backend for .ci/nginx. It begins 20 checks a second until its input ends, and prints the milliseconds
// and the result of each. Each call has 5 s, as in Node. Its argument is "stream" or "requests".
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/client"
)

func main() {
	config := client.Config{URLs: []string{os.Getenv("BALANCER")}, APIKey: os.Getenv("TENANT_KEY"), CAFile: os.Getenv("BALANCER_CA")}
	config.Unbatched = os.Args[1] == "requests"
	service, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	input, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	var checks sync.WaitGroup
	for ticks := time.Tick(50 * time.Millisecond); input.Err() == nil; <-ticks {
		checks.Go(func() {
			began := time.Now()
			result := check(service)
			fmt.Println(time.Since(began).Milliseconds(), result)
		})
	}
	checks.Wait()
}

func check(service *client.Client) string {
	asking, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	challenge, err := service.Challenge(asking, api.Ask{Region: "US-CO", Subject: rand.Text(), SubjectKey: os.Getenv("SUBJECT_KEY")})
	if err != nil {
		return "ask: " + err.Error()
	}
	submitting, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if _, err := service.Submit(submitting, api.Submission{Token: challenge.Token}); err != nil {
		return "submit: " + err.Error()
	}
	return "verdict"
}
