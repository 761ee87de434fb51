// Command audit exports a tenant's verdicts to a file, and judges them all again with no access to the service.
//
// Its settings are those that `regionlab demo --stay` prints.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	"regioncheck/client"
	"regioncheck/evidence"
)

func main() {
	var options evidence.VerifyOptions
	flag.StringVar(&options.AuditKey, "key", "", "the cluster's audit key, from its operator")
	flag.BoolVar(&options.Lab, "lab", false, "accept verdicts from a slowed map")
	path := flag.String("file", "export.jsonl", "the export, which a later run adds to")
	flag.Parse()
	summary, err := audit(context.Background(), *path, options)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("verified verdicts 1 to %d of %s: %v\n", summary.Last, summary.Tenant, summary.Outcomes)
}

func audit(ctx context.Context, path string, options evidence.VerifyOptions) (*evidence.Summary, error) {
	service, err := client.New(client.Config{
		URLs: strings.Split(os.Getenv("REGIONCHECK_URL"), ","), APIKey: os.Getenv("REGIONCHECK_API_KEY"), CAFile: os.Getenv("REGIONCHECK_CA"),
	})
	if err != nil {
		return nil, err
	}
	defer service.Close()
	if _, err := evidence.Export(ctx, service, path, evidence.ExportOptions{}); err != nil {
		return nil, err
	}
	export, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return evidence.Verify(ctx, export, options)
}
